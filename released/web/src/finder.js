// Finds the active cells on a map two billion cells wide, by zooming in on the occupied patches of coarse queries.
import { boundsOfFire, isFire } from "./fire.js";
import { getCells } from "./gateway.js";
import { extentOf, worldOf } from "./grid.js";

const PATCHES_ACROSS = 128;
/** With fewer occupied patches than this, what is in view would look like a few specks. */
const WELL_FILLED = 40;
const MOST_REGIONS = 6;
const SMALLEST_VIEW = { cells: 200, m: 6000 };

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

/** Groups the patches that touch each other. The largest group is first. */
function groupsOf(patches, step) {
  let groups = [];
  for (const patch of patches) {
    const touches = (group) => group.some((other) => other.every((at, axis) => Math.abs(at - patch[axis]) <= step));
    groups = [[patch, ...groups.filter(touches).flat()], ...groups.filter((group) => !touches(group))];
  }
  return groups.sort((a, b) => b.length - a.length);
}

/** Finds a box around each area of activity, with an estimate of the cells in it. */
async function regionsIn(box) {
  const side = Math.max(box.width, box.height);
  const step = Math.ceil(side / PATCHES_ACROSS);
  const { rows, columns } = await getCells({ ...box, step });
  if (rows === 0) return [];
  const patches = Array.from({ length: rows }, (_, row) => [columns.x(row), columns.y(row)]);
  const bounds = boundsOf(patches, step, box);
  if (step > 1 && Math.max(bounds.width, bounds.height) < side / 2) return regionsIn(bounds);
  if (step === 1 || rows >= WELL_FILLED) return [{ ...bounds, cells: rows * step * step }];
  const groups = groupsOf(patches, step).slice(0, MOST_REGIONS);
  return (await Promise.all(groups.map((group) => regionsIn(boundsOf(group, step, box))))).flat();
}

/** One box around all that has burnt. Smoke is active too, and reaches much further. */
async function fireIn(box) {
  const step = Math.ceil(Math.max(box.width, box.height) / PATCHES_ACROSS);
  const bounds = boundsOfFire(await getCells({ ...box, step }));
  return bounds ? [bounds] : [];
}

/**
 * Returns a function that zooms to each area of activity in turn, largest first, and says whether there was any.
 * It leaves the map alone if `isWanted` says so once the search is over.
 */
export function createFinder(map, model) {
  let turn = 0;
  return async (animated, isWanted = () => true) => {
    const regions = (await (isFire(model) ? fireIn : regionsIn)(worldOf(model))).sort((a, b) => b.cells - a.cells);
    if (regions.length === 0 || !isWanted()) return false;
    const region = regions[turn++ % regions.length];
    const side = Math.max(region.width, region.height);
    const least = model.place ? SMALLEST_VIEW.m / model.place.cell_m : SMALLEST_VIEW.cells;
    const margin = Math.max(side / 3, (least - side) / 2);
    const extent = extentOf(region).map((edge, index) => edge + (index < 2 ? -margin : margin));
    map.getView().fit(extent, { duration: animated ? 400 : 0 });
    return true;
  };
}
