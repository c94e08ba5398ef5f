// The run's state, its workers and moves, and the operator's buttons.
import { recall, reloadAfresh, remember } from "./address.js";
import { ask } from "./confirm.js";
import { brief, byId, element, isPressed, mebibytes, press, showFigures, toast, whole } from "./dom.js";
import { adoptSuccessor, forgetTicksAfter, getJson, getStatus, post, repeat, withNewKey } from "./gateway.js";
import { colourOf } from "./owners.js";
import { markOld, showState, showUnreachable } from "./state.js";
import { originInWords } from "./times.js";
import { watchTroubles } from "./troubles.js";
import { followAmendment } from "./undo.js";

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

/** `status.tick` may be newer than the rest, since it comes from the tick streams too. */
function showRun(status) {
  const tick = (number) => (number === null ? "–" : whole(number));
  const figures = {
    tick: `${tick(status.tick)} of ${tick(status.last_tick)}`,
    saved: tick(status.saved_tick),
    cells: status.tick === null ? "–" : brief(status.cells),
    workers: status.workers.length,
    epoch: whole(status.epoch),
    ...(status.lead_ms > 0 && { reserve: status.reserve_ms === null || status.state !== "running" ? "–" : `${whole(Math.round(status.reserve_ms))} ms` }),
    ...(status.replicas > 1 && { unprotected: status.unprotected_shards }),
  };
  showFigures(byId("figures"), Object.fromEntries(Object.entries(figures).map((figure) => [figure[0], figure])));
  for (const id of ["figure-unprotected", "cluster"]) byId(id)?.classList.toggle("warning", status.unprotected_shards > 0);
  byId("figure-reserve")?.classList.toggle("warning", status.state === "running" && status.reserve_ms < 0);
}

const UNDER_THE_MAP = "(max-width: 860px) and (orientation: portrait)";
const PANELS = { cluster: "aside", forecast: "#forecasts" };

function showPanelOf(name) {
  for (const [button, selector] of Object.entries(PANELS)) {
    press(byId(button), button === name);
    document.querySelector(selector).hidden = button !== name;
  }
  byId("cluster").dispatchEvent(new Event("toggle"));
}

/** It takes the other's place. Null closes both. */
export function openPanel(name) {
  showPanelOf(name);
  remember("cluster", Number(name === "cluster"));
  remember("panel", name === "forecast" ? name : null);
}

/** A panel is beside the map, or under it. Unless the address says, the cluster's starts as `isUsual` does. */
export function offerPanel(isUsual, hasForecasts = false) {
  for (const name of Object.keys(PANELS)) byId(name).onclick = () => openPanel(isPressed(byId(name)) ? null : name);
  const isOpen = recall("cluster") === null ? isUsual : recall("cluster") === "1";
  showPanelOf(hasForecasts && recall("panel") === "forecast" ? "forecast" : isOpen ? "cluster" : null);
}

/** The shards that have fewer replicas than they should. */
function unprotectedIn({ workers, replicas }) {
  const counts = new Map();
  for (const { shard } of workers) if (shard !== null) counts.set(shard, (counts.get(shard) ?? 0) + 1);
  return new Set([...counts.keys()].filter((shard) => counts.get(shard) < replicas));
}

function machinesIn({ workers }) {
  const names = new Map();
  for (const { shard, machine } of workers) if (shard !== null) names.set(shard, [...(names.get(shard) ?? []), machine]);
  return names;
}

