// The time slider. It sets `run.chosen`, which is the earlier tick that the page shows, or null for the latest.
import { recallNumbers, remember } from "./address.js";
import { byId, isPressed, press } from "./dom.js";
import { correctionOf } from "./fire.js";
import { dayAndTime, fullDate, secondsAfter } from "./times.js";

const REFRESH_MS = 100;
const REPLAY_MS = 12_000;
const KEY_STEPS = 100;
const DIRECTIONS = { ArrowLeft: -1, ArrowDown: -1, ArrowRight: 1, ArrowUp: 1 };

function noteOn({ log, chosen, tick }) {
  const isCorrected = correctionOf(log?.entries ?? [], chosen, tick);
  return isCorrected ? "Drawn as a later observation has corrected it" : "From arrival times, without smoke";
}

export function showTimeline(model, run) {
  const [slider, replay] = [byId("time"), byId("replay")];
  const shown = () => Math.min(run.chosen ?? Infinity, run.tick);
  const draw = () => {
    const last = Math.max(run.lastTick ?? model.ticks - 1, run.tick);
    Object.assign(slider, { max: last, value: shown() });
    slider.ariaValueText = fullDate(model, secondsAfter(model, shown()));
    slider.style.setProperty("--shown", shown() / (last || 1));
    slider.style.setProperty("--computed", run.tick / (last || 1));
    byId("time-last").textContent = dayAndTime(model, secondsAfter(model, last));
    byId("time-note").textContent = run.chosen === null ? "" : noteOn(run);
    press(byId("latest"), run.chosen === null);
  };
  const choose = (tick) => {
    run.chosen = tick < run.tick ? Math.max(0, Math.round(tick)) : null;
    if (run.chosen === null) press(replay, false);
    remember("tick", run.chosen);
    run.dispatchEvent(new Event("time"));
    draw();
  };
  const chooseByHand = (tick) => {
    press(replay, false);
    choose(tick);
  };

  slider.oninput = () => chooseByHand(slider.valueAsNumber);
  slider.onkeydown = (event) => {
    if (!DIRECTIONS[event.key]) return;
    event.preventDefault();
    chooseByHand(shown() + DIRECTIONS[event.key] * Math.ceil(run.tick / KEY_STEPS));
  };
  byId("latest").onclick = () => chooseByHand(Infinity);
  run.addEventListener("tool", () => chooseByHand(Infinity));
  replay.onclick = () => {
    press(replay, !isPressed(replay));
    if (run.chosen === null) choose(0);
  };
  setInterval(() => {
    // A replay is at least twice as fast as the run, so that it catches up.
    const ticks = Math.max((run.tick * REFRESH_MS) / REPLAY_MS, (2 * REFRESH_MS) / (model.period_ms || Infinity));
    if (isPressed(replay)) choose(shown() + Math.ceil(ticks));
    else draw();
  }, REFRESH_MS);

  byId("time-first").textContent = dayAndTime(model, 0);
  byId("timeline").hidden = false;
  choose(recallNumbers("tick", 1)?.[0] ?? Infinity);
}
