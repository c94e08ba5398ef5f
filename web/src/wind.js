// The weather as the model reports it: the wind in force, and whether the forecast has run out.
import { byId, clock, notice, whole } from "./dom.js";
import { getJson, repeat } from "./gateway.js";
import { fullDate } from "./times.js";

const REST_MS = 150;
const REFRESH_MS = 1000;
/** A report that is older says nothing of later ticks. */
const FRESH_MS = 10_000;
/** The figures of another time stay for no longer than this while the wanted ones are awaited. */
export const PATIENCE_MS = 1500;
const WEATHER_KINDS = ["wind", "lift_wind", "forecast"];
const POINTS = "N NNE NE ENE E ESE SE SSE S SSW SW WSW W WNW NW NNW".split(" ");

export const compassPoint = (degrees) => POINTS[Math.round(degrees / 22.5) % POINTS.length];
export const windInWords = ({ speed_m_s, from_deg }) => (speed_m_s ? `${speed_m_s} m/s from ${from_deg}°` : "calm");

export const hasWeather = (model) => model.inputs.includes("forecast");

function sourceOf({ live_share, ends_s }, seconds) {
  if (live_share > 0) return live_share === 1 ? "set by hand" : "fading into the forecast";
  return seconds >= (ends_s ?? Infinity) ? "as last forecast" : "as forecast";
}

/** Null if the model has no weather. */
export async function fetchWeather(model, tick) {
  const weather = hasWeather(model) ? (await getJson(`v1/weather?tick=${tick}`)).weather : null;
  return weather && { ...weather, tick, source: sourceOf(weather, tick * model.tick_s), readAt: performance.now() };
}

/** Whether an input has changed the weather between its report and the latest tick. */
const isOutdated = ({ weather, chosen, tick, log }) =>
  chosen === null && log?.entries.some((one) => one.tick > weather?.tick && one.tick <= tick && WEATHER_KINDS.includes(one.input.kind));

function currentWeather(run) {
  const { weather, chosen, tick } = run;
  if (weather?.tick === (chosen ?? tick)) return weather;
  return chosen === null && weather?.isLatest && performance.now() - weather.readAt < FRESH_MS && !isOutdated(run) ? weather : null;
}

/** Of the time that the page shows, or of the one that it has just left, as in a replay. Null if it is not known. */
export const weatherShown = (run) =>
  currentWeather(run) ?? (performance.now() - run.weather?.readAt < PATIENCE_MS && !isOutdated(run) ? run.weather : null);

function warningOf(model, weather) {
  if (!weather || weather.ran_out_s === null) return null;
  const when = model.start ? `at ${fullDate(model, weather.ran_out_s)}` : `${clock(weather.ran_out_s)} after the start`;
  const until = weather.tick * model.tick_s < (weather.ends_s ?? Infinity) && weather.ends_s !== weather.ran_out_s;
  return `The weather ran out ${when}. Its last line ${until ? "held until a new forecast came" : "has held since"}.`;
}

/** Keeps `run.weather` current, and warns once it has run out. */
export function watchWeather(model, run) {
  let shown = null;
  const warn = (text) => {
    if (text === (shown?.text ?? null)) return;
    shown?.element.remove();
    shown = text && { text, element: notice(text) };
  };
  repeat(REST_MS, async () => {
    const [isLatest, held] = [run.chosen === null, currentWeather(run)];
    if (document.hidden || !run.hasTick || (held && (!isLatest || performance.now() - held.readAt < REFRESH_MS))) return;
    const weather = await fetchWeather(model, run.chosen ?? run.tick);
    run.weather = weather && { ...weather, isLatest };
    warn(warningOf(model, weather));
  });
}

/** The log's last change of wind, if that comes after the tick. */
export const queuedWind = (log, tick) =>
  log?.entries.findLast((one) => one.tick > tick && ["wind", "lift_wind"].includes(one.input.kind));

/** Returns the function to call whenever the log has been read. */
export function showWindTool(model, run) {
  const form = byId("wind-options");
  const turnVane = () => {
    byId("vane").hidden = !form.checkValidity() || Number(form.speed_m_s.value) === 0;
    byId("vane").style.rotate = `${form.from_deg.value}deg`;
  };
  form.oninput = turnVane;
  byId("wind").addEventListener("click", () => {
    form.reset();
    turnVane();
  });
  let latest = null;
  return async () => {
    const log = (latest = run.log);
    const ticks = [log.tick, Math.max(log.tick, queuedWind(log, log.tick)?.tick ?? 0)];
    const answers = await Promise.all([...new Set(ticks)].map((one) => fetchWeather(model, one).catch(() => null)));
    if (log !== latest) return;
    const [{ tick }, wind, coming] = [log, answers[0], answers.at(-1)];
    byId("wind-now").textContent = wind
      ? `In tick ${whole(tick)}: ${windInWords(wind)}, ${wind.source}.`
      : "The wind is not known.";
    const queued = queuedWind(log, tick);
    if (queued) {
      const words = queued.input.kind === "wind" ? windInWords(queued.input) : "the forecast’s";
      byId("wind-now").append(` Queued for tick ${whole(queued.tick)}: ${words}.`);
    }
    // A field follows its default until it is edited. A change under the cursor would mix with what is typed next.
    for (const field of [form.from_deg, form.speed_m_s])
      if (field !== document.activeElement) field.defaultValue = coming?.[field.name] ?? "";
    turnVane();
  };
}
