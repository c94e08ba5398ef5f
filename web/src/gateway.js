// The gateway's HTTP interface, as docs/http.md describes it.
import { byId } from "./dom.js";
import { parseNpy } from "./npy.js";

const RETRY_MS = 1000;
/** A gateway holds a request for at most two minutes. */
const LONGEST_ANSWER_MS = 130_000;
const STREAM_CHECK_MS = 500;
const STREAM_REST_MS = 10_000;

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

export class Problem extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

export function askForToken() {
  const dialog = byId("token");
  dialog.querySelector("form").onsubmit = ({ target }) => sessionStorage.setItem("token", target.token.value.trim());
  if (!dialog.open) dialog.showModal();
}

/** The first run that answered. An order names it, so that a run which has taken its address refuses the order. */
let run = null;

export async function request(path, { headers, signal = AbortSignal.timeout(LONGEST_ANSWER_MS), ...options } = {}) {
  const token = sessionStorage.getItem("token");
  const credentials = token ? { Authorization: `Bearer ${token}` } : {};
  const meantFor = run && options.method === "POST" ? { "Tickgrid-Run": run } : {};
  const response = await fetch(path, { ...options, signal, headers: { ...headers, ...credentials, ...meantFor } });
  run ??= response.headers.get("Tickgrid-Run");
  if (response.ok) return response;
  const refusedToken = response.status === 401 || (response.status === 403 && token);
  if (refusedToken && token === sessionStorage.getItem("token")) askForToken();
  throw new Problem(response.status, (await response.json()).detail);
}

export const getJson = async (path, options) => (await request(path, options)).json();

export async function getCells(window) {
  const response = await request(`v1/cells?${new URLSearchParams({ ...window, reduce: "max", format: "npy" })}`);
  const [tick, epoch] = ["Tick", "Epoch"].map((name) => Number(response.headers.get(`Tickgrid-${name}`)));
  return { window, tick, epoch, ...parseNpy(await response.arrayBuffer()) };
}

export async function getInputLog() {
  const lines = (await (await request("v1/inputs")).text()).split("\n");
  return lines.filter(Boolean).map((line) => JSON.parse(line));
}

export const post = async (path, options) => (await request(path, { method: "POST", ...options })).json();

/** Resolves to what `attempt` gives when it first succeeds. */
export async function insist(attempt, onFailure = () => {}) {
  for (;;) {
    try {
      return await attempt();
    } catch (error) {
      onFailure(error);
      await sleep(RETRY_MS);
    }
  }
}

export async function repeat(restMs, attempt, onFailure) {
  for (;;) {
    await insist(attempt, onFailure);
    await sleep(restMs);
  }
}

/** EventSource cannot send a token, so this reads the stream itself. */
async function readTicks(from, signal, onRecord) {
  const { body } = await request(`v1/ticks?from=${from}`, { signal });
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let unfinished = "";
  for (let chunk; !(chunk = await reader.read()).done;) {
    const lines = (unfinished + chunk.value).split("\n");
    unfinished = lines.pop();
    for (const line of lines.filter((one) => one.startsWith("data:"))) onRecord(JSON.parse(line.slice("data:".length)));
  }
}

/**
 * A browser has six connections to a gateway for all of its tabs, and a stream keeps one. So the stream gives way
 * while the tab is hidden, and whenever `isStarved` says that other requests are waiting.
 */
export function followTicks(firstWanted, isStarved, onRecord) {
  let next = 0;
  repeat(RETRY_MS, async () => {
    if (document.hidden) return;
    const stream = new AbortController();
    const watch = setInterval(() => (document.hidden || isStarved()) && stream.abort(), STREAM_CHECK_MS);
    try {
      await readTicks(Math.max(next, firstWanted()), stream.signal, (record) => {
        next = record.tick + 1;
        onRecord(record);
      });
    } finally {
      clearInterval(watch);
      if (stream.signal.aborted && !document.hidden) await sleep(STREAM_REST_MS);
    }
  });
}
