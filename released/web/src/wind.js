// The wind in force: the forecast's, until a live input replaces it.
import { byId, whole } from "./dom.js";

/** A colleague's input shows in the log only when that is read again. A log that is older says nothing of later ticks. */
const FRESH_LOG_MS = 10_000;
const POINTS = "N NNE NE ENE E ESE SE SSE S SSW SW WSW W WNW NW NNW".split(" ");

export const compassPoint = (degrees) => POINTS[Math.round(degrees / 22.5) % POINTS.length];
export const windInWords = ({ speed_m_s, from_deg }) => (speed_m_s ? `${speed_m_s} m/s from ${from_deg}°` : "calm");

/** Null if it is not known. */
export function windIn(model, log, tick) {
  if (!log || (tick > log.tick && performance.now() - log.readAt > FRESH_LOG_MS)) return null;
  const latest = (...kinds) => log.entries.findLast((one) => kinds.includes(one.input.kind) && one.tick <= tick)?.input;
  const live = latest("wind", "lift_wind");
  if (live?.kind === "wind") return { ...live, source: "set by hand" };
  // `winds` are the scenario's. Only the model can read a forecast that has come since.
  if (latest("forecast")) return null;
  const forecast = model.winds.findLast(({ from_s }) => from_s <= tick * model.tick_s);
  return forecast ? { ...forecast, source: "as forecast" } : null;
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
  return () => {
    const { tick, entries } = run.log;
    const wind = windIn(model, run.log, tick);
    byId("wind-now").textContent = wind
      ? `In tick ${whole(tick)}: ${windInWords(wind)}, ${wind.source}.`
      : "The wind is not known.";
    const queued = queuedWind(run.log, tick);
    if (queued) {
      const words = queued.input.kind === "wind" ? windInWords(queued.input) : "the forecast’s";
      byId("wind-now").append(` Queued for tick ${whole(queued.tick)}: ${words}.`);
    }
    // A field follows its default until it is edited. A change under the cursor would mix with what is typed next.
    const coming = windIn(model, run.log, Math.max(tick, entries.at(-1)?.tick ?? 0));
    for (const field of [form.from_deg, form.speed_m_s])
      if (field !== document.activeElement) field.defaultValue = coming?.[field.name] ?? "";
    turnVane();
  };
}
