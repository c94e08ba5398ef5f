// The gateway's HTTP interface, as docs/reference/http.md describes it.
import { parseNpy } from "./npy.js";
import { currentToken, noteRefusal } from "./token.js";

const RETRY_MS = 1000;
/** A gateway holds a request for at most two minutes. */
const LONGEST_ANSWER_MS = 130_000;
const STREAM_CHECK_MS = 500;
const STREAM_REST_MS = 10_000;
const BRIEF_STATUS = "v1/status?workers=false";
/** Both the time between probes of a gateway and the time that each may take. */
const PROBE_INTERVAL_MS = 200;
/** A gateway sends something on a quiet stream every 2 s, unless it is waiting for a store. */
const STREAM_SILENCE_MS = 15_000;
const STREAMS_FOLLOWED = 2;
/** These refuse an input itself, and for good with that key. The others, such as 401, refuse only one attempt. */
export const VERDICTS = [400, 409, 413];

/** The gateways' base URLs. The one that answered last is first. */
let gateways = [""];
/** Those that heard no leader when another did. They are asked last, however readily they answer. */
const cutOff = new Set();
/** The highest tick that a window has shown. No gateway may answer with an earlier one. */
let minTick = 0;

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

const prefer = (gateway) => (gateways = [gateway, ...gateways.filter((other) => other !== gateway)]);
const bestFirst = () => [...gateways].sort((a, b) => cutOff.has(a) - cutOff.has(b));

export class Problem extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

/** The first run that answered. Orders and streams name it, so that a run which has taken its address refuses them. */
let run = null;

/** Whether the status is of a run that has taken that one's place by an amendment. If so, requests are meant for it. */
export function adoptSuccessor(status) {
  const hasSucceeded = (status.supersedes ?? []).some((earlier) => earlier.run === run);
  if (hasSucceeded) run = status.run;
  isAmended ||= hasSucceeded;
  return isAmended && status.run === run;
}
let isAmended = false;

