// The tools that send live inputs, for a model that takes them, and the marks that they leave on the map.
import { Feature } from "ol";
import { LineString, Point } from "ol/geom.js";
import { Draw } from "ol/interaction.js";
import { Vector as VectorLayer } from "ol/layer.js";
import { Vector as VectorSource } from "ol/source.js";

import { byId, isPressed, press, toast, warn, whole } from "./dom.js";
import { getInputLog, repeat } from "./gateway.js";
import { cellAt, coordinateOf } from "./grid.js";
import { watchIgnitions } from "./ignitions.js";
import { addInput } from "./outbox.js";
import { showWind } from "./wind.js";

const KINDS = ["ignite", "firebreak", "wind"];
const REFRESH_MS = 3000;
const LOOK_MS = 1000;
const NO_FUEL = "The ground there does not burn, or has burnt already.";
const DOUBLE_CLICK = { ms: 600, pixels: 8 };
const STYLE = [
  { "stroke-color": "#0d1117", "stroke-width": 6, "circle-radius": 6, "circle-fill-color": "#0d1117" },
  { "stroke-color": "#67e8f9", "stroke-width": 3, "circle-radius": 4, "circle-fill-color": "#67e8f9" },
];

const rounded = (coordinate) => cellAt(coordinate).map((cells) => Math.round(cells * 100) / 100);
const optionsOf = (kind) => byId(`${kind}-options`);

function markOf({ kind, x, y, line }) {
  if (kind === "firebreak" && line) return [new Feature(new LineString(line.map(coordinateOf)))];
  return kind === "ignite" && x !== undefined ? [new Feature(new Point(coordinateOf([x, y])))] : [];
}

/** Returns a function that says whether the latest press repeats the one before, as in a double click. */
function watchPresses() {
  let last, repeats;
  const onPress = ({ timeStamp, clientX: x, clientY: y }) => {
    repeats = timeStamp - last?.timeStamp < DOUBLE_CLICK.ms && Math.hypot(x - last.x, y - last.y) < DOUBLE_CLICK.pixels;
    last = { timeStamp, x, y };
  };
  document.addEventListener("pointerdown", onPress, { capture: true });
  document.addEventListener("keydown", (key) => (repeats = key.repeat), { capture: true });
  return () => repeats;
}

/** Returns a function that says whether clicks on the map belong to a tool. */
export function offerInputs(map, model, run) {
  const kinds = KINDS.filter((kind) => model.inputs.includes(kind));
  const marks = new VectorSource();
  const [updateWind, ignitions] = [showWind(model), watchIgnitions(model)];
  /** The ticks of the inputs that this page has sent. */
  const sent = new Set();
  let log = [];
  const draw = () => {
    marks.clear();
    marks.addFeatures(log.flatMap((entry) => (ignitions.isIdle(entry) ? [] : markOf(entry.input))));
    for (const { tick } of log.filter(ignitions.isIdle)) {
      if (sent.delete(tick)) warn(`Ignite: nothing caught fire in tick ${whole(tick)}. ${NO_FUEL}`);
    }
  };
  const refresh = async () => {
    const { tick } = run;
    log = await getInputLog();
    updateWind(log, tick);
    draw();
  };
  if (kinds.length) repeat(REFRESH_MS, refresh);
  if (kinds.length) repeat(LOOK_MS, async () => (await ignitions.look(log, run.tick)).length && draw());
  map.addLayer(new VectorLayer({ source: marks, style: STYLE }));

  const pens = {
    ignite: new Draw({ type: "Point", style: STYLE }),
    firebreak: new Draw({ type: "LineString", style: STYLE }),
  };
  const choose = (chosen) => {
    for (const kind of kinds) {
      press(byId(kind), kind === chosen);
      optionsOf(kind).hidden = kind !== chosen;
      pens[kind]?.setActive(kind === chosen);
    }
  };
  const isRepeatedPress = watchPresses();
  const send = async (kind, where) => {
    const name = byId(kind).textContent;
    const wrong = optionsOf(kind).querySelector(":invalid");
    if (wrong) return toast(`${name}: not sent. ${wrong.labels[0].firstChild.data.trim()}: ${wrong.validationMessage}`);
    const options = [...new FormData(optionsOf(kind))].map(([name, value]) => [name, Number(value)]);
    try {
      const tick = await addInput(name, { kind, ...where, ...Object.fromEntries(options) });
      sent.add(tick);
      toast(`${name}: takes effect in tick ${whole(tick)}${kind === "ignite" ? ", if anything there can burn" : ""}`);
      // The input is in the log, so a failure here must not look like a refusal. The next refresh will show the mark.
      refresh().catch(() => {});
    } catch (error) {
      warn(`${name}: refused. ${error.message}`);
    }
  };

  for (const kind of kinds) {
    Object.assign(byId(kind), { hidden: false, onclick: () => choose(isPressed(byId(kind)) ? null : kind) });
    optionsOf(kind).onsubmit = (event) => {
      event.preventDefault();
      if (!pens[kind] && !isRepeatedPress()) send(kind);
    };
    if (pens[kind]) map.addInteraction(pens[kind]);
  }
  pens.ignite.on("drawend", ({ feature }) => {
    const [x, y] = rounded(feature.getGeometry().getCoordinates());
    if (!isRepeatedPress()) send("ignite", { x, y });
  });
  pens.firebreak.on("drawend", ({ feature }) =>
    send("firebreak", { line: feature.getGeometry().getCoordinates().map(rounded) }),
  );
  document.addEventListener("keydown", ({ key }) => key === "Escape" && choose(null));
  choose(null);
  return () => kinds.some((kind) => isPressed(byId(kind)));
}
