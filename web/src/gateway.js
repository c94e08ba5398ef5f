// The gateway's HTTP interface, as docs/http.md describes it.
import { byId } from "./dom.js";
import { parseNpy } from "./npy.js";

const RETRY_MS = 1000;
const POST_ATTEMPTS = 3;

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

export async function request(path, { headers, ...options } = {}) {
  const token = sessionStorage.getItem("token");
  const credentials = token ? { Authorization: `Bearer ${token}` } : {};
  const response = await fetch(path, { ...options, headers: { ...headers, ...credentials } });
  if (response.ok) return response;
  const refusedToken = response.status === 401 || (response.status === 403 && token);
  if (refusedToken && token === sessionStorage.getItem("token")) askForToken();
  throw new Problem(response.status, (await response.json()).detail);
}

export const getJson = async (path) => (await request(path)).json();

export async function getCells(window) {
  const response = await request(`v1/cells?${new URLSearchParams({ ...window, reduce: "max", format: "npy" })}`);
  const [tick, epoch] = ["Tick", "Epoch"].map((name) => Number(response.headers.get(`Tickgrid-${name}`)));
  return { window, tick, epoch, ...parseNpy(await response.arrayBuffer()) };
}

export async function getInputs() {
  const lines = (await (await request("v1/inputs")).text()).split("\n");
  return lines.filter(Boolean).map((line) => JSON.parse(line).input);
}

export const post = async (path, options) => (await request(path, { method: "POST", ...options })).json();

/** Resolves to the tick that the input was bound to. */
export async function addInput(input) {
  const headers = { "Idempotency-Key": crypto.getRandomValues(new Uint32Array(4)).join("-") };
  for (let attempt = 1; ; attempt++) {
    try {
      return (await post("v1/inputs", { headers, body: JSON.stringify(input) })).tick;
    } catch (error) {
      if (attempt === POST_ATTEMPTS || error.status < 500) throw error;
      await sleep(RETRY_MS);
    }
  }
}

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
export function followTicks(from, onRecord) {
  repeat(RETRY_MS, async () => {
    const reader = (await request(`v1/ticks?from=${from}`)).body.pipeThrough(new TextDecoderStream()).getReader();
    let unfinished = "";
    for (let chunk; !(chunk = await reader.read()).done;) {
      const lines = (unfinished + chunk.value).split("\n");
      unfinished = lines.pop();
      for (const line of lines.filter((one) => one.startsWith("data:"))) {
        const record = JSON.parse(line.slice("data:".length));
        from = record.tick + 1;
        onRecord(record);
      }
    }
  });
}
