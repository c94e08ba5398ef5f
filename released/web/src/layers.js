// How fields are coloured, and the legend.
import { recall, remember } from "./address.js";
import { brief, byId, clock, element } from "./dom.js";
import { canvasOf } from "./grid.js";
import { dayAndTime, secondsAfter, timeOfDay } from "./times.js";

/** The colours for a model that describes no layers. They are stretched over the range of values on the screen. */
const RAMP = [0x4338a8ff, 0x7e2f9cff, 0xb5327bff, 0xe0523fff, 0xf58a25ff];
const BAND_MINUTES = [1, 2, 5, 10, 15, 30, 60, 120, 180, 360, 720, 1440, 2880, 5760, 11_520];
const MOST_BANDS = 8;
/** The legend starts folded on a screen that it would cover. */
const ROOMY = "(min-width: 861px) and (min-height: 561px)";

const channels = (rgba) => [24, 16, 8, 0].map((shift) => (rgba >>> shift) & 255);
const css = (rgba) => `#${rgba.toString(16).padStart(8, "0")}`;

export function layersOf(model) {
  const plain = ({ name }, index) => ({ field: name, title: name, stops: [], shown: index === 0, stretches: true });
  const layers = model.layers.length ? model.layers : model.fields.map(plain);
  const chosen = recall("layers")?.split(",");
  return layers.map((layer) => ({
    ...layer,
    unit: model.fields.find(({ name }) => name === layer.field).unit,
    shown: chosen?.includes(layer.field) ?? layer.shown,
    // An outlined layer holds the time at which each cell was reached.
    ramp: layer.outlined && model.tick_s && layer.stops.length > 1 ? layer.stops : null,
  }));
}

/** Colours the times so far in bands of a round length, so that the first hours of a long run can be told apart. */
function divideIntoBands(model, layer, tick) {
  const [elapsed_s, { ramp }] = [secondsAfter(model, tick), layer];
  const band_s = 60 * (BAND_MINUTES.find((minutes) => elapsed_s <= 60 * minutes * MOST_BANDS) ?? BAND_MINUTES.at(-1));
  const count = Math.ceil(elapsed_s / band_s);
  const colourAt = (share) => {
    const low = Math.min(Math.floor(share * (ramp.length - 1)), ramp.length - 2);
    const [from, to, part] = [channels(ramp[low].rgba), channels(ramp[low + 1].rgba), share * (ramp.length - 1) - low];
    return from.reduce((rgba, channel, c) => 256 * rgba + Math.round(channel + (to[c] - channel) * part), 0);
  };
  const nameOf = band_s * MOST_BANDS > 86_400 ? dayAndTime : timeOfDay;
  layer.stops = Array.from({ length: count }, (_, n) => ({
    value: Math.max(ramp[0].value, n * band_s),
    rgba: colourAt(n / Math.max(1, count - 1)),
    label: `from ${nameOf(model, n * band_s)}`,
  }));
}

function stretch(layer, frame) {
  const valueOf = frame.columns[layer.field];
  let [least, most] = [Infinity, -Infinity];
  for (let row = 0; row < frame.rows; row++) {
    const value = valueOf(row);
    if (Number.isFinite(value)) [least, most] = [Math.min(least, value), Math.max(most, value)];
  }
  if (least > most) return;
  const stops = RAMP.map((rgba, index) => ({ rgba, value: least + ((most - least) * index) / (RAMP.length - 1) }));
  layer.stops = least < most ? stops : stops.slice(-1);
}

function paintLayer(pixels, frame, { field, stops }) {
  const valueOf = frame.columns[field];
  const colours = stops.map(({ rgba }) => channels(rgba));
  for (let row = 0; row < frame.rows; row++) {
    const value = valueOf(row);
    let low = -1;
    while (low + 1 < stops.length && stops[low + 1].value <= value) low++;
    if (low < 0) continue;
    const high = stops[low].label || low + 1 === stops.length ? low : low + 1;
    const share = high === low ? 0 : (value - stops[low].value) / (stops[high].value - stops[low].value);
    const [from, to, at] = [colours[low], colours[high], 4 * frame.patches[row]];
    const opacity = from[3] + (to[3] - from[3]) * share;
    pixels[at + 3] += opacity * (1 - pixels[at + 3] / 255);
    const weight = opacity / (pixels[at + 3] || 1);
    for (let c = 0; c < 3; c++) pixels[at + c] += (from[c] + (to[c] - from[c]) * share - pixels[at + c]) * weight;
  }
}

/** A canvas with a pixel for each of the frame's patches. */
export function paint(model, frame, layers) {
  const pixels = new Uint8ClampedArray(4 * frame.across * frame.down);
  for (const layer of layers.filter(({ shown }) => shown)) {
    if (layer.stretches) stretch(layer, frame);
    if (layer.ramp) divideIntoBands(model, layer, frame.tick);
    paintLayer(pixels, frame, layer);
    layer.key.replaceChildren(...keyOf(layer));
  }
  return canvasOf(pixels, frame.across, frame.down);
}

/** A canvas with only the opaque categories. It is drawn on top, with a halo, so that a line of single cells is easy to see. */
export function paintGlow(frame, layers) {
  const pixels = new Uint8ClampedArray(4 * frame.across * frame.down);
  for (const { field, stops } of layers.filter(({ shown }) => shown)) {
    for (const { value, rgba } of stops.filter(({ label, rgba }) => label && channels(rgba)[3] === 255)) {
      const [valueOf, colour] = [frame.columns[field], channels(rgba)];
      for (let row = 0; row < frame.rows; row++) if (valueOf(row) === value) pixels.set(colour, 4 * frame.patches[row]);
    }
  }
  return canvasOf(pixels, frame.across, frame.down);
}

function keyOf({ stops, unit }) {
  const swatch = (background) => element("i", { style: { background } });
  if (stops.some(({ label }) => label)) {
    return stops.map(({ rgba, label }) => element("span", { className: "category" }, swatch(css(rgba)), label));
  }
  const marks = stops.map(({ value }) => element("span", {}, unit === "s" ? clock(value) : brief(value)));
  const colours = stops.map(({ rgba }) => css(rgba));
  const ramp = swatch(`linear-gradient(to right, ${colours.length > 1 ? colours : [colours, colours]}), #6b7280`);
  return [element("div", { className: "ramp" }, ramp, element("div", {}, ...marks))];
}

export function showLegend(layers, onChange) {
  byId("legend").open = matchMedia(ROOMY).matches;
  for (const layer of layers) {
    layer.key = element("div", { className: "key" });
    const box = element("input", { type: "checkbox", checked: layer.shown });
    box.onchange = () => {
      layer.shown = box.checked;
      layer.key.replaceChildren();
      remember("layers", String(layers.filter(({ shown }) => shown).map(({ field }) => field)));
      onChange();
    };
    const unit = layer.unit === "s" ? "" : layer.unit;
    byId("layers").prepend(element("label", {}, box, layer.title, element("small", {}, unit)), layer.key);
  }
}
