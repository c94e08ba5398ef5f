// The wind in force: the forecast's, until a live input replaces it.
import { byId, whole } from "./dom.js";

const inWords = ({ speed_m_s, from_deg }) => (speed_m_s ? `${speed_m_s} m/s from ${from_deg}°` : "calm");

/** Returns the function to call with the input log, and a tick that had been published before that was asked for. */
export function showWind(model) {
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
  return (log, tick) => {
    const turns = log.filter(({ input }) => input.kind === "wind");
    const live = turns.findLast((turn) => turn.tick <= tick)?.input;
    const wind = live ?? model.winds.findLast(({ from_s }) => from_s <= tick * model.tick_s);
    if (!wind) return;
    byId("wind-now").textContent = `In tick ${whole(tick)}: ${inWords(wind)}, ${live ? "set by hand" : "as forecast"}.`;
    // A field follows its default until it is edited.
    for (const name of ["from_deg", "speed_m_s"]) form[name].defaultValue = (turns.at(-1)?.input ?? wind)[name];
    turnVane();
  };
}
