import "ol/ol.css";
import "uplot/dist/uPlot.min.css";
import "./style.css";

import { TICKS_SHOWN, showCharts } from "./charts.js";
import { byId, toast } from "./dom.js";
import { createFinder } from "./finder.js";
import { showFrames } from "./frames.js";
import { discoverGateways, followTicks, getJson, retry, request, sleep } from "./gateway.js";
import { canvasLayer, createMap, drawOnGrid } from "./grid.js";
import { offerInputs } from "./inputs.js";
import { layersOf } from "./layers.js";
import { showOwners } from "./owners.js";
import { showPanel, showUnreachable } from "./panel.js";
import { showProbe } from "./probe.js";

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

// The status comes first, so that the model cannot be that of an earlier run.
const status = await retry(discoverGateways, showUnreachable);
const model = await retry(() => getJson("v1/model"), showUnreachable);
const run = {
  id: status.run,
  tick: status.tick ?? 0,
  moves: [],
  unprotected: new Set(),
  /** When the last status came, and since when another is awaited. */
  heardAt: performance.now(),
  askedAt: Infinity,
  /** The tick on the screen, and when it was last the latest. */
  pictured: null,
};
const showTick = showPanel(model, run);
const chartTick = showCharts(model);
const firstWanted = () => run.tick - TICKS_SHOWN;
const isStarved = () => performance.now() - run.askedAt > STARVED_MS;
followTicks(firstWanted, isStarved, (record) => {
  chartTick(record);
  showTick(record.tick);
});

const map = createMap(model);
if (model.backdrop) showBackdrop(map, model.backdrop);
showFrames(map, model, layersOf(model), run, async (frame) => {
  await updateOwners(frame);
  updateProbe();
});
const updateOwners = showOwners(map, model, run);
const updateProbe = showProbe(map, model, offerInputs(map, model, run));

const find = createFinder(map, model);
byId("find").onclick = () =>
  find(true).then(
    (found) => found || toast("No cell is active"),
    (error) => toast(error.message),
  );
while (!(await retry(() => find(false)))) await sleep(SEARCH_EVERY_MS);
