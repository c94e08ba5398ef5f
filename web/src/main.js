import "ol/ol.css";
import "uplot/dist/uPlot.min.css";
import "./style.css";

import { TICKS_SHOWN, showCharts } from "./charts.js";
import { byId, toast } from "./dom.js";
import { offerDownloads } from "./downloads.js";
import { watchEdge } from "./edge.js";
import { createFinder } from "./finder.js";
import { isFire } from "./fire.js";
import { offerForecasts } from "./forecasts.js";
import { showFrames } from "./frames.js";
import { discoverGateways, followTicks, getJson, retry, request, sleep } from "./gateway.js";
import { canvasLayer, createMap, drawOnGrid, recallView, rememberView } from "./grid.js";
import { showHeadline } from "./headline.js";
import { offerInputs } from "./inputs.js";
import { layersOf } from "./layers.js";
import { showOwners } from "./owners.js";
import { offerPanel, showPanel } from "./panel.js";
import { showProbe } from "./probe.js";
import { showUnreadRefusals } from "./refusals.js";
import { showUnreachable } from "./state.js";
import { showTimeline } from "./timeline.js";
import { offerUndo } from "./undo.js";
import { hasWeather, watchWeather } from "./wind.js";

/** Darkens the terrain, so that what is drawn on top stands out. */
const BACKDROP_FILTER = "saturate(0.95) contrast(1.35) brightness(0.54)";
const SEARCH_EVERY_MS = 2000;
const STARVED_MS = 1600;

async function showBackdrop(map, { cells_per_pixel: step }) {
  const bright = await retry(async () => createImageBitmap(await (await request("v1/backdrop.png")).blob()));
  const image = new OffscreenCanvas(bright.width, bright.height);
  Object.assign(image.getContext("2d"), { filter: BACKDROP_FILTER }).drawImage(bright, 0, 0);
  const layer = canvasLayer((context, viewport) => drawOnGrid(context, viewport, image, { x: 0, y: 0, step }));
  map.getLayers().insertAt(0, layer);
}

/** Goes to the activity as soon as there is any, unless the address has a view or the user has taken the map in hand. */
async function chooseFirstView(map, find, firstFrame) {
  let isWanted = true;
  const settle = () => {
    if (isWanted) rememberView(map);
    isWanted = false;
  };
  if (recallView(map)) settle();
  for (const event of ["pointerdown", "wheel", "keydown"])
    byId("map").addEventListener(event, settle, { capture: true, passive: true });
  // Large queries of the same land take turns, so the search could hold up the first picture.
  await firstFrame;
  while (isWanted && !(await retry(() => find(false, () => isWanted)))) await sleep(SEARCH_EVERY_MS);
  settle();
}

offerPanel(false);
showUnreadRefusals();
// The status comes first, so that the model cannot be that of an earlier run.
const status = await retry(discoverGateways, showUnreachable);
const model = await retry(() => getJson("v1/model"), showUnreachable);
/**
 * It sends "time" when `chosen` changes, "tool" when the user takes one, "outlook" when that changes, "frame" when one has come, and
 * "pointed" with an input to mark, or with none.
 */
const run = Object.assign(new EventTarget(), {
  id: status.run,
  tick: status.tick ?? 0,
  hasTick: status.tick !== null,
  /** The run and the tick from which this one has branched, if it has. */
  origin: status.origin,
  /** The runs whose place this one has taken by amendments. */
  supersedes: status.supersedes,
  /** The earlier tick that the user is looking at. */
  chosen: null,
  /** The input log's `entries`, whole up to `tick`, and when it was read. */
  log: null,
  /** The model's last report of it. */
  weather: null,
  /** The forecast that is on the map. */
  outlook: null,
  /** The names of each shard's machines. */
  machines: new Map(),
  moves: [],
  unprotected: new Set(),
  /** When the last status came, and since when another is awaited. */
  heardAt: performance.now(),
  askedAt: Infinity,
  /** The tick of the last frame, and when it was last the latest. */
  pictured: null,
});
offerPanel(!isFire(model), isFire(model));
if (isFire(model)) {
  showTimeline(model, run);
  byId("find").textContent = "Find fire";
  byId("caveat").hidden = false;
}
const listeners = [showCharts(model), showHeadline(model, run)];
const showTick = showPanel(model, run);
const firstWanted = () => run.tick - TICKS_SHOWN;
const isStarved = () => performance.now() - run.askedAt > STARVED_MS;
followTicks(firstWanted, isStarved, (record) => {
  showTick(record.tick);
  for (const listener of listeners) listener(record);
});

const map = createMap(model);
if (model.backdrop) showBackdrop(map, model.backdrop);
const firstFrame = new Promise((resolve) => run.addEventListener("frame", resolve, { once: true }));
const layers = layersOf(model);
const fireLayer = showFrames(map, model, layers, run, async (frame) => {
  await updateOwners(frame);
  probe.update();
  run.dispatchEvent(new Event("frame"));
});
if (isFire(model)) firstFrame.then(() => watchEdge(model, run));
if (hasWeather(model)) watchWeather(model, run);
const updateOwners = showOwners(map, model, run);
offerUndo(map, model, run);
const tryOut = isFire(model) && offerForecasts(map, model, run, fireLayer, (cell) => probe.goTo(cell));
const probe = showProbe(map, model, run, offerInputs(map, model, run, tryOut));
offerDownloads(map, model, run, layers);

const find = createFinder(map, model);
byId("find").onclick = () =>
  find(true).then(
    (found) => found || toast(isFire(model) ? "Nothing has burnt yet" : "No cell is active"),
    (error) => toast(error.message),
  );
chooseFirstView(map, find, firstFrame);
