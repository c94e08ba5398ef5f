// Takes an input back by amending the run, and follows the run that then takes this one's place.
import { remember } from "./address.js";
import { ask } from "./confirm.js";
import { byId, element, notice, warn, whole } from "./dom.js";
import { getInputLog, post, retry, sleep } from "./gateway.js";
import { bringMarkIntoView, inputInWords } from "./marks.js";
import { untilDelivered } from "./outbox.js";
import { showRefusal } from "./refusals.js";
import { amendmentsInWords, beginningOf } from "./times.js";

const MOST_LISTED = 50;
const RETRY_MS = 1000;
const NEWS = `amendments ${location.pathname}`;

const undoings = [];

/** The same request is safe to repeat, and the new run answers it too. It names the run whose log it has read. */
async function takeBack(entry, name, runId) {
  const waiting = notice(`Taking back: ${name}`);
  for (let hasDoubt = false; ; hasDoubt = true) {
    try {
      await post("v1/amend", { headers: { "Tickgrid-Run": runId }, body: JSON.stringify({ drop: [entry] }), isRepeatable: true });
      return (waiting.textContent = "Taken back. The run is starting again without it.");
    } catch (error) {
      if (error.status < 500 && (error.status === 400 || error.status === 412 || !hasDoubt)) {
        waiting.remove();
        const why = error.status === 412 ? "Somebody else has amended the run first. Use Undo again." : error.message;
        return showRefusal(`Not taken back: ${name}. ${why}`);
      }
      await sleep(RETRY_MS);
    }
  }
}

/** Equal lines of one tick differ only in their order. */
function withTwinsNumbered(log) {
  const seen = new Map();
  return log.map((entry) => {
    const text = JSON.stringify(entry);
    const twin = seen.get(text) ?? 0;
    seen.set(text, twin + 1);
    return { ...entry, twin };
  });
}

export function offerUndo(map, model, run) {
  const dialog = byId("inputs");
  const itemOf = (entry) => {
    const [name, when] = [inputInWords(entry.input), beginningOf(model, entry.tick)];
    const onclick = async () => {
      dialog.close();
      bringMarkIntoView(map, entry.input);
      run.dispatchEvent(new CustomEvent("pointed", { detail: entry.input }));
      const consequence = `The run is computed again from ${when} without it, for everybody. It stands still meanwhile.`;
      const isAgreed = await ask(`Take back: ${name}?`, consequence, "Take it back");
      run.dispatchEvent(new CustomEvent("pointed"));
      if (isAgreed) undoings.push(takeBack(entry, name, run.id));
    };
    return element("button", { onclick }, element("b", {}, name), element("small", {}, entry.tick > run.tick ? `queued for ${when}` : when));
  };
  const say = (text) => (byId("inputs-note").textContent = text);
  byId("undo").onclick = async () => {
    byId("input-list").replaceChildren();
    say("Reading the run’s inputs…");
    dialog.showModal();
    const log = await retry(() => dialog.open && getInputLog(), ({ message }) => say(`Still reading the run’s inputs: ${message}`));
    if (!log) return;
    // A large input's earlier parts do nothing by themselves.
    const entries = withTwinsNumbered(log).filter(({ input }) => input.kind !== "part").reverse();
    byId("input-list").replaceChildren(...entries.slice(0, MOST_LISTED).map(itemOf));
    const more = entries.length > MOST_LISTED ? `For the ${whole(entries.length - MOST_LISTED)} before these, run tickgrid amend.` : "";
    say(entries.length ? more : "The run has taken no input.");
    byId("input-list").firstChild?.focus();
  };

  const news = JSON.parse(sessionStorage.getItem(NEWS));
  sessionStorage.removeItem(NEWS);
  if (!news) return;
  // The forecast that was on the map has gone with the old run.
  remember("forecast", null);
  warn(`The run has been ${amendmentsInWords(model, news)}. This page now follows the new one.`);
}

/** All that the page holds may be wrong now, so it is loaded again, with the same view. What is on its way goes first. */
export async function followAmendment(run, { supersedes }) {
  const since = supersedes.slice(supersedes.findIndex((earlier) => earlier.run === run.id));
  sessionStorage.setItem(NEWS, JSON.stringify(since));
  await Promise.all([untilDelivered(), ...undoings]);
  location.reload();
}