/** Lists the workers with their machines, and describes the one that is chosen. */
function showWorker(workers, titles) {
  const [select, names] = [byId("worker"), workers.map(({ id, machine }) => `Worker ${id} on ${machine}`)];
  if (select.dataset.names !== String(names)) {
    const chosen = select.value;
    select.replaceChildren(...workers.map(({ id }, n) => new Option(names[n], id, false, String(id) === chosen)));
    select.dataset.names = names;
  }
  select.onchange = () => showWorker(workers, titles);
  byId("worker-facts").textContent = titles[select.selectedIndex] ?? "";
  byId("drain").onclick = () => select.value && drain(select.value, select.selectedOptions[0].text);
  [...byId("load").children].forEach((column, n) => column.classList.toggle("chosen", n === select.selectedIndex));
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
  const facts = workers.map(({ id, machine, busy_ms, cells, memory_bytes, leaving, spare, shard }, index) => {
    const slow = slowMachines.find((one) => one.machine === machine && (one.worker ?? id) === id);
    const column = load.children[index];
    const role = replicas > 1 && !spare ? `, ${unprotected.has(shard) ? "the only" : "a"} replica of shard ${shard}` : "";
    const fact = `${busy_ms.toFixed(1)} ms, ${brief(cells)} cells, ${mebibytes(memory_bytes)}${role}. ${slow ? describeSlow(slow) : ""}`;
    column.title = `Worker ${id} on ${machine}: ${fact}`;
    column.onclick = () => Object.assign(byId("worker"), { value: id }).onchange();
    column.className = slow ? "slow" : leaving || spare ? "idle" : "";
    column.classList.toggle("unprotected", unprotected.has(shard));
    const height = `${(80 * busy_ms) / (busiest || 1)}%`;
    Object.assign(column.firstChild.style, { height, background: colourOf(shard ?? id) });
    column.lastChild.textContent = idsFit ? id : "";
    return fact;
  });
  showWorker(workers, facts);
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

/** A finished run takes some of these orders too, but they would only act on a later, longer launch. */
async function operate(command, describe, headers = {}) {
  try {
    const { state, last_order: last } = await getStatus();
    // A save undoes no other order, and so takes no `after`.
    const target = last === null || command === "save" ? `v1/${command}` : `v1/${command}?after=${last}`;
    const answer = state === "finished" ? null : await post(target, { headers, isRepeatable: last !== null });
    toast(answer ? describe(answer.tick) : "The run has finished");
  } catch (error) {
    toast(error.message);
  }
}

async function drain(id, name) {
  if (await ask(`Drain ${name.replace("W", "w")}?`, "It hands its cells to the others, and leaves the run.", "Drain it"))
    operate(`workers/${id}/drain`, () => `Worker ${id} is leaving`);
}

const describePause = (tick) => (tick === null ? "Paused before the first tick" : `Pausing on tick ${whole(tick)}`);

const isPictureOld = ({ tick, pictured }) =>
  pictured && Math.abs(tick - pictured.tick) > USUAL_LAG_TICKS && performance.now() - pictured.at > OLD_PICTURE_MS;

/**
 * Returns a function that says whether the run has gone back, as when it is restored from a backup. A gateway that is
 * merely behind another soon catches up, or says that it hears no leader.
 */
function watchForGoingBack() {
  let missed = null;
  return ({ tick, leader }, tickWhenAsked, askedAt) => {
    if (leader === null || (tick ?? Infinity) >= (missed?.tick ?? tickWhenAsked) - USUAL_LAG_TICKS) missed = null;
    else missed ??= { tick: tickWhenAsked, since: performance.now() };
    const hasGoneBack = askedAt - missed?.since > OLD_STATUS_MS;
    if (hasGoneBack) missed = null;
    return hasGoneBack;
  };
}

/** Also keeps `run` up to date. Returns the function to call with each tick that is published. */
export function showPanel(model, run) {
  let isPaused = false;
  // A panel under the map leaves no room to see both a tool's form and the fire.
  run.addEventListener("tool", () => matchMedia(UNDER_THE_MAP).matches && openPanel(null));
  const statuses = [];
  byId("model").textContent = model.model;
  byId("pause").onclick = () => (isPaused ? operate("resume", () => "Resumed") : operate("pause", describePause));
  byId("save").onclick = () => operate("save", (tick) => `Tick ${tick} is saved`);
  byId("repartition").onclick = () => operate("repartition", () => "Repartitioning", withNewKey());
  // Gateways may be a tick apart, so the tick that is shown goes back only if the run has.
  let latest = null;
  const [hasGoneBack, troublesIn] = [watchForGoingBack(), watchTroubles()];
  const showTick = (tick) => {
    if (tick !== null) Object.assign(run, { tick: (latest = Math.max(run.tick, tick)), hasTick: true });
    if (statuses.length) showRun({ ...statuses.at(-1), tick: latest });
  };
  const poll = async () => {
    const [options, tickWhenAsked] = [{ timeoutMs: 2 * OLD_STATUS_MS }, run.tick];
    const askedAt = (run.askedAt = performance.now());
    const answers = Promise.all([getStatus("v1/status", options), getJson("v1/moves", options)]);
    const [status, { moves }] = await answers.finally(() => (run.askedAt = Infinity));
    run.id ??= status.run;
    if ((status.run ?? run.id) !== run.id) return adoptSuccessor(status) ? followAmendment(run, status) : reloadAfresh();
    run.heardAt = performance.now();
    // A gateway that has just started knows less than the page.
    const knowsLess = status.run === null || (status.tick === null && statuses.some(({ tick }) => tick !== null));
    markOld(knowsLess || status.leader === null);
    if (knowsLess) return showState(status.run === null ? "connecting" : status.state, status.reason);
    if (hasGoneBack(status, tickWhenAsked, askedAt)) forgetTicksAfter((run.tick = status.tick));
    Object.assign(run, { moves, machines: machinesIn(status), unprotected: unprotectedIn(status), lastTick: status.last_tick });
    Object.assign(run, { isAtRest: status.at_rest, hasFinished: status.state === "finished", origin: status.origin });
    byId("undo").hidden = !status.can_amend || model.inputs.length === 0;
    Object.assign(byId("origin"), { hidden: !run.origin, textContent: run.origin && originInWords(model, run) });
    isPaused = status.intent !== "run";
    byId("pause").textContent = isPaused ? "Resume" : "Pause";
    if (["running", "finished"].includes(status.state) && isPictureOld(run)) {
      showState("stale", `the picture is still that of tick ${whole(run.pictured.tick)}`);
    } else {
      const isByChoice = status.intent === "pause" && status.reason_kind === "requested";
      showState(isByChoice ? "paused" : status.state, status.reason, status.reason_kind, troublesIn(status));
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
