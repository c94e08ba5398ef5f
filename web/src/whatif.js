// The inputs that are only tried: the next forecast is computed with them and without, and the run never hears of them.
import { byId, element } from "./dom.js";
import { landscapeOf } from "./grid.js";
import { inputInWords, markLayer } from "./marks.js";

const COLOUR = "#fde047";
const MOST_HOURS = 72;

/** `lines` gives them as the lines of --inputs. `show` takes those of the forecast on the map, which are drawn too. */
export function keepWhatIf(map, model, run) {
  const key = `what-if ${landscapeOf(model)}`;
  let [tried, shown] = [JSON.parse(sessionStorage.getItem(key)) ?? [], []];
  const mark = markLayer(map, model, COLOUR);
  const keep = () => sessionStorage.setItem(key, JSON.stringify(tried));
  const itemOf = (one) => {
    const words = inputInWords(one.input);
    const hours = element("input", { type: "number", min: 0, max: MOST_HOURS, step: "any", required: true, value: one.hours });
    hours.oninput = () => keep((one.hours = hours.valueAsNumber || 0));
    const onclick = () => {
      tried = tried.filter((other) => other !== one);
      draw();
      byId("compute").focus();
    };
    const remove = element("button", { type: "button", className: "close", ariaLabel: `Remove: ${words}`, onclick }, "×");
    return element("li", {}, element("span", {}, words), element("label", {}, "in ", hours, " h"), remove);
  };
  const markAll = () => mark([...new Map([...tried, ...shown].map(({ input }) => [JSON.stringify(input), input])).values()]);
  const draw = () => {
    keep();
    byId("tried").replaceChildren(...tried.map(itemOf));
    byId("tried-hint").hidden = tried.length > 0;
    byId("compute").textContent = tried.length ? "Compare" : "Forecast";
    markAll();
  };
  draw();
  const lineOf = ({ input, hours }) => ({ input, ...(hours > 0 && { tick: run.tick + 1 + Math.ceil((hours * 3600) / model.tick_s) }) });
  return {
    add: (input) => draw(tried.push({ input, hours: 0 })),
    lines: () => tried.map(lineOf),
    show: (entries) => markAll((shown = entries)),
  };
}
