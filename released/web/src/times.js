// Simulated time in words. A date is in the viewer's zone, or by the scenario's own clock if its times have no zone.
import { clock } from "./dom.js";

const TIME = { hour: "2-digit", minute: "2-digit" };
const DAY = { day: "numeric", month: "short" };

export const secondsAfter = (model, tick) => (tick + 1) * model.tick_s;

const momentAt = ({ start }, seconds) => new Date(Date.parse(`${start.replace("Z", "")}Z`) + seconds * 1000);
const hasZone = ({ start }) => start.endsWith("Z");

const formats = new Map();
function inWords(model, seconds, parts) {
  if (!model.start) return clock(seconds);
  const key = JSON.stringify(parts);
  if (!formats.has(key))
    formats.set(key, new Intl.DateTimeFormat("en-GB", { ...parts, ...(!hasZone(model) && { timeZone: "UTC" }) }));
  return formats.get(key).format(momentAt(model, seconds));
}

/** Each of these gives the time since the start if the run has no date. */
export const timeOfDay = (model, seconds) => inWords(model, seconds, TIME).replace(/(:\d\d):00$/, "$1");
export const dayAndTime = (model, seconds) => inWords(model, seconds, { ...DAY, ...TIME });
export function fullDate(model, seconds) {
  const zone = model.start && hasZone(model) ? { timeZoneName: "short" } : {};
  return inWords(model, seconds, { ...DAY, year: "numeric", ...TIME, ...zone });
}

/** As an export has it. */
export function isoDate(model, seconds) {
  const text = momentAt(model, seconds).toISOString();
  return text.replace(/(\.000)?Z$/, hasZone(model) ? "Z" : "");
}
