// Fetches and draws frames. A frame holds all the cells on the screen, and comes from one query, so it shows one tick.
// It has one value for each patch, which is a square of step x step cells.
import { byId, whole } from "./dom.js";
import { frameAsOf } from "./fire.js";
import { getCells, repeat, sleep } from "./gateway.js";
import { canvasLayer, drawOnGrid, viewportOf, worldOf } from "./grid.js";
import { paint, paintGlow, showLegend } from "./layers.js";

const MOST_PATCHES = 400_000;
const GLOW_PIXELS = 4;
/** Patches that are this wide on the screen are drawn as squares. */
const SHARP_PIXELS = 6;
const REST_MS = 100;

/** Patches are aligned to their size, so that they do not shimmer while the map is dragged. */
function windowFor(viewport, world) {
  const { resolution, columns, rows } = viewport;
  const cells = Math.min(columns * resolution, world.width) * Math.min(rows * resolution, world.height);
  const step = Math.max(Math.round(resolution), Math.ceil(Math.sqrt(cells / MOST_PATCHES)));
  const span = (from, pixels, limit) => {
    const first = Math.max(0, Math.floor(from / step) * step);
    return [first, Math.min(limit, Math.ceil((from + pixels * resolution) / step) * step) - first];
  };
  const [[x, width], [y, height]] = [span(viewport.x, columns, world.width), span(viewport.y, rows, world.height)];
  return width > 0 && height > 0 ? { x, y, width, height, step } : null;
}

/** The number of the patch that holds a cell, counted row by row; -1 outside the frame. */
export function patchAt({ window, across }, x, y) {
  const [east, south] = [x - window.x, y - window.y];
  if (east < 0 || south < 0 || east >= window.width || south >= window.height) return -1;
  return Math.floor(south / window.step) * across + Math.floor(east / window.step);
}

export async function fetchFrame(window) {
  const frame = await getCells(window);
  [frame.across, frame.down] = [window.width, window.height].map((cells) => Math.ceil(cells / window.step));
  const { x, y } = frame.columns;
  frame.patches = new Int32Array(frame.rows).map((_, row) => patchAt(frame, x(row), y(row)));
  return frame;
}

/** Each field's least value in the patches of the frame's rows. */
async function fetchLeast(frame) {
  const minima = await fetchFrame({ ...frame.window, reduce: "min" });
  const rowAt = new Int32Array(frame.across * frame.down).fill(-1);
  minima.patches.forEach((patch, row) => (rowAt[patch] = row));
  const columnOf = (name) => (row) => {
    const found = rowAt[frame.patches[row]];
    return found < 0 ? frame.columns[name](row) : minima.columns[name](found);
  };
  return Object.fromEntries(Object.keys(frame.columns).map((name) => [name, columnOf(name)]));
}

function scaleOf({ place }, step) {
  if (step === 1) return place ? `${whole(place.cell_m)} m cells` : "every cell";
  return `greatest of each ${place ? `${whole(step * place.cell_m)} m square` : `${whole(step)} × ${whole(step)} cells`}`;
}

/** Keeps the map's picture current, and returns its layer. A frame is shown only after `onFrame` has fetched what goes with it. */
export function showFrames(map, model, layers, run, onFrame) {
  let frame, picture, glow;
  const layer = canvasLayer((context, viewport) => {
    if (!picture) return;
    context.imageSmoothingEnabled = frame.window.step / viewport.resolution < SHARP_PIXELS;
    drawOnGrid(context, viewport, picture, frame.window);
    context.filter = `blur(${GLOW_PIXELS}px)`;
    drawOnGrid(context, viewport, glow, frame.window);
    context.filter = "none";
    drawOnGrid(context, viewport, glow, frame.window);
  });
  map.addLayer(layer);
  const lacksLeast = (one) => run.chosen !== null && one.window.step > 1 && !one.least;
  const repaint = () => {
    if (!frame) return;
    const shown = run.chosen !== null && run.chosen < frame.tick ? frameAsOf(model, frame, run.chosen) : frame;
    [picture, glow] = [paint(model, shown, layers, Boolean(run.outlook)), paintGlow(shown, layers)];
    layer.changed();
    const caveat = lacksLeast(frame) ? ", without the squares that burnt on" : "";
    byId("frame").textContent = `tick ${whole(shown.tick)} · ${scaleOf(model, frame.window.step)}${caveat}`;
  };
  showLegend(layers, repaint);
  run.addEventListener("outlook", repaint);
  let repainting;
  run.addEventListener("time", () => {
    cancelAnimationFrame(repainting);
    repainting = requestAnimationFrame(repaint);
  });

  repeat(REST_MS, async () => {
    const window = windowFor(viewportOf(map.getView().getState(), map.getSize()), worldOf(model));
    if (document.hidden || !window) return;
    // A frame may be ahead of the status, but not of a status that has come since.
    const isLatest = frame?.tick === run.tick || (frame?.tick > run.tick && frame.tickWhenAsked === run.tick);
    if (isLatest && !lacksLeast(frame) && JSON.stringify(window) === JSON.stringify(frame.window)) {
      run.pictured.at = performance.now();
      return;
    }
    const tickWhenAsked = run.tick;
    const next = { ...(await fetchFrame(window)), tickWhenAsked };
    if (lacksLeast(next)) next.least = await fetchLeast(next);
    await onFrame(next);
    const began = performance.now();
    frame = next;
    run.pictured = { tick: frame.tick, at: began };
    repaint();
    byId("no-picture").hidden = true;
    await sleep(2 * (performance.now() - began));
  });
  return layer;
}
