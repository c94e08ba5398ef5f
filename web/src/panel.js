// The run's state, its workers and moves, and the operator's buttons.
import { brief, byId, clock, element, mebibytes, toast, whole } from "./dom.js";
import { askForToken, forgetTicksAfter, getJson, post, repeat } from "./gateway.js";
import { colourOf } from "./owners.js";

const POLL_MS = 400;
const OLD_STATUS_MS = 5000;
const OLD_PICTURE_MS = 10_000;
/** A query is bound to the next tick, so the picture of a slow run is always a little behind. */
const USUAL_LAG_TICKS = 2;
const POLLS_AVERAGED = 10;
const MOVES_LISTED = 12;
/** How many characters fit side by side under the bars of the workers' loads. */
const LABEL_CHARACTERS = 48;

const meanOf = (numbers) => numbers.reduce((sum, number) => sum + number, 0) / numbers.length;

export function showState(state, reason) {
  Object.assign(byId("state"), { textContent: state, className: state });
  Object.assign(byId("banner"), { textContent: `${state}: ${reason}`, className: state, hidden: !reason });
}

const markOld = (isOld) => byId("figures").classList.toggle("old", isOld);

/** In UTC, or by the scenario's own clock if its times have no zone. */
function dateAfter(start, seconds) {
  const moment = new Date(Date.parse(`${start.replace("Z", "")}Z`) + seconds * 1000);
  return moment.toISOString().slice(0, 16).replace("T", " ") + (start.endsWith("Z") ? " UTC" : "");
}

/** `status.tick` may be newer than the rest, since it comes from the tick streams too. */
function showFigures(model, status) {
  const ifKnown = (value) => (status.tick === null ? "–" : value);
  const tick = (number) => (number === null ? "–" : whole(number));
  const simulated_s = ((status.tick ?? -1) + 1) * model.tick_s;
  const figures = {
    tick: `${tick(status.tick)} of ${tick(status.last_tick)}`,
    ...(model.tick_s && { simulated: ifKnown(clock(simulated_s)) }),
    ...(model.start && { date: ifKnown(dateAfter(model.start, simulated_s)) }),
    cells: ifKnown(brief(status.cells)),
    workers: status.workers.length,
    ...(status.replicas > 1 && { unprotected: status.unprotected_shards }),
    epoch: whole(status.epoch),
    saved: tick(status.saved_tick),
  };
  const figure = ([name, value]) =>
    element("div", { id: `figure-${name}` }, element("dt", {}, name), element("dd", {}, value));
  byId("figures").replaceChildren(...Object.entries(figures).map(figure));
  byId("figure-unprotected")?.classList.toggle("warning", status.unprotected_shards > 0);
}

/** The shards that have fewer replicas than they should. */
function unprotectedIn({ workers, replicas }) {
  const counts = new Map();
  for (const { shard } of workers) if (shard !== null) counts.set(shard, (counts.get(shard) ?? 0) + 1);
  return new Set([...counts.keys()].filter((shard) => counts.get(shard) < replicas));
}

/** The workers of the last status, each with its busy time averaged over all the statuses. A single tick's times would flicker. */
function averaged(statuses) {
  const times = new Map();
  for (const { id, busy_ms } of statuses.flatMap(({ workers }) => workers))
    times.set(id, [...(times.get(id) ?? []), busy_ms]);
  return statuses.at(-1).workers.map((worker) => ({ ...worker, busy_ms: meanOf(times.get(worker.id)) }));
}

const SYMPTOMS = {
  link: "slow link",
  disk: "slow disk",
  processor: "stolen processor time",
  stores_unreachable: "cannot reach the stores",
  workers_unreachable: "is cut off from other workers",
  silences: "keeps falling silent",
  leader_unheard: "does not hear the leader",
  reports_lost: "cannot get its reports to the leader",
  etcd: "slow member of etcd",
  lag: "cannot keep up with its partners",
};

const describeSlow = ({ machine, cause, share }) =>
  `${machine}: ${SYMPTOMS[cause]}, ${share === 0 ? "evicted" : `${Math.round(100 * share)}% of its share`}. `;

function showLoad(workers, { slow_machines: slowMachines, replicas }, unprotected) {
  const times = workers.filter(({ spare }) => !spare).map(({ busy_ms }) => busy_ms);
  const busiest = Math.max(0, ...times);
  const balance = busiest / meanOf(times) || 1;
  const load = byId("load");
  while (load.children.length > workers.length) load.lastChild.remove();
  while (load.children.length < workers.length) load.append(element("div", {}, element("i"), element("span")));
  const labelWidth = 1 + Math.max(...workers.map(({ id }) => String(id).length));
  const idsFit = workers.length * labelWidth <= LABEL_CHARACTERS;
  workers.forEach(({ id, machine, busy_ms, cells, memory_bytes, leaving, spare, shard }, index) => {
    const slow = slowMachines.find((one) => one.machine === machine && (one.worker ?? id) === id);
    const column = load.children[index];
    const role = replicas > 1 && !spare ? `, ${unprotected.has(shard) ? "the only" : "a"} replica of shard ${shard}` : "";
    column.title = `Worker ${id}${role}: ${busy_ms.toFixed(1)} ms, ${brief(cells)} cells, ${mebibytes(memory_bytes)}. ${slow ? describeSlow(slow) : ""}Click to drain.`;
    column.onclick = () =>
      confirm(`Drain worker ${id}?`) && operate(`workers/${id}/drain`, () => `Worker ${id} is leaving`);
    column.className = slow ? "slow" : leaving || spare ? "idle" : "";
    column.classList.toggle("unprotected", unprotected.has(shard));
    const height = `${(80 * busy_ms) / (busiest || 1)}%`;
    Object.assign(column.firstChild.style, { height, background: colourOf(shard ?? id) });
    column.lastChild.textContent = idsFit ? id : "";
  });
  byId("balance").textContent = `busiest ${busiest.toFixed(1)} ms, ${balance.toFixed(2)} × the mean`;
}