async function requestFrom(gateway, path, { headers, keepsToRun, ...options } = {}) {
  const token = currentToken();
  const credentials = token ? { Authorization: `Bearer ${token}` } : {};
  const meantFor = run && (keepsToRun || options.method === "POST") ? { "Tickgrid-Run": run } : {};
  const response = await fetch(gateway + path, { ...options, headers: { ...meantFor, ...headers, ...credentials } });
  run ??= response.headers.get("Tickgrid-Run");
  if (response.ok) return response;
  const refusedToken = response.status === 401 || (response.status === 403 && token);
  if (refusedToken && token === currentToken()) noteRefusal(options.method === "POST");
  // A proxy's own page says nothing of the run, so it counts as no answer.
  const { detail } = await response.json().catch(() => Promise.reject(new Error(`a proxy answers ${response.status}`)));
  throw new Problem(response.status, detail);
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
 * gets the request as well, and the first whole answer counts. A `path` that is a function is called for each gateway.
 */
export async function request(path, { timeoutMs = LONGEST_ANSWER_MS, ...options } = {}) {
  const over = new AbortController();
  const { signal } = over;
  const timer = setTimeout(() => over.abort(new Error("no gateway has answered in time")), timeoutMs);
  const ask = async ([gateway, ...others]) => {
    const target = typeof path === "function" ? path() : path;
    const own = requestFrom(gateway, target, { ...options, signal }).then(async (response) => {
      const whole = new Response(await response.blob(), response);
      prefer(gateway);
      return Object.assign(whole, { gateway });
    });
    if (!others.length) return own;
    // After a 503 a command may have been carried out, so only one with a key or a fence is safe to send twice.
    const isRepeatable = options.isRepeatable || options.method !== "POST" || options.headers?.["Idempotency-Key"];
    const isFinal = (error) => error.status < 500 || (error.status && !isRepeatable);
    let hasFailed = false;
    const passing = own.catch((error) => {
      if (isFinal(error)) throw error;
      hasFailed = true;
    });
    const answer = await Promise.race([passing, untilSilent(gateway, signal)]);
    if (answer) return answer;
    signal.throwIfAborted();
    // A gateway that seems silent may only be slow, so keep waiting for it while the others cannot serve.
    const askOthers = () =>
      ask(others).catch((error) =>
        isFinal(error) || hasFailed || signal.aborted ? Promise.reject(error) : sleep(RETRY_MS).then(askOthers),
      );
    const next = askOthers().catch((error) => {
      const mayHaveActed = options.method === "POST" && !VERDICTS.includes(error.status);
      throw mayHaveActed ? new Problem(503, error.message) : error;
    });
    return Promise.race([next, passing.then((late) => late ?? next)]);
  };
  try {
    return await ask(bestFirst());
  } finally {
    clearTimeout(timer);
    over.abort();
  }
}

export const getJson = async (path, options) => (await request(path, options)).json();

/** The status of a gateway that hears a leader or, if none does, of the first that answered. */
export async function getStatus(path = BRIEF_STATUS, options = {}) {
  let first = null;
  for (let response = await request(path, options); response; ) {
    const [{ gateway }, status] = [response, await response.json()];
    if (status.leader !== null) {
      cutOff.delete(gateway);
      return status;
    }
    if (!first) cutOff.clear();
    first ??= { gateway, status };
    if (cutOff.has(gateway) || cutOff.add(gateway).size === gateways.length) break;
    response = await request(path, options).catch(() => null);
  }
  cutOff.clear();
  prefer(first.gateway);
  return first.status;
}

/** Resolves to the status of the page's own gateway, which names the others. */
export async function discoverGateways() {
  const status = await getJson(BRIEF_STATUS);
  gateways = ["", ...status.other_gateways.map((url) => `${url}/`)];
  return status;
}

/** For a run that has gone back, as when it is restored from a backup. */
export const forgetTicksAfter = (tick) => (minTick = Math.min(minTick, tick));

export async function getCells(window) {
  // Another window may show a later tick before this one goes to the next gateway.
  const query = () => new URLSearchParams({ reduce: "max", ...window, format: "npy", min_tick: minTick });
  const response = await request(() => `v1/cells?${query()}`);
  const [tick, epoch] = ["Tick", "Epoch"].map((name) => Number(response.headers.get(`Tickgrid-${name}`)));
  minTick = Math.max(minTick, tick);
  return { window, tick, epoch, ...parseNpy(await response.arrayBuffer()) };
}

export const parseLines = (text) => text.split("\n").filter(Boolean).map((line) => JSON.parse(line));
export const getInputLog = async () => parseLines(await (await request("v1/inputs")).text());

/** A forecast is on one gateway only, so all requests about forecasts go to the same one until that fails. */
let desk = "";
/** A gateway that hears no leader still has its old forecasts, but can make no new one. */
export const leaveDeskIfCutOff = () => cutOff.has(desk) && ([desk] = bestFirst());
export async function requestDesk(path, { timeoutMs = LONGEST_ANSWER_MS, ...options } = {}) {
  try {
    return await requestFrom(desk, path, { ...options, signal: AbortSignal.timeout(timeoutMs) });
  } catch (error) {
    if (!error.status) [desk] = bestFirst();
    throw error;
  }
}

export const withNewKey = () => ({ "Idempotency-Key": crypto.getRandomValues(new Uint32Array(4)).join("-") });
export const post = async (path, options) => (await request(path, { method: "POST", ...options })).json();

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
async function readTicks(gateway, from, stream, onRecord) {
  const unlessSilent = (promise) => {
    const timer = setTimeout(() => stream.abort(), STREAM_SILENCE_MS);
    return promise.finally(() => clearTimeout(timer));
  };
  const options = { signal: stream.signal, keepsToRun: true };
  const response = await unlessSilent(requestFrom(gateway, `v1/ticks?from=${from}`, options));
  if (response.status === 204) return;
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let unfinished = "";
  for (let chunk; !(chunk = await unlessSilent(reader.read())).done; ) {
    const lines = (unfinished + chunk.value).split("\n");
    unfinished = lines.pop();
    for (const line of lines.filter((one) => one.startsWith("data:"))) onRecord(JSON.parse(line.slice("data:".length)));
  }
}

/** The record of a published tick, or the first one after it that the run has. */
export function getRecord(tick) {
  const stream = new AbortController();
  const first = new Promise((resolve, reject) => readTicks(bestFirst()[0], tick, stream, resolve).then(reject, reject));
  return first.finally(() => stream.abort());
}

/**
 * Passes on each tick once and in order, from whichever of two gateways sends it first.
 *
 * A browser has six connections to a gateway for all of its tabs, and a stream keeps one. So the streams give way
 * while the tab is hidden, and whenever `isStarved` says that other requests are waiting.
 */
export function followTicks(firstWanted, isStarved, onRecord) {
  const unfollowed = [...gateways];
  let next = 0;
  const take = (record) => {
    if (record.tick < next) return;
    next = record.tick + 1;
    onRecord(record);
  };
  const followNext = async () => {
    if (document.hidden) return;
    const gateway = unfollowed.shift();
    const stream = new AbortController();
    const watch = setInterval(() => (document.hidden || isStarved()) && stream.abort(), STREAM_CHECK_MS);
    try {
      await readTicks(gateway, Math.max(next, firstWanted()), stream, take);
    } finally {
      clearInterval(watch);
      unfollowed.push(gateway);
      if (stream.signal.aborted && !document.hidden) await sleep(STREAM_REST_MS);
    }
  };
  for (let stream = 0; stream < Math.min(STREAMS_FOLLOWED, gateways.length); stream++) repeat(RETRY_MS, followNext);
}
