// Keeps `run.log` current, and draws the ignitions and firebreaks that are in it.
import { Feature } from "ol";
import { LineString, Point } from "ol/geom.js";
import { Vector as VectorLayer } from "ol/layer.js";
import { Vector as VectorSource } from "ol/source.js";

import { warn, whole } from "./dom.js";
import { getInputLog, repeat } from "./gateway.js";
import { coordinateOf } from "./grid.js";
import { watchIgnitions } from "./ignitions.js";

const REFRESH_MS = 3000;
const LOOK_MS = 1000;
const NO_FUEL = "The ground there does not burn, or has burnt already.";

export const markStyle = (colour) => [
  { "stroke-color": "#0d1117", "stroke-width": 6, "circle-radius": 6, "circle-fill-color": "#0d1117" },
  { "stroke-color": colour, "stroke-width": 3, "circle-radius": 4, "circle-fill-color": colour },
];

function markOf({ kind, x, y, line }) {
  if (kind === "firebreak" && line) return [new Feature(new LineString(line.map(coordinateOf)))];
  return kind === "ignite" && x !== undefined ? [new Feature(new Point(coordinateOf([x, y])))] : [];
}

/** Returns the function to call with the tick of each input that this page has sent. */
export function showMarks(map, model, run, onLog) {
  const [marks, ignitions, sent] = [new VectorSource(), watchIgnitions(model), new Set()];
  const entries = () => run.log?.entries ?? [];
  const isHidden = (entry) => ignitions.isIdle(entry) || entry.tick > (run.chosen ?? Infinity);
  const draw = () => {
    marks.clear();
    marks.addFeatures(entries().flatMap((entry) => (isHidden(entry) ? [] : markOf(entry.input))));
    for (const { tick } of entries().filter(ignitions.isIdle)) {
      if (sent.delete(tick)) warn(`Ignite: nothing caught fire in tick ${whole(tick)}. ${NO_FUEL}`);
    }
  };
  const refresh = async () => {
    // The log has every input up to a tick that was published before it was asked for.
    const { tick } = run;
    run.log = { tick, entries: await getInputLog(), readAt: performance.now() };
    onLog();
    draw();
  };
  repeat(REFRESH_MS, refresh);
  repeat(LOOK_MS, async () => (await ignitions.look(entries(), run.tick)).length && draw());
  run.addEventListener("time", draw);
  map.addLayer(new VectorLayer({ source: marks, style: markStyle("#67e8f9") }));
  return (tick) => {
    sent.add(tick);
    // If this fails, the next refresh will show the mark.
    refresh().catch(() => {});
  };
}
