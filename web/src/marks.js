// Keeps `run.log` current, and draws the ignitions and firebreaks that are in it.
import { Feature } from "ol";
import { boundingExtent, containsExtent } from "ol/extent.js";
import { Circle as Disc, LineString, Point } from "ol/geom.js";
import { Vector as VectorLayer } from "ol/layer.js";
import { Vector as VectorSource } from "ol/source.js";
import { Circle, Fill, Stroke, Style, Text } from "ol/style.js";

import { warn, whole } from "./dom.js";
import { getInputLog, repeat } from "./gateway.js";
import { coordinateOf } from "./grid.js";
import { watchIgnitions } from "./ignitions.js";
import { whereOnEarth } from "./probe.js";
import { windInWords } from "./wind.js";

const REFRESH_MS = 3000;
const LOOK_MS = 1000;
const QUESTION_PIXELS = 200;
const NO_FUEL = "The ground there does not burn, or has burnt already.";

const markStyle = (colour) => [
  new Style({ stroke: new Stroke({ color: "#0d1117", width: 6 }), image: new Circle({ radius: 6, fill: new Fill({ color: "#0d1117" }) }) }),
  new Style({ stroke: new Stroke({ color: colour, width: 3 }), image: new Circle({ radius: 4, fill: new Fill({ color: colour }) }) }),
];

/** Also shows the ground that an ignition or a firebreak covers. `inputOf` takes a feature. */
export function sizedStyle({ place }, colour, inputOf) {
  const [plain, color] = [markStyle(colour), `${colour}55`];
  return (feature, resolution) => {
    const { radius_m, width_m } = inputOf(feature);
    const pixels = ((radius_m ?? width_m ?? 0) / (place?.cell_m ?? Infinity)) / resolution;
    if (!(pixels > 3)) return plain;
    if (width_m) return [new Style({ stroke: new Stroke({ color, width: pixels }) }), ...plain];
    const geometry = new Disc(feature.getGeometry().getCoordinates(), pixels * resolution);
    return [new Style({ geometry, fill: new Fill({ color }), stroke: new Stroke({ color: colour }) }), ...plain];
  };
}

function markOf(input) {
  const { kind, x, y, line } = input;
  if (kind === "firebreak" && line) return [new Feature({ geometry: new LineString(line.map(coordinateOf)), input })];
  return kind === "ignite" && x !== undefined ? [new Feature({ geometry: new Point(coordinateOf([x, y])), input })] : [];
}

function labelStyle(text, color) {
  const look = { fill: new Fill({ color }), backgroundFill: new Fill({ color: "#0d1117" }), padding: [2, 4, 1, 4] };
  return new Style({ text: new Text({ text, font: "600 12px Inter, sans-serif", offsetY: -16, ...look }), zIndex: 1 });
}

/** Moves the map if the input's mark is not wholly in the part of it that a question leaves free. */
export function bringMarkIntoView(map, input) {
  const extent = markOf(input)[0]?.getGeometry().getExtent();
  if (!extent) return;
  const [view, [width, height]] = [map.getView(), map.getSize()];
  const below = Math.min(QUESTION_PIXELS, height / 2);
  const free = boundingExtent([[0, 0], [width, height - below]].map((pixel) => map.getCoordinateFromPixel(pixel)));
  if (!containsExtent(free, extent)) view.fit(extent, { padding: [60, 40, below, 40], minResolution: view.getResolution() });
}

/** Returns a function that draws a list of inputs with their sizes, and perhaps a label, in place of the last list. */
export function markLayer(map, model, colour, label) {
  const source = new VectorSource();
  const [sized, labels] = [sizedStyle(model, colour, (feature) => feature.get("input")), label ? [labelStyle(label, colour)] : []];
  const layer = new VectorLayer({ source, style: (feature, resolution) => [...sized(feature, resolution), ...labels] });
  map.addLayer(layer);
  return (inputs) => {
    source.clear();
    source.addFeatures(inputs.flatMap(markOf));
    layer.setVisible(inputs.length > 0);
  };
}

const KINDS = {
  ignite: ({ radius_m }) => (radius_m ? `Ignition, ${whole(radius_m)} m in radius` : "Ignition"),
  firebreak: ({ width_m }) => (width_m ? `Firebreak, ${whole(width_m)} m wide` : "Firebreak"),
  wind: (wind) => `Wind, ${windInWords(wind)}`,
  lift_wind: () => "The forecast’s wind again",
  forecast: () => "New weather",
  observed: () => "Observed perimeter",
  controls: () => "Analyst’s controls",
};
const LABELS = { radius_m: "The radius", width_m: "The width", speed_m_s: "The speed", from_deg: "The direction" };
/** A refusal names an input's members as the API does. */
export const inFormsWords = (detail) =>
  detail.replace(/(?:input: )?\b(radius_m|width_m|speed_m_s|from_deg):/, (_, key) => LABELS[key]).replace(/^input: /, "");

export const inputInWords = (input) => (Object.hasOwn(KINDS, input.kind) ? KINDS[input.kind](input) : `Input ${input.kind ?? ""}`);

const keyOf = ({ tick, input: { kind, x, y } }) => [tick, kind, x, y].join();

/** Returns the function to call with the log's entry for each input that this page has sent. */
export function showMarks(map, model, run, onLog) {
  const [marks, ignitions, sent] = [new VectorSource(), watchIgnitions(model), new Set()];
  const entries = () => run.log?.entries ?? [];
  const isHidden = (entry) => ignitions.isIdle(entry) || entry.tick > (run.chosen ?? Infinity);
  const draw = () => {
    marks.clear();
    marks.addFeatures(entries().flatMap((entry) => (isHidden(entry) ? [] : markOf(entry.input))));
    for (const { tick, input } of entries().filter((entry) => ignitions.isIdle(entry) && sent.delete(keyOf(entry)))) {
      const where = whereOnEarth(model.place, [input.x, input.y].map(Math.floor));
      warn(`Ignite at ${where}: nothing caught fire in tick ${whole(tick)}. ${NO_FUEL}`);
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
  return (entry) => {
    sent.add(keyOf(entry));
    // If this fails, the next refresh will show the mark.
    refresh().catch(() => {});
  };
}
