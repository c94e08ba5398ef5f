// Which ignitions lit nothing. The page does not know the fuel, so it looks at what the cells did.
import { getCells } from "./gateway.js";

const PATCHES_ACROSS = 64;
/** Each look is a query, and a log may hold thousands of ignitions. The newest come first. */
const MOST_LOOKS_AT_ONCE = 4;

/** Undefined if it is too soon to say. */
async function litNothing({ place, tick_s }, { tick, input }) {
  const radius = (input.radius_m ?? 0) / place.cell_m;
  const centre = [Math.min(input.x, place.width - 1), Math.min(input.y, place.height - 1)].map(Math.floor);
  const [x, y] = centre.map((cells) => Math.max(0, cells - Math.ceil(radius)));
  const side = 2 * Math.ceil(radius) + 1;
  const step = Math.ceil(side / PATCHES_ACROSS);
  const { tick: seen, rows, columns } = await getCells({ x, y, width: side, height: side, step });
  if (seen < tick) return undefined;
  for (let row = 0; row < rows; row++) {
    const distance = Math.hypot(columns.x(row) - centre[0], columns.y(row) - centre[1]);
    const mayBeInside = distance <= radius + Math.SQRT2 * (step - 1) + 1e-6;
    if (mayBeInside && columns.arrival_s(row) >= Math.fround(tick * tick_s || Number.EPSILON)) return false;
  }
  return true;
}

/** `isIdle` takes an entry of the input log. `look` takes the log and the latest tick, and returns what it finds idle. */
export function watchIgnitions(model) {
  const canTell = model.place && model.fields.some(({ name }) => name === "arrival_s");
  const verdicts = new Map();
  const isIdle = (entry) => verdicts.get(JSON.stringify(entry));
  const look = async (log, latest) => {
    const points = log.filter(({ tick, input }) => canTell && input.kind === "ignite" && "x" in input && tick <= latest);
    const unknown = points.filter((entry) => isIdle(entry) === undefined).slice(-MOST_LOOKS_AT_ONCE);
    for (const entry of unknown) verdicts.set(JSON.stringify(entry), await litNothing(model, entry));
    return unknown.filter(isIdle);
  };
  return { isIdle, look };
}