function showMoves(moves) {
  const shard = (id) => element("b", { style: { color: colourOf(id) } }, id);
  const rowOf = (move) => {
    const cells = [
      [whole(move.first_tick)],
      [shard(move.source), " → ", shard(move.target)],
      [move.reason],
      [mebibytes(move.bytes || move.expected_bytes)],
      [move.state === "done" ? `${move.transfer_ms.toFixed(0)} ms` : move.state],
    ];
    return element("tr", { className: move.state }, ...cells.map((cell) => element("td", {}, ...cell)));
  };
  const head = element("tr", {}, ...["tick", "shards", "why", "size", "took"].map((name) => element("th", {}, name)));
  byId("moves").replaceChildren(
    head,
    ...moves
      .filter(({ state }) => state !== "sealed")
      .slice(0, MOVES_LISTED)
      .map(rowOf),
  );
}

function operate(command, describe) {
  post(`v1/${command}`).then(
    ({ tick }) => toast(describe(whole(tick))),
    (error) => toast(error.message),
  );
}

/** A finished run takes these orders too, but they would only act on a later, longer launch. */
async function setIntent(command, describe) {
  const hasFinished = async () => (await getJson("v1/status?workers=false")).state === "finished";
  try {
    const answer = (await hasFinished()) ? null : await post(`v1/${command}`);
    toast(answer ? describe(answer.tick) : "The run has finished");
  } catch (error) {
    toast(error.message);
  }
}

const describePause = (tick) => (tick === null ? "Paused before the first tick" : `Pausing on tick ${whole(tick)}`);

const isPictureOld = ({ tick, pictured }) =>
  pictured && Math.abs(tick - pictured.tick) > USUAL_LAG_TICKS && performance.now() - pictured.at > OLD_PICTURE_MS;

/** Also keeps `run` up to date. Returns the function to call with each tick that is published. */
export function showPanel(model, run) {
  let isPaused = false;
  const statuses = [];
  byId("model").textContent = model.model;
  byId("pause").onclick = () => (isPaused ? setIntent("resume", () => "Resumed") : setIntent("pause", describePause));
  byId("save").onclick = () => operate("save", (tick) => `Tick ${tick} is saved`);
  byId("repartition").onclick = () => operate("repartition", () => "Repartitioning");
  byId("sign-in").onclick = askForToken;
  // Gateways may be a tick apart, so the tick that is shown goes back only if the run has.
  let latest = null;
  const showTick = (tick) => {
    if (tick !== null) run.tick = latest = Math.max(run.tick, tick);
    if (statuses.length) showFigures(model, { ...statuses.at(-1), tick: latest });
  };
  const poll = async () => {
    const [options, tickWhenAsked] = [{ timeoutMs: 2 * OLD_STATUS_MS }, run.tick];
    run.askedAt = performance.now();
    const answers = Promise.all([getJson("v1/status", options), getJson("v1/moves", options)]);
    const [status, { moves }] = await answers.finally(() => (run.askedAt = Infinity));
    run.id ??= status.run;
    if ((status.run ?? run.id) !== run.id) return location.reload();
    run.heardAt = performance.now();
    // A gateway that has just started knows less than the page.
    const knowsLess = status.run === null || (status.tick === null && statuses.some(({ tick }) => tick !== null));
    markOld(knowsLess || status.leader === null);
    if (knowsLess) return showState(status.run === null ? "connecting" : status.state, status.reason);
    if ((status.tick ?? Infinity) < tickWhenAsked - USUAL_LAG_TICKS) forgetTicksAfter((run.tick = status.tick));
    Object.assign(run, { moves, unprotected: unprotectedIn(status) });
    isPaused = status.intent !== "run";
    byId("pause").textContent = isPaused ? "Resume" : "Pause";
    if (["running", "finished"].includes(status.state) && isPictureOld(run)) {
      showState("stale", `the picture is still that of tick ${whole(run.pictured.tick)}`);
    } else {
      showState(status.state, status.reason);
    }
    if (statuses.push(status) > POLLS_AVERAGED) statuses.shift();
    showTick(status.tick);
    showLoad(averaged(statuses), status, run.unprotected);
    showMoves(moves);
  };
  let failure = {};
  repeat(
    POLL_MS,
    () => poll().then(() => (failure = {})),
    (error) => showUnreachable((failure = error)),
  );
  setInterval(() => performance.now() - run.heardAt > OLD_STATUS_MS && showUnreachable(failure), POLL_MS);
  return showTick;
}

export function showUnreachable(error) {
  markOld(true);
  showState("offline", error.status ? error.message : "no gateway answers");
}
