// The tools that send live inputs, for a model that takes them, and the marks that they leave on the map.
import { Feature } from "ol";
import { LineString, Point } from "ol/geom.js";
import { Draw } from "ol/interaction.js";
import { Vector as VectorLayer } from "ol/layer.js";
import { Vector as VectorSource } from "ol/source.js";

import { byId, isPressed, press, toast, whole } from "./dom.js";
import { addInput, getInputs, repeat } from "./gateway.js";
import { cellAt, coordinateOf } from "./grid.js";

const KINDS = ["ignite", "firebreak", "wind"];
const REFRESH_MS = 3000;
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
export function offerInputs(map, model) {
  const kinds = KINDS.filter((kind) => model.inputs.includes(kind));
  const marks = new VectorSource();
  const refresh = async () => {
    const inputs = await getInputs();
    marks.clear();
    marks.addFeatures(inputs.flatMap(markOf));
  };
  if (kinds.length) repeat(REFRESH_MS, refresh);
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
    const options = [...new FormData(optionsOf(kind))].map(([name, value]) => [name, Number(value)]);
    try {
      const tick = await addInput({ kind, ...where, ...Object.fromEntries(options) });
      toast(`${byId(kind).textContent}: takes effect in tick ${whole(tick)}`);
      await refresh();
    } catch (error) {
      toast(error.message);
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
  const turnVane = () => (byId("vane").style.rotate = `${optionsOf("wind").from_deg.value}deg`);
  optionsOf("wind").oninput = turnVane;
  turnVane();
  document.addEventListener("keydown", ({ key }) => key === "Escape" && choose(null));
  choose(null);
  return () => kinds.some((kind) => isPressed(byId(kind)));
}
