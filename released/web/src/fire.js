// What the page knows of a wildfire's cells. Workers keep no past ticks, but each cell says when the fire came.
import { secondsAfter } from "./times.js";

const PHASE = { burnt: 1, flaming: 3 };
/** Intensity, flame length and the like are set when the fire comes. Smoke is not. */
const isSetOnArrival = (model, name) => !model.layers.some(({ field, at_tick_start }) => field === name && at_tick_start);

export const isFire = ({ place, tick_s, fields, totals }) =>
  Boolean(place && tick_s) &&
  ["fire", "arrival_s", "burnt_cells"].every((wanted) => [...fields, ...totals].some(({ name }) => name === wanted));

export const hectaresOf = ({ place }, cells) => (cells * place.cell_m ** 2) / 1e4;

/** Returns a function that says whether a row of the answer had burnt by the end of that tick. */
function burntBy(model, { columns: { arrival_s }, tick: latest }, tick) {
  // What is lit just as a tick ends belongs to the next.
  const end_s = tick >= latest ? Infinity : Math.fround(secondsAfter(model, tick));
  return (row) => arrival_s(row) > 0 && arrival_s(row) < end_s;
}

/**
 * An observed perimeter erases the fire beyond it, and with it the times at which that came. This gives the tick of the
 * last one that keeps the cells of tick `latest` from showing the earlier tick as it was, if there is any.
 */
export const correctionOf = (inputs, earlier, latest) =>
  inputs.findLast(({ tick, input }) => input.kind === "observed" && earlier < tick && tick <= latest)?.tick;

/** The answer's cells as they were in an earlier tick, but without smoke. `isFront` picks the rows to show as flaming. */
export function cellsAsOf(model, answer, tick, isFront = () => false) {
  const hasBurnt = burntBy(model, answer, tick);
  const columns = { ...answer.columns };
  for (const { name } of model.fields) {
    const valueOf = name === "fire" ? (row) => (isFront(row) ? PHASE.flaming : PHASE.burnt) : answer.columns[name];
    columns[name] = isSetOnArrival(model, name) ? (row) => (hasBurnt(row) ? valueOf(row) : 0) : () => 0;
  }
  return { ...answer, tick, columns };
}

/** The same for a frame, whose front is the burnt patches beside those that burnt later. */
export function frameAsOf(model, frame, tick) {
  const { across, patches } = frame;
  const hasBurnt = burntBy(model, frame, tick);
  const burnsLater = new Uint8Array(across * frame.down);
  patches.forEach((patch, row) => (burnsLater[patch] = frame.columns.arrival_s(row) > 0 && !hasBurnt(row)));
  const isFront = (row) => {
    const [at, column] = [patches[row], patches[row] % across];
    const beside = (column > 0 && burnsLater[at - 1]) || (column + 1 < across && burnsLater[at + 1]);
    return beside || burnsLater[at - across] || burnsLater[at + across];
  };
  return cellsAsOf(model, frame, tick, isFront);
}

/** The box around all that has burnt, or null. The answer must be of the whole landscape. */
export function boundsOfFire({ window, rows, columns }) {
  let [west, north, east, south] = [Infinity, Infinity, -Infinity, -Infinity];
  for (let row = 0; row < rows; row++) {
    if (!columns.arrival_s(row)) continue;
    [west, north] = [Math.min(west, columns.x(row)), Math.min(north, columns.y(row))];
    [east, south] = [Math.max(east, columns.x(row)), Math.max(south, columns.y(row))];
  }
  if (west > east) return null;
  const [width, height] = [Math.min(east + window.step, window.width), Math.min(south + window.step, window.height)];
  return { x: west, y: north, width: width - west, height: height - north };
}

/** 1 for each of the frame's patches that had burnt by then, row by row. */
export function burntPatches(model, frame, tick) {
  const [isBurnt, hasBurnt] = [new Uint8Array(frame.across * frame.down), burntBy(model, frame, tick)];
  frame.patches.forEach((patch, row) => (isBurnt[patch] = hasBurnt(row)));
  return isBurnt;
}

/** Whether a burnt patch overlaps the cells beyond which the model has no data. */
export function touchesEdge({ edge }, { window, across, down }, isBurnt) {
  const span = (from, length, origin, count) => [
    Math.max(0, Math.floor((from - origin) / window.step)),
    Math.min(count, Math.ceil((from + length - origin) / window.step)),
  ];
  return edge.some(([x, y, width, height]) => {
    const [[west, east], [north, south]] = [span(x, width, window.x, across), span(y, height, window.y, down)];
    for (let row = north; row < south && west < east; row++)
      if (isBurnt.subarray(row * across + west, row * across + east).includes(1)) return true;
    return false;
  });
}
