// Named places, on the map and in a table: the scenario's own, or those of the forecast that is shown, with its odds.
import { Feature } from "ol";
import { Point } from "ol/geom.js";
import { Vector as VectorLayer } from "ol/layer.js";
import { Vector as VectorSource } from "ol/source.js";

import { byId, element, whole } from "./dom.js";
import { getJson, retry } from "./gateway.js";
import { coordinateOf } from "./grid.js";
import { PART_NAMES, percent } from "./outlook.js";
import { dayAndTime, timeOfDay } from "./times.js";

const MOST_ROWS = 100;
const LONGEST_LABEL = 28;
const STYLE = {
  "circle-radius": 4.5,
  "circle-fill-color": ["color", ["get", "red"], ["get", "green"], ["get", "blue"]],
  "circle-stroke-color": "#0d1117",
  "circle-stroke-width": 2,
  "circle-declutter-mode": "none",
  "text-value": ["get", "label"],
  "text-font": "600 12px Inter, sans-serif",
  "text-fill-color": "#ffffff",
  "text-stroke-color": "#0d1117e0",
  "text-stroke-width": 3.5,
  "text-baseline": "top",
  "text-offset-y": 8,
  "z-index": ["get", "rank"],
};

const folded = (text) => text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase();

/** Once the run has passed a forecast, the fire may have come after all. */
export function sparedInWords(model, { hasPassed, members, until_s }) {
  if (hasPassed) return `${members ? "0%" : "not"} by ${timeOfDay(model, until_s)}`;
  return members ? "0%" : "not reached";
}

/** A main line, and perhaps a second. */
export function fateInWords(model, outlook, { odds, earliest, p10, p50, p90 }) {
  const { members, from_s, until_s } = outlook;
  const isLong = until_s - from_s > 86_400;
  const time = (seconds) => (isLong ? dayAndTime : timeOfDay)(model, 60 * Math.floor(seconds / 60));
  if (odds === 0) return [sparedInWords(model, outlook)];
  if (odds === 1 && (p90 ?? earliest) < from_s) return ["reached", dayAndTime(model, Math.floor(earliest))];
  if (!members) return [time(earliest)];
  const times = [p10, p50, p90].map((seconds) => (seconds ? time(seconds) : "–"));
  return [percent(odds), p10 ? times.join(isLong ? "\n" : " · ") : `first at ${time(earliest)}`];
}

/** Each town with its fate in each part. Those in most danger are first. */
function townsOf({ parts }) {
  const towns = parts[0].towns.map(({ name, cell }, n) => ({ name, cell, fates: parts.map(({ towns }) => towns[n]) }));
  const worst = ({ fates }) => Math.max(...fates.map(({ odds }) => odds));
  const soonest = ({ fates }) => Math.min(...fates.map(({ earliest }) => earliest ?? Number.MAX_VALUE));
  return towns.sort((a, b) => worst(b) - worst(a) || soonest(a) - soonest(b));
}

/** Returns the function to call with the forecast that is shown and its view, or with nothing. */
export function showTowns(map, model, onChosen) {
  let [own, towns, outlook, view] = [[], [], null, 0];
  const source = new VectorSource();
  const layer = new VectorLayer({ source, style: STYLE, declutter: true, visible: false });
  map.addLayer(layer);

  const featureOf = ({ name, cell, fates }, n) => {
    const shown = view === null ? fates : fates.slice(view, view + 1);
    const isInDanger = shown.some(({ odds }) => odds > 0);
    const words = isInDanger ? [...new Set(shown.map((fate) => fateInWords(model, outlook, fate)[0]))].join(" → ") : "";
    const letters = [...name.replace(/\s+/g, " ")];
    const title = letters.slice(0, LONGEST_LABEL).join("") + (letters.length > LONGEST_LABEL ? "…" : "");
    const [red, green, blue] = shown.at(-1)?.odds > 0 ? [255, 92, 92] : [255, 255, 255];
    const geometry = new Point(coordinateOf(cell.map((cells) => cells + 0.5)));
    return new Feature({ geometry, label: words ? `${title}\n${words}` : title, red, green, blue, rank: n });
  };
  const rowOf = ({ name, cell, fates }) => {
    const cellOf = (fate) => {
      const [main, more] = fateInWords(model, outlook, fate);
      return element("td", { className: fate.odds > 0 ? "danger" : "" }, main, element("small", {}, more ?? ""));
    };
    const button = element("button", { onclick: () => onChosen(cell), title: "Show it on the map" }, name);
    return element("tr", {}, element("th", { scope: "row" }, button), ...fates.map(cellOf));
  };
  const found = () => towns.filter(({ name }) => folded(name).includes(folded(byId("town-search").value.trim())));
  const list = () => {
    const matches = found();
    const headings = ["Place", ...PART_NAMES.slice(0, outlook?.parts.length ?? 0)];
    const head = element("tr", {}, ...headings.map((heading) => element("th", { scope: "col" }, heading)));
    byId("towns").replaceChildren(...(matches.length ? [head] : []), ...matches.slice(0, MOST_ROWS).map(rowOf));
    const notes = [
      matches.length === 0 && "No place has such a name.",
      matches.length > MOST_ROWS && `Search for the other ${whole(matches.length - MOST_ROWS)}.`,
      outlook?.hasPassed && "The run has passed this forecast’s end, so the fire may have come since.",
      outlook?.members > 0 && "The times are those by which 10%, 50% and 90% of all members have come.",
    ];
    byId("towns-note").textContent = notes.filter(Boolean).join(" ");
  };
  const draw = () => {
    towns = outlook?.parts[0].towns.length ? townsOf(outlook) : own;
    source.clear(true);
    source.addFeatures(towns.map(featureOf));
    layer.setVisible(towns.length > 0);
    byId("towns-section").hidden = towns.length === 0;
    list();
  };
  byId("town-search").oninput = list;
  byId("town-search").onkeydown = ({ key }) => void (key === "Enter" && found().length && onChosen(found()[0].cell));
  retry(() => getJson("v1/places")).then(({ places }) => {
    own = places.map(({ name, x, y }) => ({ name, cell: [x, y], fates: [] }));
    draw();
  });
  return (...shown) => {
    [outlook, view] = shown;
    draw();
  };
}
