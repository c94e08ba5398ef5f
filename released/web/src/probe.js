// A click, or Enter, pins a place and shows its values.
import { Overlay } from "ol";

import { recallNumbers, remember } from "./address.js";
import { byId, clock, element, whole } from "./dom.js";
import { cellsAsOf, isFire } from "./fire.js";
import { getCells, retry } from "./gateway.js";
import { cellAt, coordinateOf, isInWorld, lonLatOf } from "./grid.js";
import { dayAndTime, secondsAfter } from "./times.js";

const CLEAR_PIXELS = 20;
const precise = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 }).format;

function whereOnEarth(place, [x, y]) {
  const [lon, lat] = lonLatOf(place, [x + 0.5, y + 0.5]);
  const degrees = (angle, signs) => `${Math.abs(angle).toFixed(4)}° ${signs[Number(angle < 0)]}`;
  return `${degrees(lat, "NS")}, ${degrees(lon, "EW")}`;
}

function inWords(model, { name, type, unit }, value) {
  if (unit === "s") return name === "arrival_s" ? dayAndTime(model, value) : clock(value);
  return `${(type.startsWith("float") ? precise : whole)(value)} ${unit}`;
}

/** A value that its layer does not draw is shown as a dash. */
function describeField(model, field, value) {
  const { title = field.name, stops = [] } = model.layers.find((layer) => layer.field === field.name) ?? {};
  const label = stops.find((stop) => stop.value === value)?.label;
  const text = value < stops[0]?.value ? "–" : label || inWords(model, field, value);
  return [element("dt", {}, title), element("dd", {}, text)];
}

function describe(model, [x, y], latest, chosen) {
  const isPast = chosen !== null && chosen < latest.tick;
  const { tick, rows, columns } = isPast ? cellsAsOf(model, latest, chosen) : latest;
  const cell = `x ${whole(x)}, y ${whole(y)}`;
  const when = model.tick_s ? dayAndTime(model, secondsAfter(model, tick)) : `tick ${whole(tick)}`;
  const [title, detail] = model.place ? [whereOnEarth(model.place, [x, y]), `${when} · ${cell}`] : [cell, when];
  const head = [element("b", {}, title), element("small", {}, detail)];
  if (isPast && (rows === 0 || !columns.fire(0))) return [...head, "The fire had not come here."];
  if (rows === 0) return [...head, isFire(model) ? "No fire or smoke here." : "This cell is not active."];
  const values = model.fields.flatMap((field) => describeField(model, field, columns[field.name](0)));
  return [...head, element("dl", {}, ...values)];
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

/** Returns the function to call with each frame. */
export function showProbe(map, model, run, isBusy) {
  const pin = new Overlay({ element: element("i", { id: "pin" }), positioning: "center-center", stopEvent: false });
  map.addOverlay(pin);
  let cell, answer;
  const show = (...content) => {
    byId("probe-values").replaceChildren(...content);
    byId("probe").hidden = content.length === 0;
  };
  const draw = () => answer && show(...describe(model, cell, answer, run.chosen));
  let awaited;
  const update = async () => {
    const asked = cell;
    if (!asked || asked === awaited) return;
    const latest = await retry(
      () => cell === asked && getCells({ x: asked[0], y: asked[1], width: 1, height: 1 }),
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
    if (key === "Enter" && target.id === "map") place(cellAt(map.getView().getCenter()));
  });
  byId("probe").querySelector("button").onclick = () => place(null);
  run.addEventListener("time", draw);
  place(recallNumbers("pin", 2));
  return update;
}
