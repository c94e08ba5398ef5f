// Simulated time in words. A date is in the viewer's zone, or by the scenario's own clock if its times have no zone.
import { clock, whole } from "./dom.js";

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

/** As a field has it: a date to the minute, or else hours and minutes since the start. */
export function fieldTime(model, seconds) {
  if (!model.start) return clock(seconds).slice(0, -3);
  const moment = momentAt(model, seconds);
  return new Date(moment - (hasZone(model) ? 60_000 * moment.getTimezoneOffset() : 0)).toISOString().slice(0, 16);
}

/** Not finite if the text is no such time. */
export function secondsInField(model, text) {
  if (model.start) return (Date.parse(hasZone(model) ? text : `${text}Z`) - momentAt(model, 0)) / 1000;
  const [, hours, minutes = 0] = text.match(/^\s*(\d+)(?::([0-5]\d))?\s*$/) ?? [];
  return 3600 * hours + 60 * minutes;
}

export const beginningOf = (model, tick) => (model.tick_s ? dayAndTime(model, tick * model.tick_s) : `tick ${whole(tick)}`);

/** Of some of the status's `supersedes`. An amendment of what was still to come is dated by how far its run had got. */
export function amendmentsInWords(model, superseded) {
  const [first] = superseded.toSorted((a, b) => a.first_changed_tick - b.first_changed_tick);
  const times = superseded.length > 1 ? ` (${superseded.length} amendments)` : "";
  const hadCome = first.first_changed_tick <= (first.last_tick ?? -1);
  return `amended ${hadCome ? "from" : "after"} ${beginningOf(model, first.first_changed_tick)}${times}`;
}

export function originInWords(model, { origin, supersedes = [] }) {
  const tick = supersedes.length ? supersedes.at(-1).branched_from_tick : origin.tick;
  const branch = tick !== null && `a branch from ${model.tick_s ? dayAndTime(model, secondsAfter(model, tick)) : `tick ${whole(tick)}`}`;
  return [branch, supersedes.length && amendmentsInWords(model, supersedes)].filter(Boolean).join(", ");
}

/** As an export has it. */
export function isoDate(model, seconds) {
  const text = momentAt(model, seconds).toISOString();
  return text.replace(/(\.000)?Z$/, hasZone(model) ? "Z" : "");
}
