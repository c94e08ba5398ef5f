// The tools that send live inputs, for a model that takes them. Each asks first, and is put away once it has been used.
import { Draw } from "ol/interaction.js";
import { Vector as VectorLayer } from "ol/layer.js";
import { Vector as VectorSource } from "ol/source.js";

import { ask } from "./confirm.js";
import { byId, isPressed, press, toast, warn, whole } from "./dom.js";
import { cellAt, isInWorld } from "./grid.js";
import { markStyle, showMarks } from "./marks.js";
import { addInput } from "./outbox.js";
import { dayAndTime } from "./times.js";
import { showWindTool, windInWords } from "./wind.js";

const DRAFT = markStyle("#ffffff");
const FOR_GOOD = "This changes the run for everybody, and cannot be undone.";
const QUESTIONS = {
  ignite: ({ radius_m }) => [`Light a fire here, with a radius of ${whole(radius_m)} m?`, FOR_GOOD, "Light it"],
  firebreak: ({ width_m }) => [`Cut this firebreak, ${whole(width_m)} m wide?`, FOR_GOOD, "Cut it"],
  wind: (wind) => [
    `Set the wind to ${windInWords(wind)}?`,
    "It replaces the forecast’s wind from now on, everywhere and for everybody.",
    "Set it",
  ],
};

const rounded = (coordinate) => cellAt(coordinate).map((cells) => Math.round(cells * 100) / 100);
const optionsOf = (kind) => byId(`${kind}-options`);

function inputOf(kind, coordinates) {
  const options = [...new FormData(optionsOf(kind))].map(([name, value]) => [name, Number(value)]);
  const [x, y] = kind === "ignite" ? rounded(coordinates) : [];
  return { kind, x, y, ...(kind === "firebreak" && { line: coordinates.map(rounded) }), ...Object.fromEntries(options) };
}

function obstacleTo(model, run, { kind, x, y }) {
  const wrong = optionsOf(kind).querySelector(":invalid");
  if (wrong) return `${wrong.labels[0].firstChild.data.trim()}: ${wrong.validationMessage}`;
  if (run.hasFinished) return "The run has finished.";
  return kind === "ignite" && !isInWorld(model, [x, y]) ? "That is outside the landscape." : null;
}

async function send(model, input, onSent) {
  const name = byId(input.kind).textContent;
  try {
    const tick = await addInput(name, input);
    const when = `in tick ${whole(tick)}${model.tick_s ? `, at ${dayAndTime(model, tick * model.tick_s)}` : ""}`;
    toast(`${name}: takes effect ${when}${input.kind === "ignite" ? ", if anything there can burn" : ""}`);
    onSent(tick);
  } catch (error) {
    warn(`${name}: refused. ${error.message}`);
  }
}

/** A finger cannot be relied on for the double click that ends a line. */
function offerEnding(pen) {
  let sketch;
  pen.on("drawstart", ({ feature }) => void (sketch = feature));
  pen.on(["drawend", "drawabort"], () => void (sketch = null));
  // The sketch's last point is the one that follows the pointer.
  byId("end-line").onclick = () =>
    sketch?.getGeometry().getCoordinates().length > 2 ? pen.finishDrawing() : toast("A line needs two points");
}

/** Returns a function that says whether clicks on the map belong to a tool. */
export function offerInputs(map, model, run) {
  const kinds = Object.keys(QUESTIONS).filter((kind) => model.inputs.includes(kind));
  if (kinds.length === 0) return () => false;
  const onSent = showMarks(map, model, run, showWindTool(model, run));
  const drafts = new VectorSource();
  map.addLayer(new VectorLayer({ source: drafts, style: DRAFT }));
  const pens = {
    ignite: new Draw({ type: "Point", style: DRAFT }),
    firebreak: new Draw({ type: "LineString", style: DRAFT }),
  };

  const choose = (chosen) => {
    for (const kind of kinds) {
      press(byId(kind), kind === chosen);
      optionsOf(kind).hidden = kind !== chosen;
      pens[kind]?.setActive(kind === chosen);
    }
    if (chosen) run.dispatchEvent(new Event("tool"));
  };
  const propose = async (kind, draft) => {
    const input = inputOf(kind, draft?.getGeometry().getCoordinates());
    const obstacle = obstacleTo(model, run, input);
    if (obstacle) return toast(`${byId(kind).textContent}: not sent. ${obstacle}`);
    if (draft) drafts.addFeature(draft);
    const isAgreed = await ask(...QUESTIONS[kind](input));
    if (isAgreed) choose(null);
    if (isAgreed) await send(model, input, onSent);
    if (draft) drafts.removeFeature(draft);
  };

  for (const kind of kinds) {
    Object.assign(byId(kind), { hidden: false, onclick: () => choose(isPressed(byId(kind)) ? null : kind) });
    optionsOf(kind).onsubmit = (event) => {
      event.preventDefault();
      if (!pens[kind]) propose(kind);
    };
    if (pens[kind]) map.addInteraction(pens[kind]);
    pens[kind]?.on("drawend", ({ feature }) => propose(kind, feature));
  }
  byId("lift_wind").hidden = !model.inputs.includes("lift_wind");
  byId("lift_wind").onclick = async () => {
    if (!(await ask("Let the forecast’s wind blow again?", "This ends any wind that was set by hand.", "Go back"))) return;
    choose(null);
    send(model, { kind: "lift_wind" }, onSent);
  };
  offerEnding(pens.firebreak);
  document.addEventListener("keydown", ({ key }) => key === "Escape" && !byId("confirm").open && choose(null));
  choose(null);
  return () => kinds.some((kind) => pens[kind] && isPressed(byId(kind)));
}
