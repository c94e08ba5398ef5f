// The run's state, its workers and moves, and the operator's buttons.
import { brief, byId, clock, element, mebibytes, toast, whole } from "./dom.js";
import { askForToken, getJson, post, repeat } from "./gateway.js";
import { colourOf } from "./owners.js";

const POLL_MS = 400;
const OLD_STATUS_MS = 5000;
const OLD_PICTURE_MS = 10_000;
/** A query is bound to the next tick, so the picture of a slow run is always a little behind. */
const USUAL_LAG_TICKS = 2;
const POLLS_AVERAGED = 10;
const MOVES_LISTED = 12;
const MOST_NAMED_WORKERS = 16;

const meanOf = (numbers) => numbers.reduce((sum, number) => sum + number, 0) / numbers.length;

export function showState(state, reason) {
  Object.assign(byId("state"), { textContent: state, className: state });
  Object.assign(byId("banner"), { textContent: `${state}: ${reason}`, className: state, hidden: !reason });
}

/** In UTC, or by the scenario's own clock if its times have no zone. */
function dateAfter(start, seconds) {
  const moment = new Date(Date.parse(`${start.replace("Z", "")}Z`) + seconds * 1000);
  return moment.toISOString().slice(0, 16).replace("T", " ") + (start.endsWith("Z") ? " UTC" : "");
}

function showFigures(model, status) {
  const tick = (number) => (number === null ? "–" : whole(number));
  const simulated_s = ((status.tick ?? -1) + 1) * model.tick_s;
  const figures = {
    tick: `${tick(status.tick)} of ${tick(status.last_tick)}`,
    ...(model.tick_s && { simulated: clock(simulated_s) }),
    ...(model.start && { date: dateAfter(model.start, simulated_s) }),
    cells: brief(status.cells),
    workers: status.workers.length,
    epoch: whole(status.epoch),
    saved: tick(status.saved_tick),
  };
  const figure = ([name, value]) => element("div", {}, element("dt", {}, name), element("dd", {}, value));
  byId("figures").replaceChildren(...Object.entries(figures).map(figure));
}

/** The workers of the last status, each with its mean time in all of them. One tick's times would only flicker. */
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
};

const describeSlow = ({ machine, cause, share }) =>
  `${machine}: ${SYMPTOMS[cause]}, ${share === 0 ? "evicted" : `${Math.round(100 * share)}% of its share`}. `;

function showLoad(workers, slowMachines) {
  const times = workers.filter(({ spare }) => !spare).map(({ busy_ms }) => busy_ms);
  const busiest = Math.max(0, ...times);
  const balance = busiest / meanOf(times) || 1;
  const load = byId("load");
  while (load.children.length > workers.length) load.lastChild.remove();
  while (load.children.length < workers.length) load.append(element("div", {}, element("i"), element("span")));
  workers.forEach(({ id, machine, busy_ms, cells, memory_bytes, leaving, spare }, index) => {
    const slow = slowMachines.find((one) => one.machine === machine && (one.worker ?? id) === id);
    const column = load.children[index];
    column.title = `Worker ${id}: ${busy_ms.toFixed(1)} ms, ${brief(cells)} cells, ${mebibytes(memory_bytes)}. ${slow ? describeSlow(slow) : ""}Click to drain.`;
    column.onclick = () =>
      confirm(`Drain worker ${id}?`) && operate(`workers/${id}/drain`, () => `Worker ${id} is leaving`);
    column.className = slow ? "slow" : leaving || spare ? "idle" : "";
    Object.assign(column.firstChild.style, { height: `${(80 * busy_ms) / (busiest || 1)}%`, background: colourOf(id) });
    column.lastChild.textContent = workers.length <= MOST_NAMED_WORKERS ? id : "";
  });
  byId("balance").textContent = `busiest ${busiest.toFixed(1)} ms, ${balance.toFixed(2)} × the mean`;
}

function showMoves(moves) {
  const worker = (id) => element("b", { style: { color: colourOf(id) } }, id);
  const rowOf = (move) => {
    const cells = [
      [whole(move.first_tick)],
      [worker(move.source), " → ", worker(move.target)],
      [move.reason],
      [mebibytes(move.bytes || move.expected_bytes)],
      [move.state === "done" ? `${move.transfer_ms.toFixed(0)} ms` : move.state],
    ];
    return element("tr", { className: move.state }, ...cells.map((cell) => element("td", {}, ...cell)));
  };
  const head = element("tr", {}, ...["tick", "workers", "why", "size", "took"].map((name) => element("th", {}, name)));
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

const isPictureOld = ({ tick, pictured }) =>
  pictured && Math.abs(tick - pictured.tick) > USUAL_LAG_TICKS && performance.now() - pictured.at > OLD_PICTURE_MS;

/** Keeps `run` current too. */
export function showPanel(model, run) {
  let isPaused = false;
  const statuses = [];
  byId("model").textContent = model.model;
  byId("pause").onclick = () =>
    isPaused ? operate("resume", () => "Resumed") : operate("pause", (tick) => `Pausing on tick ${tick}`);
  byId("save").onclick = () => operate("save", (tick) => `Tick ${tick} is saved`);
  byId("repartition").onclick = () => operate("repartition", () => "Repartitioning");
  byId("sign-in").onclick = askForToken;
  const poll = async () => {
    const signal = AbortSignal.timeout(2 * OLD_STATUS_MS);
    const [status, { moves }] = await Promise.all([getJson("v1/status", { signal }), getJson("v1/moves", { signal })]);
    run.id ??= status.run;
    if ((status.run ?? run.id) !== run.id) return location.reload();
    Object.assign(run, { tick: status.tick ?? 0, moves, heardAt: performance.now() });
    isPaused = status.intent !== "run";
    byId("pause").textContent = isPaused ? "Resume" : "Pause";
    if (["running", "finished"].includes(status.state) && isPictureOld(run)) {
      showState("stale", `the picture is still that of tick ${whole(run.pictured.tick)}`);
    } else {
      showState(status.state, status.reason);
    }
    showFigures(model, status);
    if (statuses.push(status) > POLLS_AVERAGED) statuses.shift();
    showLoad(averaged(statuses), status.slow_machines);
    showMoves(moves);
  };
  let failure = {};
  repeat(
    POLL_MS,
    () => poll().then(() => (failure = {})),
    (error) => showUnreachable((failure = error)),
  );
  setInterval(() => performance.now() - run.heardAt > OLD_STATUS_MS && showUnreachable(failure), POLL_MS);
}

export const showUnreachable = (error) =>
  showState("offline", error.status ? error.message : "the gateway does not answer");
