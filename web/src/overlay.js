// Draws a forecast under the live fire: the hours at which it comes, its odds, or what a what-if changes.
import { canvasLayer, canvasOf } from "./grid.js";
import { bandFor, channels, colourAlong } from "./layers.js";
import { dayAndTime, timeOfDay } from "./times.js";

/** From the soonest or the likeliest. The live fire has none of these hues. */
const RAMP = [0xffe0ecd0, 0xff6fb1c8, 0xb845e0c0, 0x5f55f0b8, 0x38a8e8b0];
const ODDS = [90, 70, 50, 30, 10, 0];
/** Odds that differ by less are drawn as the same. */
const LEAST_CHANGE = 0.1;

/** A scheme has a title, stops, and a function from the parts' arrivals and odds in a cell to the number of its stop. */
function hoursOf(model, { from_s, until_s }, part) {
  const band_s = bandFor(until_s - from_s);
  // Bands begin where the clock, or the time since the start, is round.
  const offset_s = model.start ? (Date.parse(`${model.start.replace("Z", "")}Z`) / 1000) % Math.min(band_s, 3600) : 0;
  const bandOf = (seconds) => Math.ceil((seconds + offset_s) / band_s);
  const first = Math.floor((from_s + offset_s) / band_s) + 1;
  const count = bandOf(until_s) - first + 1;
  const nameOf = until_s - from_s > 86_400 ? dayAndTime : timeOfDay;
  const stops = Array.from({ length: count }, (_, n) => ({
    rgba: colourAlong(RAMP, n / Math.max(1, count - 1)),
    label: nameOf(model, Math.min(until_s, (first + n) * band_s - offset_s)),
  }));
  const stopOf = (arrivals) => (arrivals[part] ? Math.max(0, Math.min(count - 1, bandOf(arrivals[part]) - first)) : -1);
  return { title: "Burns by", stops, stopOf };
}

function oddsOf(part) {
  const stops = ODDS.map((least, n) => ({
    rgba: colourAlong(RAMP, n / (ODDS.length - 1)),
    label: least === 0 ? `under ${ODDS[n - 1]}%` : `${least}%+`,
  }));
  const stopOf = (_, odds) => (odds[part] ? ODDS.findIndex((least) => odds[part] >= Math.fround(least / 100)) : -1);
  return { title: "Odds", stops, stopOf };
}

function differenceOf({ members }) {
  const labels = members ? ["less likely", "more likely", "within 10 points"] : ["spared", "burns only with it", "burns either way"];
  const stops = [0x2dd4bfd0, 0xff3d71d8, 0xb9a7f070].map((rgba, n) => ({ rgba, label: labels[n] }));
  const stopOf = (_, [real, tried]) => {
    if (Math.abs(tried - real) > LEAST_CHANGE - 1e-6) return tried < real ? 0 : 1;
    return real || tried ? 2 : -1;
  };
  return { title: "With the what-if", stops, stopOf };
}

/** `view` is the number of a part, or null for the difference between the two. */
export const schemeFor = (model, outlook, view) =>
  view === null ? differenceOf(outlook) : outlook.members ? oddsOf(view) : hoursOf(model, outlook, view);

/** What had burnt before the forecast is left to the live fire's own layers. */
function paintTile({ parts, from_s }, { stops, stopOf }, number) {
  const { side } = parts[0].earliest;
  const [pixels, colours] = [new Uint8ClampedArray(4 * side * side), stops.map(({ rgba }) => channels(rgba))];
  const words = new Uint32Array(pixels.buffer);
  const palette = new Uint32Array(Uint8Array.from(colours.flat()).buffer);
  const planes = parts.map(({ earliest, odds }) => [earliest.tiles.get(number), odds?.tiles.get(number)]);
  const [arrivals, odds] = [[0, 0], [0, 0]];
  for (let at = 0; at < words.length; at++) {
    for (let part = 0; part < planes.length; part++) {
      arrivals[part] = planes[part][0]?.[at] ?? 0;
      odds[part] = planes[part][1]?.[at] ?? Number(arrivals[part] > 0);
    }
    const isPast = arrivals[0] > 0 && arrivals[0] < from_s;
    if (!isPast) words[at] = palette[stopOf(arrivals, odds)] ?? 0;
  }
  return canvasOf(pixels, side, side);
}

/** Returns the function to call with a forecast and its scheme, or with nothing. */
export function showOverlay(map, fireLayer) {
  let tiles = [];
  const layer = canvasLayer((context, { x, y, resolution }) => {
    context.imageSmoothingEnabled = resolution > 1;
    // Tiles that met within a pixel would show a seam.
    const onScreen = (cells) => Math.round((cells / resolution) * devicePixelRatio) / devicePixelRatio;
    for (const { corner, picture } of tiles) {
      const [left, top, right, bottom] = [0, picture.width].flatMap((by) => [corner[0] + by - x, corner[1] + by - y]).map(onScreen);
      context.drawImage(picture, left, top, right - left, bottom - top);
    }
  });
  layer.setVisible(false);
  map.getLayers().insertAt(map.getLayers().getArray().indexOf(fireLayer), layer);
  return (outlook, scheme) => {
    const numbers = new Set(outlook?.parts.flatMap(({ earliest }) => [...earliest.tiles.keys()]));
    tiles = [...numbers].map((n) => ({ corner: outlook.parts[0].earliest.cornerOf(n), picture: paintTile(outlook, scheme, n) }));
    layer.setVisible(Boolean(outlook));
    layer.changed();
  };
}

/** Around all that any part burns, or null. */
export function boundsOfOutlook({ parts }) {
  let [west, north, east, south] = [Infinity, Infinity, -Infinity, -Infinity];
  for (const { tiles, side, cornerOf } of parts.map(({ earliest }) => earliest)) {
    for (const [number, values] of tiles) {
      const [left, top] = cornerOf(number);
      for (let at = 0; at < values.length; at++) {
        if (!values[at]) continue;
        const [x, y] = [left + (at % side), top + Math.floor(at / side)];
        [west, north, east, south] = [Math.min(west, x), Math.min(north, y), Math.max(east, x), Math.max(south, y)];
      }
    }
  }
  return west > east ? null : { x: west, y: north, width: east + 1 - west, height: south + 1 - north };
}
