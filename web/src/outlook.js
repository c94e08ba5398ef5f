// A finished forecast, read from the files of `tickgrid forecast`. It has one part, or with a what-if two.
import { hectaresOf } from "./fire.js";
import { parseLines, requestDesk } from "./gateway.js";
import { cellOnEarth } from "./grid.js";
import { parseRaster } from "./raster.js";
import { secondsAfter } from "./times.js";

export const fetchForecastFile = async (id, name) =>
  (await requestDesk(`v1/forecasts/${id}/file?${new URLSearchParams({ name })}`)).blob();

/** An object for each row. */
function parseCsv(text) {
  const rows = [[]];
  for (const [, quoted, plain, end] of text.matchAll(/(?:"((?:[^"]|"")*)"|([^,\r\n]*))(,|\r?\n)/gy)) {
    rows.at(-1).push(quoted?.replaceAll('""', '"') ?? plain);
    if (end !== ",") rows.push([]);
  }
  return rows.slice(1, -1).map((row) => Object.fromEntries(rows[0].map((heading, n) => [heading, row[n]])));
}

const townOf = (model, row) => ({
  // The apostrophe keeps a spreadsheet from running the name as a formula.
  name: row.name.replace(/^'(?=[\s']*[-=+@])/, ""),
  cell: cellOnEarth(model.place, [row.longitude, row.latitude].map(Number)),
  odds: Number(row.odds),
  ...Object.fromEntries(["earliest", "p10", "p50", "p90"].map((rank) => [rank, Number(row[`arrival_${rank}_s`]) || null])),
});

async function fetchPart(model, { id, members, files }, part) {
  const file = (name) => fetchForecastFile(id, `${part}/${name}`);
  const text = async (name) => (files.includes(`${part}/${name}`) ? (await file(name)).text() : "");
  const raster = async (name) => parseRaster(await file(`${name}.tif`));
  const [facts, inputs, towns, table, earliest, odds] = await Promise.all([
    text("forecast.json").then(JSON.parse),
    text("forecast_inputs.jsonl").then(parseLines),
    text("places.csv").then(parseCsv),
    text("members.csv").then(parseCsv),
    raster(members ? "arrival_earliest_s" : "arrival_s"),
    members ? raster("burn_probability") : null,
  ]);
  const hectares = members ? table.map((row) => Number(Object.values(row).at(-1))) : [hectaresOf(model, facts.totals.burnt_cells)];
  return { facts, inputs, towns: towns.map((row) => townOf(model, row)), earliest, odds, hectares };
}

/** The entries of one input log that another lacks. */
function entriesBeyond(log, other) {
  const counts = new Map();
  const keyOf = ({ tick, input }) => JSON.stringify([tick, input]);
  for (const key of other.map(keyOf)) counts.set(key, (counts.get(key) ?? 0) + 1);
  return log.filter((entry) => counts.set(keyOf(entry), (counts.get(keyOf(entry)) ?? 0) - 1).get(keyOf(entry)) < 0);
}

const spanIn = (model, { first_tick, tick }) => ({ from_s: first_tick * model.tick_s, until_s: (tick + 1) * model.tick_s });

export const fetchSpan = async (model, id) => spanIn(model, JSON.parse(await (await fetchForecastFile(id, "forecast/forecast.json")).text()));

/** Whether the run has gone beyond the forecast's end, so that the live fire may be where the forecast has none. */
export const isPassed = (model, run, { until_s }) => secondsAfter(model, run.tick) > until_s;

/** `listed` is as v1/forecasts has it. */
export async function fetchOutlook(model, listed) {
  const names = listed.what_if ? ["forecast", "what-if"] : ["forecast"];
  const parts = await Promise.all(names.map((name) => fetchPart(model, listed, name)));
  const [{ facts, inputs }, whatIf] = parts;
  return { ...listed, parts, ...spanIn(model, facts), tried: whatIf ? entriesBeyond(whatIf.inputs, inputs) : [] };
}

export const PART_NAMES = ["Forecast", "What-if"];

/** Only none is 0%, and only all is 100%. */
export const percent = (share) => `${share % 1 ? Math.max(1, Math.min(99, Math.round(100 * share))) : 100 * share}%`;
