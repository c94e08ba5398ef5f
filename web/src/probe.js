// A click pins a card with the values that are drawn there.
import { Overlay } from "ol";

import { byId, element, whole } from "./dom.js";
import { patchAt } from "./frames.js";
import { cellAt } from "./grid.js";

const precise = new Intl.NumberFormat("en", { maximumSignificantDigits: 4 }).format;

function describe(model, frame, [x, y]) {
  const row = frame.patches.indexOf(patchAt(frame, x, y));
  const { step } = frame.window;
  const place = element("b", {}, `x ${whole(x)}, y ${whole(y)}`);
  const scope = element(
    "small",
    {},
    `tick ${whole(frame.tick)}${step > 1 ? `, greatest of ${step} × ${step} cells` : ""}`,
  );
  if (row < 0) return [place, scope, "No cell is active here."];
  const values = model.fields.flatMap(({ name, type, unit }) => {
    const value = frame.columns[name](row);
    const label = model.layers.find(({ field }) => field === name)?.stops.find((stop) => stop.value === value)?.label;
    const text = label || `${(type.startsWith("float") ? precise : whole)(value)} ${unit}`;
    return [element("dt", {}, name), element("dd", {}, text)];
  });
  return [place, scope, element("dl", {}, ...values)];
}

/** Returns the function to call with each frame. */
export function showProbe(map, model, isBusy) {
  const card = byId("probe");
  const overlay = new Overlay({ element: card, positioning: "bottom-center", offset: [0, -10] });
  map.addOverlay(overlay);
  let frame;
  const update = () => {
    const position = overlay.getPosition();
    if (position && frame) card.replaceChildren(...describe(model, frame, cellAt(position).map(Math.floor)));
  };
  map.on("singleclick", ({ coordinate }) => {
    overlay.setPosition(isBusy() || !frame ? undefined : coordinate);
    update();
  });
  card.onclick = () => overlay.setPosition(undefined);
  return (next) => {
    frame = next;
    update();
  };
}
