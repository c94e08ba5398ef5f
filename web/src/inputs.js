// The tools that send live inputs, for a model that takes them. Each asks first, and is put away once it has been used.
import { Draw } from "ol/interaction.js";

import { ask } from "./confirm.js";
import { byId, isPressed, press, toast, whole } from "./dom.js";
import { cellAt, isInWorld } from "./grid.js";
import { inFormsWords, markLayer, showMarks, sizedStyle } from "./marks.js";
import { addInput } from "./outbox.js";
import { showRefusal } from "./refusals.js";
import { dayAndTime } from "./times.js";
import { showWindTool, windInWords } from "./wind.js";

const DRAFT = "#ffffff";
const forGood = () => `This changes the run for everybody${byId("undo").hidden ? ", and cannot be undone here" : ""}.`;
const QUESTIONS = {
  ignite: ({ radius_m }) => [`Light a fire here, with a radius of ${whole(radius_m)} m?`, forGood(), "Light it"],
  firebreak: ({ width_m }) => [`Cut this firebreak, ${whole(width_m)} m wide?`, forGood(), "Cut it"],
  wind: (wind) => [
    `Set the wind to ${windInWords(wind)}?`,
    "It replaces the forecast’s wind from now on, everywhere and for everybody.",
    "Set it",
  ],
  lift_wind: () => ["Let the forecast’s wind blow again?", "This ends any wind that was set by hand.", "Go back"],
};
const TOOLS = ["ignite", "firebreak", "wind"];

const rounded = (coordinate) => cellAt(coordinate).map((cells) => Math.round(cells * 100) / 100);
const optionsOf = (kind) => byId(`${kind}-options`);

const numbersOf = (kind) => Object.fromEntries([...new FormData(optionsOf(kind))].map(([name, value]) => [name, Number(value)]));

function inputOf(kind, coordinates) {
  const [x, y] = kind === "ignite" ? rounded(coordinates) : [];
  const own = { firebreak: () => ({ line: coordinates.map(rounded) }), ignite: () => ({ x, y }) }[kind]?.();
  return { kind, ...own, ...numbersOf(kind), ...(kind === "wind" && { hold: true }) };
}

function obstacleTo(model, { kind, x, y }) {
  const wrong = optionsOf(kind)?.querySelector(":invalid");
  if (wrong) return `${wrong.labels[0].firstChild.data.trim()}: ${wrong.validationMessage}`;
  return kind === "ignite" && !isInWorld(model, [x, y]) ? "That is outside the landscape." : null;
}

/** `reopen` brings its form back as it was. */
async function send(model, input, onSent, reopen) {
  const name = byId(input.kind).textContent;
  try {
    const tick = await addInput(name, input);
    const when = `in tick ${whole(tick)}${model.tick_s ? `, at ${dayAndTime(model, tick * model.tick_s)}` : ""}`;
    toast(`${name}: takes effect ${when}${input.kind === "ignite" ? ", if anything there can burn" : ""}`);
    onSent({ tick, input });
  } catch (error) {
    showRefusal(`${name}: refused. ${inFormsWords(error.message)}`, error.status === 400 && reopen ? { "Change it": reopen } : {});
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
  byId("undo-point").onclick = () => pen.removeLastPoint();
}

/** Returns a function that says whether clicks on the map belong to a tool. `tryOut` adds an input to the what-if. */
export function offerInputs(map, model, run, tryOut) {
  const kinds = TOOLS.filter((kind) => model.inputs.includes(kind));
  if (kinds.length === 0) return () => false;
  const onSent = showMarks(map, model, run, showWindTool(model, run));
  const showDraft = markLayer(map, model, DRAFT);
  run.addEventListener("pointed", ({ detail: input }) => showDraft(input ? [input] : []));
  const penFor = (kind, type) => new Draw({ type, style: sizedStyle(model, DRAFT, () => numbersOf(kind)) });
  const pens = { ignite: penFor("ignite", "Point"), firebreak: penFor("firebreak", "LineString") };
  const penInHand = () => kinds.find((kind) => pens[kind] && isPressed(byId(kind)));

  const choose = (chosen) => {
    for (const kind of kinds) {
      press(byId(kind), kind === chosen);
      optionsOf(kind).hidden = kind !== chosen;
      pens[kind]?.setActive(kind === chosen);
    }
    if (chosen) run.dispatchEvent(new Event("tool"));
  };
  const propose = async (input) => {
    const { kind } = input;
    const obstacle = obstacleTo(model, input) ?? (run.hasFinished && !tryOut ? "The run has finished." : null);
    if (obstacle) return toast(`${byId(kind).textContent}: not sent. ${obstacle}`);
    showDraft([input]);
    const [question, ...rest] = QUESTIONS[kind](input);
    const answer = await ask(question, ...(run.hasFinished ? ["The run has finished.", ""] : rest), Boolean(tryOut));
    if (answer) choose(null);
    if (answer === true) await send(model, input, onSent, kinds.includes(kind) && (() => choose(kind)));
    showDraft([]);
    if (answer === "try") tryOut(input);
  };

  for (const kind of kinds) {
    byId(kind).hidden = false;
    byId(kind).onclick = ({ detail: clicks }) => {
      choose(isPressed(byId(kind)) ? null : kind);
      if (clicks === 0 && penInHand()) byId("map").focus();
    };
    optionsOf(kind).onsubmit = (event) => {
      event.preventDefault();
      if (pens[kind]) byId("map").focus();
      else propose(inputOf(kind));
    };
    if (pens[kind]) map.addInteraction(pens[kind]);
    pens[kind]?.on("drawend", ({ feature }) => propose(inputOf(kind, feature.getGeometry().getCoordinates())));
  }
  Object.assign(byId("lift_wind"), { hidden: !model.inputs.includes("lift_wind"), onclick: () => propose({ kind: "lift_wind" }) });
  byId("map").addEventListener("keydown", (event) => {
    const [kind, middle] = [penInHand(), map.getView().getCenter()];
    if (!kind || event.target.id !== "map" || !["Enter", "Backspace"].includes(event.key)) return;
    event.preventDefault();
    if (event.key === "Backspace") pens[kind].removeLastPoint();
    else if (kind === "ignite") propose(inputOf(kind, middle));
    else pens[kind].appendCoordinates([middle]);
  });
  offerEnding(pens.firebreak);
  document.addEventListener("keydown", ({ key }) => key === "Escape" && !byId("confirm").open && choose(null));
  choose(null);
  return () => Boolean(penInHand());
}
