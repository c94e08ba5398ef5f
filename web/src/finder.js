// Finds the active cells on a map two billion cells wide, by asking for ever finer maxima.
import { byId } from "./dom.js";
import { getCells } from "./gateway.js";
import { extentOf, worldOf } from "./grid.js";

const PATCHES_ACROSS = 128;
/** With fewer occupied patches than this, what is in view would look like a few specks. */
const WELL_FILLED = 40;
const MOST_SIGHTS = 6;
const SMALLEST_VIEW_CELLS = 200;

function boundsOf(patches, step, within) {
  const span = (starts, end) => [Math.min(...starts), Math.min(Math.max(...starts) + step, end) - Math.min(...starts)];
  const [x, width] = span(
    patches.map(([east]) => east),
    within.x + within.width,
  );
  const [y, height] = span(
    patches.map(([, south]) => south),
    within.y + within.height,
  );
  return { x, y, width, height };
}

/** Patches that touch, the largest group first. */
function groupsOf(patches, step) {
  let groups = [];
  for (const patch of patches) {
    const touches = (group) => group.some((other) => other.every((at, axis) => Math.abs(at - patch[axis]) <= step));
    groups = [[patch, ...groups.filter(touches).flat()], ...groups.filter((group) => !touches(group))];
  }
  return groups.sort((a, b) => b.length - a.length);
}

/** Boxes that are each worth looking at, with about how many cells they hold. */
async function sightsIn(box) {
  const side = Math.max(box.width, box.height);
  const step = Math.ceil(side / PATCHES_ACROSS);
  const { rows, columns } = await getCells({ ...box, step });
  if (rows === 0) return [];
  const patches = Array.from({ length: rows }, (_, row) => [columns.x(row), columns.y(row)]);
  const bounds = boundsOf(patches, step, box);
  if (step > 1 && Math.max(bounds.width, bounds.height) < side / 2) return sightsIn(bounds);
  if (step === 1 || rows >= WELL_FILLED) return [{ ...bounds, cells: rows * step * step }];
  const groups = groupsOf(patches, step).slice(0, MOST_SIGHTS);
  return (await Promise.all(groups.map((group) => sightsIn(boundsOf(group, step, box))))).flat();
}

/** Returns a function that shows the largest activity, then the next largest, and says whether there was any. */
export function createFinder(map, model) {
  let turn = 0;
  return async (animated) => {
    const sights = (await sightsIn(worldOf(model))).sort((a, b) => b.cells - a.cells);
    if (sights.length === 0) return false;
    const sight = sights[turn++ % sights.length];
    const side = Math.max(sight.width, sight.height);
    const least = model.place ? Math.min(model.place.width, model.place.height) / 2 : SMALLEST_VIEW_CELLS;
    const margin = Math.max(side / 5, (least - side) / 2);
    const extent = extentOf(sight).map((edge, index) => edge + (index < 2 ? -margin : margin));
    map.getView().fit(extent, { duration: animated ? 400 : 0, padding: [0, 0, 0, byId("layers").offsetWidth / 2] });
    return true;
  };
}
