// The run's state, and the banner that gives its reason.
import { byId } from "./dom.js";

const banner = byId("banner");
/** A reason's figures change all the time, so a banner stays closed until its topic does. */
let topic, closedTopic;

banner.querySelector("button").onclick = () => {
  closedTopic = topic;
  banner.hidden = true;
};

export function showState(state, reason, kind = "") {
  topic = `${state} ${kind}`;
  if (topic !== closedTopic) closedTopic = undefined;
  Object.assign(byId("state"), { textContent: state, className: state });
  Object.assign(banner, { className: `card ${state}`, hidden: !reason || topic === closedTopic });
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
