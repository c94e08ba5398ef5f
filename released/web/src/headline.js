// The figures at the top of the page. They are all of one tick, which is the latest unless the slider says otherwise.
import { brief, byId, clock, element, showFigures, whole } from "./dom.js";
import { correctionOf, hectaresOf, isFire } from "./fire.js";
import { getRecord, repeat } from "./gateway.js";
import { fetchPast } from "./perimeter.js";
import { fullDate, secondsAfter } from "./times.js";
import { compassPoint, queuedWind, windIn } from "./wind.js";

const REST_MS = 150;
/** If the stream of ticks is further behind the status than this, the latest record is asked for. */
const USUAL_LAG_TICKS = 20;
const MPH_PER_M_S = 3600 / 1609.344;
const ACRES_PER_HECTARE = 2.47105;

const aside = (text) => element("small", {}, ` ${text}`);
const area = (number) => whole(number < 100 ? Number(number.toFixed(1)) : Math.round(number));

function describeWind(wind) {
  if (!wind) return ["wind", "not known"];
  const { speed_m_s, from_deg, source } = wind;
  if (!speed_m_s) return [`wind, ${source}`, "calm"];
  const vane = element("span", { className: "vane", ariaHidden: "true", style: { rotate: `${from_deg}deg` } }, "↓");
  const words = ` ${speed_m_s.toFixed(1)} m/s from ${compassPoint(from_deg)}`;
  return [`wind, ${source}`, vane, words, aside(`${Math.round(speed_m_s * MPH_PER_M_S)} mph`)];
}

function describeBurnt(model, label, cells) {
  if (cells === undefined) return [label, "not known"];
  const hectares = hectaresOf(model, cells);
  return [label, `${area(hectares)} ha`, aside(`${area(hectares * ACRES_PER_HECTARE)} acres`)];
}

/** The map and its downloads show an earlier tick as a later observation has corrected it, so its area must be that too. */
const correctionFor = (run, tick) => (run.chosen === null ? undefined : correctionOf(run.log?.entries ?? [], tick, run.tick));

function figuresOf(model, run, { tick, totals, cells, corrected }) {
  const seconds = secondsAfter(model, tick);
  const times = {
    ...(model.start && { date: ["date and time", fullDate(model, seconds)] }),
    ...(model.tick_s ? { elapsed: ["since the start", clock(seconds)] } : { step: ["tick", whole(tick)] }),
  };
  if (!isFire(model)) return { ...times, active: ["active cells", brief(cells)] };
  const correction = correctionFor(run, tick);
  const burnt = correction
    ? describeBurnt(model, "burnt, as corrected", corrected?.[correction])
    : describeBurnt(model, "burnt", totals?.burnt_cells);
  const [label, ...wind] = describeWind(windIn(model, run.log, tick));
  const willChange = run.chosen === null && queuedWind(run.log, tick);
  return { ...times, burnt, wind: [willChange ? "wind, with a change queued" : label, ...wind] };
}

/** Returns the function to call with each tick's record. */
export function showHeadline(model, run) {
  let record = null;
  const isWanted = ({ tick }) =>
    run.chosen === null ? Math.abs(tick - run.tick) <= (run.isAtRest ? 0 : USUAL_LAG_TICKS) : tick === run.chosen;
  const draw = () => {
    if (!record) return;
    showFigures(byId("headline"), figuresOf(model, run, record));
    byId("headline").classList.toggle("earlier", run.chosen !== null);
  };
  let past = null;
  repeat(REST_MS, async () => {
    const shown = record;
    const correction = shown && isFire(model) && correctionFor(run, shown.tick);
    if (!correction || shown.corrected?.[correction] !== undefined) return;
    if (!past || past.tick < correction) past = await fetchPast(model);
    if (past.tick >= correction) shown.corrected = { [correction]: past.cellsBy(shown.tick) };
  });
  repeat(REST_MS, async () => {
    draw();
    if (document.hidden || !run.hasTick || (record && isWanted(record))) return;
    const tick = run.chosen ?? run.tick;
    const first = await getRecord(tick);
    // A branch has no records from before its first tick.
    record = first.tick === tick ? first : { tick };
    draw();
  });
  return (latest) => {
    if (run.chosen === null && isWanted(latest)) record = latest;
  };
}
