// The run's state, and the banner that gives its reason.
import { byId } from "./dom.js";

const banner = byId("banner");
/** A reason's figures change all the time, so a banner stays closed until its topic does. */
let topic, closedTopic;

banner.querySelector("button").onclick = () => {
  closedTopic = topic;
  banner.hidden = true;
};

/** `marks` qualify the state in a word or two each, and `lacks` say what the cluster is without. */
export function showState(state, statusReason, kind = "", { marks = [], lacks = [] } = {}) {
  const reason = [statusReason, ...lacks].filter(Boolean).join("; ");
  topic = `${state} ${kind} ${lacks.length}`;
  if (topic !== closedTopic) closedTopic = undefined;
  const look = marks.length && state !== "halted" ? "troubled" : state;
  Object.assign(byId("state"), { textContent: [state, ...marks].join(", "), className: look });
  Object.assign(banner, { className: `card ${look}`, hidden: !reason || topic === closedTopic });
  const [line, text] = [banner.querySelector("p"), reason.includes(state) ? reason : `${state}: ${reason}`];
  if (line.textContent !== text) line.textContent = text;
}

export function markOld(isOld) {
  for (const figures of document.querySelectorAll(".figures")) figures.classList.toggle("old", isOld);
}

export function showUnreachable(error) {
  markOld(true);
  if (error.status === 401) showState("locked", "this run needs a token. Press Cluster, then Token.");
  else showState("offline", error.status ? error.message : "no gateway answers");
}
