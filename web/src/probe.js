// A click pins a card with the values of one cell.
import { Overlay } from "ol";

import { byId, clock, element, whole } from "./dom.js";
import { getCells } from "./gateway.js";
import { cellAt, lonLatOf } from "./grid.js";

const precise = new Intl.NumberFormat("en", { maximumSignificantDigits: 4 }).format;

function whereOnEarth(place, [x, y]) {
  const [lon, lat] = lonLatOf(place, [x + 0.5, y + 0.5]);
  const degrees = (angle, signs) => `${Math.abs(angle).toFixed(4)}° ${signs[Number(angle < 0)]}`;
  return `${degrees(lat, "NS")}, ${degrees(lon, "EW")}`;
}

/** A value that its layer does not draw is shown as a dash. */
function describeField({ layers }, { name, type, unit }, value) {
  const { title = name, stops = [] } = layers.find(({ field }) => field === name) ?? {};
  const number = unit === "s" ? clock(value) : `${(type.startsWith("float") ? precise : whole)(value)} ${unit}`;
  const text = value < stops[0]?.value ? "–" : stops.find((stop) => stop.value === value)?.label || number;
  return [element("dt", {}, title), element("dd", {}, text)];
}

function describe(model, [x, y], { tick, rows, columns }) {
  const when = `tick ${whole(tick)}${model.place ? ` · ${whereOnEarth(model.place, [x, y])}` : ""}`;
  const head = [element("b", {}, `x ${whole(x)}, y ${whole(y)}`), element("small", {}, when)];
  if (rows === 0) return [...head, "This cell is not active."];
  const values = model.fields.flatMap((field) => describeField(model, field, columns[field.name](0)));
  return [...head, element("dl", {}, ...values)];
}

/** Returns the function to call with each frame. */
export function showProbe(map, model, isBusy) {
  const card = byId("probe");
  const overlay = new Overlay({ element: card, positioning: "bottom-center", offset: [0, -10] });
  map.addOverlay(overlay);
  const update = async () => {
    const position = overlay.getPosition();
    if (!position) return;
    const [x, y] = cellAt(position).map(Math.floor);
    const content = await getCells({ x, y, width: 1, height: 1 }).then(
      (answer) => describe(model, [x, y], answer),
      (error) => [error.message],
    );
    if (overlay.getPosition() === position) card.replaceChildren(...content);
  };
  map.on("singleclick", ({ coordinate }) => {
    card.replaceChildren();
    overlay.setPosition(isBusy() || cellAt(coordinate).some((cells) => cells < 0) ? undefined : coordinate);
    update();
  });
  card.onclick = () => overlay.setPosition(undefined);
  return update;
}
