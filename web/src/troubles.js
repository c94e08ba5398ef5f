// What is amiss in a run that goes on all the same.
import { whole } from "./dom.js";

const LATE_MS = 2000;
/** A save's third copies come a little after it, and a store that restarts is silent for a moment. */
const LASTING_MS = 5000;

const named = (what, all, nameOf) => all.filter(({ state }) => state !== "up").map((one) => `${what} ${nameOf(one)} is ${one.state}`);

function lacksIn({ stores, etcd, missing_copies }) {
  return [
    ...named("store", stores, ({ id, machine }) => `${id} on ${machine}`).slice(0, 3),
    ...named("etcd’s member", etcd, ({ address }) => address),
    ...(missing_copies > 0 ? ["the saved tick lacks some of its copies"] : []),
  ];
}

/** Returns the function to call with each status. */
export function watchTroubles() {
  let since = new Map();
  return (status) => {
    const now = performance.now();
    since = new Map(lacksIn(status).map((lack) => [lack, since.get(lack) ?? now]));
    const lacks = [...since.keys()].filter((lack) => now - since.get(lack) > LASTING_MS);
    const isLate = status.state === "running" && status.lateness_ms > LATE_MS;
    const marks = [isLate && `${whole(Math.round(status.lateness_ms / 1000))} s late`, lacks.length > 0 && "degraded"];
    return { marks: marks.filter(Boolean), lacks };
  };
}
