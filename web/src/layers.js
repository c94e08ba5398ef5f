// How fields are coloured, and the legend.
import { brief, byId, clock, element } from "./dom.js";
import { canvasOf } from "./grid.js";

/** The colours for a model that describes no layers. They are stretched over the range of values on the screen. */
const RAMP = [0x4338a8ff, 0x7e2f9cff, 0xb5327bff, 0xe0523fff, 0xf58a25ff];

const channels = (rgba) => [24, 16, 8, 0].map((shift) => (rgba >>> shift) & 255);
const css = (rgba) => `#${rgba.toString(16).padStart(8, "0")}`;

export function layersOf(model) {
  const plain = ({ name }, index) => ({ field: name, title: name, stops: [], shown: index === 0, stretches: true });
  const layers = model.layers.length ? model.layers : model.fields.map(plain);
  return layers.map((layer) => ({ ...layer, unit: model.fields.find(({ name }) => name === layer.field).unit }));
}

function stretch(layer, frame) {
  const valueOf = frame.columns[layer.field];
  let [least, most] = [Infinity, -Infinity];
  for (let row = 0; row < frame.rows; row++) {
    const value = valueOf(row);
    if (Number.isFinite(value)) [least, most] = [Math.min(least, value), Math.max(most, value)];
  }
  if (least > most) return;
  layer.stops = RAMP.map((rgba, index) => ({ rgba, value: least + ((most - least) * index) / (RAMP.length - 1) }));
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
export function paint(frame, layers) {
  const pixels = new Uint8ClampedArray(4 * frame.across * frame.down);
  for (const layer of layers.filter(({ shown }) => shown)) {
    if (layer.stretches) stretch(layer, frame);
    paintLayer(pixels, frame, layer);
    layer.key.replaceChildren(...keyOf(layer));
  }
  return canvasOf(pixels, frame.across, frame.down);
}

/** A canvas with only the opaque categories. It is drawn blurred, so that a line of single cells is easy to see. */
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
  const ramp = swatch(`linear-gradient(to right, ${stops.map(({ rgba }) => css(rgba))}), #6b7280`);
  return [element("div", { className: "ramp" }, ramp, element("div", {}, ...marks))];
}

export function showLegend(layers, onChange) {
  for (const layer of layers) {
    layer.key = element("div", { className: "key" });
    const box = element("input", { type: "checkbox", checked: layer.shown });
    box.onchange = () => {
      layer.shown = box.checked;
      layer.key.replaceChildren();
      onChange();
    };
    const unit = layer.unit === "s" ? "h:min:s" : layer.unit;
    byId("layers").prepend(element("label", {}, box, layer.title, element("small", {}, unit)), layer.key);
  }
}
