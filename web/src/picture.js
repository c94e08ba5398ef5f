// The map as a picture that explains itself, with a scale, a legend and a caption.
import { brief, byId, whole } from "./dom.js";
import { css } from "./layers.js";

const [LINE, MARGIN, SWATCH] = [22, 10, 11];
const LONGEST_SCALE_PIXELS = 140;
const [TEXT, QUIET, GROUND] = ["#e4e9f1", "#98a3b5", "#0d1117"];
const FONT = { font: "13px Inter, sans-serif", textBaseline: "middle" };

/** Breaks the legend into lines, and gives each of its words with a place. Each key has a title, stops and perhaps a unit. */
function layOut(keys, width) {
  const ruler = Object.assign(new OffscreenCanvas(1, 1).getContext("2d"), FONT);
  const words = [];
  let lines = 0;
  for (const { title, unit, stops } of keys) {
    const heading = { text: unit && unit !== "s" ? `${title}, ${unit}` : title };
    let x = MARGIN;
    for (const word of [heading, ...stops.map(({ rgba, label, value }) => ({ rgba, text: label || brief(value) }))]) {
      const length = ruler.measureText(word.text).width + (word === heading ? 0 : SWATCH + 4) + MARGIN;
      if (x > MARGIN && x + length > width) [x, lines] = [MARGIN, lines + 1];
      words.push({ ...word, x, y: (lines + 0.5) * LINE });
      x += length;
    }
    lines++;
  }
  return { words, height: lines * LINE };
}

function drawScale(context, pixel_m, right, bottom) {
  const power = 10 ** Math.floor(Math.log10(pixel_m * LONGEST_SCALE_PIXELS));
  const length_m = power * [5, 2, 1].find((factor) => factor * power <= pixel_m * LONGEST_SCALE_PIXELS);
  const pixels = length_m / pixel_m;
  context.fillStyle = `${GROUND}cc`;
  context.fillRect(right - pixels - MARGIN, bottom - 30, pixels + MARGIN, 30);
  context.fillStyle = TEXT;
  context.fillRect(right - pixels - MARGIN / 2, bottom - 7, pixels, 2);
  context.fillText(length_m < 1000 ? `${whole(length_m)} m` : `${whole(length_m / 1000)} km`, right - pixels - MARGIN / 2, bottom - 18);
}

/** The map is drawn at once. The function that this returns adds the caption, and resolves to a PNG. */
export function takePicture(map, model, keys) {
  map.renderSync();
  const [width, height] = map.getSize();
  const legend = layOut(keys, width);
  const size = [width, height + legend.height + LINE + MARGIN];
  const canvas = new OffscreenCanvas(...size.map((pixels) => pixels * devicePixelRatio));
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  Object.assign(context, FONT, { fillStyle: GROUND }).fillRect(0, 0, ...size);
  for (const layer of byId("map").querySelectorAll("canvas")) context.drawImage(layer, 0, 0, width, height);
  if (model.place) drawScale(context, map.getView().getResolution() * model.place.cell_m, width - MARGIN, height - MARGIN);

  context.translate(0, height + MARGIN / 2);
  for (const { text, rgba, x, y } of legend.words) {
    const isStop = rgba !== undefined;
    for (context.fillStyle of isStop ? ["#6b7280", css(rgba)] : []) context.fillRect(x, y - SWATCH / 2, SWATCH, SWATCH);
    context.fillStyle = isStop ? QUIET : TEXT;
    context.fillText(text, x + (isStop ? SWATCH + 4 : 0), y);
  }
  return (caption) => {
    context.fillStyle = TEXT;
    context.fillText(caption, MARGIN, legend.height + LINE / 2, width - 2 * MARGIN);
    return canvas.convertToBlob();
  };
}
