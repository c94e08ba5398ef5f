// A click, or Enter, pins a place and shows its values.
import { Overlay } from "ol";

import { recallNumbers, remember } from "./address.js";
import { byId, clock, element, whole } from "./dom.js";
import { frameAsOf, isFire, isSetOnArrival } from "./fire.js";
import { fetchFrame, patchAt } from "./frames.js";
import { retry } from "./gateway.js";
import { cellAt, coordinateOf, isInWorld, lonLatOf } from "./grid.js";
import { PART_NAMES, percent } from "./outlook.js";
import { dayAndTime, secondsAfter } from "./times.js";
import { fateInWords, sparedInWords } from "./towns.js";

const CLEAR_PIXELS = 20;
const CRAMPED = "(max-width: 860px)";
const precise = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 }).format;

export function whereOnEarth(place, [x, y]) {
  const [lon, lat] = lonLatOf(place, [x + 0.5, y + 0.5]);
  const degrees = (angle, signs) => `${Math.abs(angle).toFixed(4)}° ${signs[Number(angle < 0)]}`;
  return `${degrees(lat, "NS")}, ${degrees(lon, "EW")}`;
}

function inWords(model, { name, type, unit }, value) {
  if (unit === "s") return name === "arrival_s" ? dayAndTime(model, value) : clock(value);
  return `${(type.startsWith("float") ? precise : whole)(value)} ${unit}`;
}

/** A value that its layer does not draw is shown as a dash. One that is not known is undefined. */
function describeField(model, field, value) {
  const { title = field.name, stops = [] } = model.layers.find((layer) => layer.field === field.name) ?? {};
  const label = stops.find((stop) => stop.value === value)?.label;
  const text = value === undefined ? "not known" : value < stops[0]?.value ? "–" : label || inWords(model, field, value);
  return [element("dt", {}, title), element("dd", {}, text)];
}

/** The cell and those beside it, which tell whether it was at the front in an earlier tick. */
function fetchAround([x, y]) {
  const [west, north] = [Math.max(0, x - 1), Math.max(0, y - 1)];
  return fetchFrame({ x: west, y: north, width: x + 2 - west, height: y + 2 - north, step: 1 });
}

function describe(model, [x, y], latest, chosen) {
  const isPast = chosen !== null && chosen < latest.tick;
  const { tick, patches, columns } = isPast ? frameAsOf(model, latest, chosen) : latest;
  const row = patches.indexOf(patchAt(latest, x, y));
  const cell = `x ${whole(x)}, y ${whole(y)}`;
  const when = model.tick_s ? dayAndTime(model, secondsAfter(model, tick)) : `tick ${whole(tick)}`;
  const [title, detail] = model.place ? [whereOnEarth(model.place, [x, y]), `${when} · ${cell}`] : [cell, when];
  const head = [element("b", {}, title), element("small", {}, detail)];
  if (isPast && (row < 0 || !columns.fire(row))) return [...head, "The fire had not come here."];
  if (row < 0) return [...head, isFire(model) ? "No fire or smoke here." : "This cell is not active."];
  const valueOf = ({ name }) => (isPast && !isSetOnArrival(model, name) ? undefined : columns[name](row));
  const values = model.fields.flatMap((field) => describeField(model, field, valueOf(field)));
  return [...head, element("dl", {}, ...values)];
}

/** What the forecast on the map says of the place that has this cell as its own, or else of the cell if it had not burnt. */
function describeOutlook(model, outlook, cell) {
  if (!outlook) return [];
  const [real] = outlook.parts;
  const listOf = (inWordsOf) =>
    element("dl", {}, ...outlook.parts.flatMap((part, n) => [element("dt", {}, PART_NAMES[n]), element("dd", {}, inWordsOf(part))]));
  const town = real.towns.findIndex((one) => String(one.cell) === String(cell));
  const hadBurnt = (real.earliest.at(cell) || Infinity) < outlook.from_s;
  // A place counts as reached once the fire is in any part of it, or of its margin.
  const ofTown = ({ towns }) => {
    const [words] = fateInWords(model, outlook, towns[town]);
    return words === "reached" && !hadBurnt ? "reached, but not at this spot" : words;
  };
  if (town >= 0) return [element("b", {}, real.towns[town].name, element("small", {}, " and its surroundings")), listOf(ofTown)];
  const ofCell = ({ earliest, odds }) => {
    const when = earliest.at(cell) && dayAndTime(model, earliest.at(cell));
    return !when ? sparedInWords(model, { ...outlook, members: 0 }) : odds ? `${percent(odds.at(cell))}, first at ${when}` : when;
  };
  return hadBurnt ? [] : [listOf(ofCell)];
}

/** Moves the map if the card covers the pin: to beside the card if there is room, and otherwise to above it. */
function uncover(map, position) {
  const pixel = map.getPixelFromCoordinate(position);
  if (!pixel) return;
  const [card, frame] = ["probe", "map"].map((id) => byId(id).getBoundingClientRect());
  const [left, top] = [card.left - frame.left - CLEAR_PIXELS, card.top - frame.top - CLEAR_PIXELS];
  const [x, y] = pixel;
  if (x < left || y < top || x > card.right - frame.left || y > card.bottom - frame.top) return;
  map.getView().centerOn(position, map.getSize(), left > top ? [left, y] : [x, top]);
}

/** `update` is to be called with each frame, and `goTo` with a cell to pin. */
export function showProbe(map, model, run, isBusy) {
  const pin = new Overlay({ element: element("i", { id: "pin" }), positioning: "center-center", stopEvent: false });
  map.addOverlay(pin);
  let cell, answer;
  const show = (...content) => {
    byId("probe-values").replaceChildren(...content);
    byId("probe").hidden = content.length === 0;
  };
  const draw = () => answer && show(...describe(model, cell, answer, run.chosen), ...describeOutlook(model, run.outlook, cell));
  let awaited;
  const update = async () => {
    const asked = cell;
    if (!asked || asked === awaited) return;
    const latest = await retry(
      () => cell === asked && fetchAround(asked),
      (error) => {
        awaited = asked;
        if (cell === asked) show(error.message);
      },
    );
    if (cell !== asked) return;
    const isFirst = !answer;
    [answer, awaited] = [latest, null];
    draw();
    if (isFirst) uncover(map, pin.getPosition());
  };
  const place = (point) => {
    [cell, answer] = [point && isInWorld(model, point) ? point.map(Math.floor) : null, null];
    pin.setPosition(cell ? coordinateOf(cell.map((cells) => cells + 0.5)) : undefined);
    remember("pin", cell);
    show();
    update();
  };
  // A click counts as single only some time after the press, by when its tool may have been put away.
  let wasBusy;
  map.getViewport().addEventListener("pointerdown", () => (wasBusy = isBusy()), { capture: true });
  map.on("singleclick", ({ coordinate }) => wasBusy || place(cellAt(coordinate)));
  byId("map").addEventListener("keydown", ({ key, target }) => {
    if (key === "Enter" && target.id === "map" && !isBusy()) place(cellAt(map.getView().getCenter()));
  });
  byId("probe").querySelector("button").onclick = () => place(null);
  for (const event of ["time", "outlook"]) run.addEventListener(event, draw);
  // On a small screen the card would cover the tool's form.
  run.addEventListener("tool", () => matchMedia(CRAMPED).matches && place(null));
  place(recallNumbers("pin", 2));
  const goTo = (point) => {
    map.getView().setCenter(coordinateOf(point));
    place(point);
  };
  return { update, goTo };
}
