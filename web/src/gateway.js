// The gateway's HTTP interface, as docs/http.md describes it.
import { byId } from "./dom.js";
import { parseNpy } from "./npy.js";

const RETRY_MS = 1000;
const POST_ATTEMPTS = 3;
const BRIEF_STATUS = "v1/status?workers=false";
/** Both the time between probes of a gateway and the time that each may take. */
const PROBE_INTERVAL_MS = 200;
/** A gateway sends something on a quiet stream every 2 s, unless it is waiting for a store. */
const STREAM_SILENCE_MS = 15_000;
const STREAMS_FOLLOWED = 2;

/** The gateways' base URLs. The one that answered last is first. */
let gateways = [""];
/** The highest tick that a window has shown. No gateway may answer with an earlier one. */
let minTick = 0;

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

async function requestFrom(gateway, path, { headers, ...options } = {}) {
  const token = sessionStorage.getItem("token");
  const credentials = token ? { Authorization: `Bearer ${token}` } : {};
  const response = await fetch(gateway + path, { ...options, headers: { ...headers, ...credentials } });
  if (response.ok) return response;
  const refusedToken = response.status === 401 || (response.status === 403 && token);
  if (refusedToken && token === sessionStorage.getItem("token")) askForToken();
  throw new Problem(response.status, (await response.json()).detail);
}

/** Resolves when the gateway leaves a probe unanswered, or once `signal` is aborted. */
async function untilSilent(gateway, signal) {
  for (;;) {
    await sleep(PROBE_INTERVAL_MS);
    if (signal.aborted) return;
    const answer = requestFrom(gateway, BRIEF_STATUS, { signal }).then((response) => response.json());
    if (!(await Promise.race([answer.catch(() => false), sleep(PROBE_INTERVAL_MS)]))) return;
  }
}

/**
 * A valid answer may take minutes, so no timeout can tell a slow request from a dead gateway. While a request waits,
 * its gateway is therefore probed with a cheap one. If the request fails or a probe goes unanswered, the next gateway
 * gets the request as well, and the first whole answer counts.
 */
export async function request(path, options) {
  const over = new AbortController();
  const { signal } = over;
  const ask = async ([gateway, ...others]) => {
    const own = requestFrom(gateway, path, { ...options, signal }).then(async (response) => {
      const whole = new Response(await response.blob(), response);
      gateways = [gateway, ...gateways.filter((other) => other !== gateway)];
      return whole;
    });
    if (!others.length) return own;
    // After a 503 a command may have been carried out, and only an input is safe to send twice.
    const isRepeatable = options?.method !== "POST" || options.headers?.["Idempotency-Key"];
    let hasFailed = false;
    const passing = own.catch((error) => {
      if (error.status < 500 || (error.status && !isRepeatable)) throw error;
      hasFailed = true;
    });
    const answer = await Promise.race([passing, untilSilent(gateway, signal)]);
    if (answer || signal.aborted) return answer;
    // A gateway that seems silent may only be far away, so keep waiting for it while the others are unreachable.
    const askOthers = () =>
      ask(others).catch((error) =>
        error.status || hasFailed || signal.aborted ? Promise.reject(error) : sleep(RETRY_MS).then(askOthers),
      );
    const next = askOthers();
    return Promise.race([next, passing.then((late) => late ?? next)]);
  };
  try {
    return await ask(gateways);
  } finally {
    over.abort();
  }
}

export const getJson = async (path) => (await request(path)).json();

/** Resolves to the status of the page's own gateway, which names the others. */
export async function discoverGateways() {
  const status = await getJson(BRIEF_STATUS);
  gateways = ["", ...status.other_gateways.map((url) => `${url}/`)];
  return status;
}

export async function getCells(window) {
  const query = new URLSearchParams({ ...window, reduce: "max", format: "npy", min_tick: minTick });
  const response = await request(`v1/cells?${query}`);
  const [tick, epoch] = ["Tick", "Epoch"].map((name) => Number(response.headers.get(`Tickgrid-${name}`)));
  minTick = Math.max(minTick, tick);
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
export async function retry(attempt, onFailure = () => {}) {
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
    await retry(attempt, onFailure);
    await sleep(restMs);
  }
}

/** EventSource cannot send a token, so this reads the stream itself, until it ends, breaks or falls silent. */
async function readTicks(gateway, from, onRecord) {
  const silence = new AbortController();
  const unlessSilent = (promise) => {
    const timer = setTimeout(() => silence.abort(), STREAM_SILENCE_MS);
    return promise.finally(() => clearTimeout(timer));
  };
  const response = await unlessSilent(requestFrom(gateway, `v1/ticks?from=${from}`, { signal: silence.signal }));
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let unfinished = "";
  for (let chunk; !(chunk = await unlessSilent(reader.read())).done; ) {
    const lines = (unfinished + chunk.value).split("\n");
    unfinished = lines.pop();
    for (const line of lines.filter((one) => one.startsWith("data:"))) onRecord(JSON.parse(line.slice("data:".length)));
  }
}

/**
 * Passes on each tick once and in order, from whichever of two gateways sends it first. A stream never begins later than
 * the next tick that is wanted, and has no gaps, so any other record can be dropped.
 */
export function followTicks(from, onRecord) {
  const unfollowed = [...gateways];
  const take = (record) => {
    if (record.tick !== from) return;
    from++;
    onRecord(record);
  };
  const followNext = () => {
    const gateway = unfollowed.shift();
    return readTicks(gateway, from, take).finally(() => unfollowed.push(gateway));
  };
  for (let stream = 0; stream < Math.min(STREAMS_FOLLOWED, gateways.length); stream++) repeat(RETRY_MS, followNext);
}
