// The list of a gateway's finished forecasts, from which the user chooses the one on the map.
import { byId, whole } from "./dom.js";
import { fetchSpan, isPassed } from "./outlook.js";
import { dayAndTime } from "./times.js";

export const NONE = "none";
const RANKS = ["Newest", "2nd newest", "3rd newest"];

/** Returns the function to call with the gateway's list. The forecast that is shown is listed even if that lacks it. */
export function listOutlooks(model, run) {
  let spans = new Map();
  const nameOf = ({ id, hours, members, what_if }, n) => {
    const [span, rank] = [spans.get(id), RANKS[n] ?? `${n + 1}th newest`];
    const parts = [`${whole(hours)} h`, members && `${members} members`, what_if && "what-if", `until ${dayAndTime(model, span.until_s)}`];
    return `${isPassed(model, run, span) ? `Passed (${rank.toLowerCase()})` : rank}: ${parts.filter(Boolean).join(", ")}`;
  };
  return async (all) => {
    const done = all.filter(({ state }) => state === "done");
    const shown = run.outlook;
    if (shown && !done.some(({ id }) => id === shown.id)) done.push(shown);
    const spanOf = async ({ id }) => [id, spans.get(id) ?? (id === shown?.id ? { until_s: shown.until_s } : await fetchSpan(model, id))];
    spans = new Map(await Promise.all(done.map(spanOf)));
    const [select, options] = [byId("outlooks"), [...done.map((one, n) => [nameOf(one, n), one.id]), ["None", NONE]]];
    if (select.dataset.options !== String(options)) select.replaceChildren(...options.map((option) => new Option(...option)));
    select.dataset.options = options;
    select.value = run.outlook?.id ?? NONE;
    byId("outlooks-section").hidden = done.length === 0;
  };
}
