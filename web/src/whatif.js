// The inputs that are only tried: the next forecast is computed with them and without, and the run never hears of them.
import { byId, element } from "./dom.js";
import { getStatus } from "./gateway.js";
import { landscapeOf } from "./grid.js";
import { inputInWords, markLayer } from "./marks.js";

const COLOUR = "#fde047";
const MOST_HOURS = 72;

/**
 * `lines` resolves to them as lines of --inputs, counted from where a forecast starts, and `isWithin` says whether all begin within so many hours.
 * `show` takes the inputs with which the fire on the map was computed. No others are drawn, unless the user points at them.
 */
export function keepWhatIf(map, model, run) {
  const key = `what-if ${landscapeOf(model)}`;
  let tried = JSON.parse(sessionStorage.getItem(key)) ?? [];
  const mark = markLayer(map, model, COLOUR, "only tried");
  const pointAt = (detail) => run.dispatchEvent(new CustomEvent("pointed", { detail }));
  const keep = () => sessionStorage.setItem(key, JSON.stringify(tried));
  const itemOf = (one) => {
    const words = inputInWords(one.input);
    const hours = element("input", { type: "number", min: 0, max: MOST_HOURS, step: "any", required: true, value: one.hours });
    hours.oninput = () => keep((one.hours = hours.valueAsNumber || 0));
    const onclick = () => {
      tried = tried.filter((other) => other !== one);
      pointAt(null);
      draw();
      byId("compute").focus();
    };
    const remove = element("button", { type: "button", className: "close", ariaLabel: `Remove: ${words}`, onclick }, "×");
    const pointing = { onpointerenter: () => pointAt(one.input), onpointerleave: () => pointAt(null) };
    return element("li", pointing, element("span", {}, words), element("label", {}, "in ", hours, " h"), remove);
  };
  const draw = () => {
    keep();
    byId("tried").replaceChildren(...tried.map(itemOf));
    byId("tried-hint").hidden = tried.length > 0;
    byId("compute").textContent = tried.length ? "Compare" : "Forecast";
  };
  draw();
  const lines = async () => {
    const present = tried.some(({ hours }) => hours > 0) && (await getStatus()).present_tick;
    return tried.map(({ input, hours }) => ({ input, ...(hours > 0 && { tick: present + 1 + Math.ceil((hours * 3600) / model.tick_s) }) }));
  };
  return {
    add: (input) => draw(tried.push({ input, hours: 0 })),
    lines,
    isWithin: (length) => tried.every(({ hours }) => hours < length),
    show: (entries) => mark(entries.map(({ input }) => input)),
  };
}
