// The figures at the top of the page. They are all of one tick, which is the latest unless the slider says otherwise.
import { areaInWords, brief, byId, clock, element, showFigures, whole } from "./dom.js";
import { correctionOf, hectaresOf, isFire } from "./fire.js";
import { getRecord, repeat } from "./gateway.js";
import { fetchPast } from "./perimeter.js";
import { fullDate, secondsAfter } from "./times.js";
import { compassPoint, PATIENCE_MS, queuedWind, weatherShown } from "./wind.js";

const REST_MS = 150;
/** If the stream of ticks is further behind the status than this, the latest record is asked for. */
const USUAL_LAG_TICKS = 20;
const MPH_PER_M_S = 3600 / 1609.344;
const ACRES_PER_HECTARE = 2.47105;

const aside = (text) => element("small", {}, ` ${text}`);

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
  return [label, `${areaInWords(hectares)} ha`, aside(`${areaInWords(hectares * ACRES_PER_HECTARE)} acres`)];
}

/** The map and its downloads show an earlier tick as a later observation has corrected it, so its area must be that too. */
const correctionFor = (run, tick) => (run.chosen === null ? undefined : correctionOf(run.log?.entries ?? [], tick, run.tick));

/** The tick from which on the cells give an earlier tick's area, if its record does not. A branch has no records from before it. */
const countedFrom = (run, { tick, totals }) => correctionFor(run, tick) ?? (totals ? undefined : Math.max(tick, 1));

function figuresOf(model, run, record) {
  const { tick, totals, cells, counted } = record;
  const seconds = secondsAfter(model, tick);
  const times = {
    ...(model.start && { date: ["date and time", fullDate(model, seconds)] }),
    ...(model.tick_s ? { elapsed: ["since the start", clock(seconds)] } : { step: ["tick", whole(tick)] }),
  };
  if (!isFire(model)) return { ...times, active: ["active cells", cells === undefined ? "not known" : brief(cells)] };
  const from = countedFrom(run, record);
  const burntCells = from ? counted?.[from] : totals.burnt_cells;
  const burnt = describeBurnt(model, correctionFor(run, tick) ? "burnt, as corrected" : "burnt", burntCells);
  const [label, ...wind] = describeWind(weatherShown(run));
  const willChange = run.chosen === null && queuedWind(run.log, tick);
  return { ...times, burnt, wind: [willChange ? "wind, with a change queued" : label, ...wind] };
}

/** Returns the function to call with each tick's record. */
export function showHeadline(model, run) {
  let [record, askedAt] = [null, Infinity];
  const isWanted = ({ tick }) =>
    run.chosen === null ? Math.abs(tick - run.tick) <= (run.isAtRest ? 0 : USUAL_LAG_TICKS) : tick === run.chosen;
  let past = null;
  const countFrom = () => record && isFire(model) && countedFrom(run, record);
  const draw = () => {
    if (!record) return;
    const from = countFrom();
    if (from && past?.tick >= from && record.counted?.[from] === undefined) record.counted = { [from]: past.cellsBy(record.tick) };
    const isOverdue = !isWanted(record) && performance.now() - askedAt > PATIENCE_MS;
    showFigures(byId("headline"), figuresOf(model, run, isOverdue ? { tick: run.chosen ?? run.tick } : record));
    byId("headline").classList.toggle("earlier", run.chosen !== null);
  };
  repeat(REST_MS, async () => {
    const from = countFrom();
    if (from && !(past?.tick >= from)) past = await fetchPast(model);
  });
  setInterval(draw, REST_MS);
  repeat(REST_MS, async () => {
    if (document.hidden || !run.hasTick || (record && isWanted(record))) return;
    const tick = run.chosen ?? run.tick;
    askedAt = Math.min(askedAt, performance.now());
    const first = tick <= run.origin?.tick ? null : await getRecord(tick);
    [record, askedAt] = [first?.tick === tick ? first : { tick }, Infinity];
    draw();
  });
  return (latest) => {
    if (run.chosen === null && isWanted(latest)) record = latest;
  };
}
