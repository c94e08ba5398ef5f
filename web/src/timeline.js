// The time slider. It sets `run.chosen`, which is the earlier tick that the page shows, or null for the latest.
import { recallNumbers, remember } from "./address.js";
import { byId, isPressed, press, whole } from "./dom.js";
import { correctionOf } from "./fire.js";
import { dayAndTime, fieldTime, fullDate, secondsAfter, secondsInField } from "./times.js";

const REFRESH_MS = 100;
const REPLAY_MS = 12_000;
const KEY_STEPS = 100;
const DIRECTIONS = { ArrowLeft: -1, ArrowDown: -1, ArrowRight: 1, ArrowUp: 1 };

function noteOn({ log, chosen, tick }) {
  const isCorrected = correctionOf(log?.entries ?? [], chosen, tick);
  return isCorrected ? "Drawn as a later observation has corrected it" : "From arrival times, without smoke";
}

export function showTimeline(model, run) {
  const [slider, replay, field] = ["time", "replay", "time-field"].map(byId);
  /** The tick that the address names, until the run has got that far. */
  let awaited = recallNumbers("tick", 1)?.[0] ?? null;
  const shown = () => Math.min(run.chosen ?? Infinity, run.tick);
  const draw = () => {
    const last = Math.max(run.lastTick ?? model.ticks - 1, run.tick);
    Object.assign(slider, { max: last, value: shown() });
    slider.ariaValueText = fullDate(model, secondsAfter(model, shown()));
    slider.style.setProperty("--shown", shown() / (last || 1));
    slider.style.setProperty("--computed", run.tick / (last || 1));
    byId("time-last").textContent = dayAndTime(model, secondsAfter(model, last));
    const isEarly = awaited !== null && (!run.hasTick || run.tick < awaited);
    const wait = isEarly ? `This is not the link’s time: the run has not reached tick ${whole(awaited)}` : "";
    byId("time-note").textContent = run.chosen === null ? wait : noteOn(run);
    if (field !== document.activeElement) field.value = fieldTime(model, secondsAfter(model, shown()));
    press(byId("latest"), run.chosen === null);
  };
  const choose = (tick) => {
    run.chosen = tick < run.tick ? Math.max(0, Math.round(tick)) : null;
    if (run.chosen === null) press(replay, false);
    remember("tick", run.chosen ?? awaited);
    run.dispatchEvent(new Event("time"));
    draw();
  };
  const followLink = () => {
    if (awaited === null || !run.hasTick || run.tick < awaited) return;
    // The latest tick of a run that goes on is an earlier one a moment later.
    if (run.tick === awaited && !run.hasFinished) return;
    const tick = awaited;
    awaited = null;
    choose(tick);
  };
  const chooseByHand = (tick) => {
    awaited = null;
    press(replay, false);
    choose(tick);
  };

  slider.oninput = () => chooseByHand(slider.valueAsNumber);
  slider.onkeydown = (event) => {
    if (!DIRECTIONS[event.key]) return;
    event.preventDefault();
    chooseByHand(shown() + DIRECTIONS[event.key] * Math.ceil(run.tick / KEY_STEPS));
  };
  if (model.start) field.type = "datetime-local";
  field.onchange = () => {
    const seconds = secondsInField(model, field.value);
    if (Number.isFinite(seconds)) chooseByHand(Math.ceil(seconds / model.tick_s) - 1);
  };
  byId("latest").onclick = () => chooseByHand(Infinity);
  run.addEventListener("tool", () => chooseByHand(Infinity));
  replay.onclick = () => {
    awaited = null;
    press(replay, !isPressed(replay));
    if (run.chosen === null) choose(0);
  };
  setInterval(() => {
    followLink();
    // A replay is at least twice as fast as the run, so that it catches up.
    const ticks = Math.max((run.tick * REFRESH_MS) / REPLAY_MS, (2 * REFRESH_MS) / (model.period_ms || Infinity));
    if (isPressed(replay)) choose(shown() + Math.ceil(ticks));
    else draw();
  }, REFRESH_MS);

  byId("time-first").textContent = dayAndTime(model, 0);
  byId("timeline").hidden = false;
  followLink();
  draw();
}
