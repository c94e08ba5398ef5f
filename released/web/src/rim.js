// The properties `fire_age_s` and `rim_ages` of a perimeter, as src/data/write_rasters.py writes them.
import { lonLatOf } from "./grid.js";
import { secondsAfter } from "./times.js";

/** Returns a function that says when a cell caught, which was earlier than its arrival if another run had burnt it. */
function timesCaught(model, patches, columns) {
  const rims = model.earlier_rims.map(({ time, time_s, ages }) => {
    const [numbers, cells] = [ages.split(" ").map(Number), new Map()];
    const cell = (at) => Math.floor(numbers[at] / model.place.cell_m);
    for (let at = 0; at < numbers.length; at += 3) cells.set(`${cell(at)} ${cell(at + 1)}`, numbers[at + 2]);
    if (!time) return { lit_s: time_s ?? 0, cells };
    // Only the model reads every form of time. It lit the whole rim then.
    const rows = [...patches.keys()].filter((row) => cells.has(`${columns.x(row)} ${columns.y(row)}`));
    const arrivals = Float64Array.from(rows, (row) => columns.arrival_s(row)).filter(Boolean).sort();
    return { lit_s: arrivals[arrivals.length >> 1], cells };
  });
  return (x, y, arrival_s) => {
    const rim = rims.find(({ lit_s }) => Math.abs(arrival_s - lit_s) <= 0.002 + 2e-7 * lit_s);
    return arrival_s - (rim?.cells.get(`${x} ${y}`) ?? 0);
  };
}

/** Since the fire was first lit, in this run or an earlier one. */
export function fireAge(model, { patches, columns }, tick) {
  const first_s = patches.reduce((least, _, row) => Math.min(least, columns.arrival_s(row) || Infinity), Infinity);
  const earlier_s = Math.max(0, ...model.earlier_rims.map(({ fire_age_s }) => fire_age_s ?? 0));
  return Math.round(earlier_s + Math.max(0, secondsAfter(model, tick) - first_s));
}

/** The frame must have every cell of the fire. */
export function rimAges(model, { window, across, patches, columns }, isBurnt, tick) {
  const caughtAt = timesCaught(model, patches, columns);
  const isWithin = (patch) => [-across, 0, across].every((row) => [-1, 0, 1].every((by) => isBurnt[patch + row + by]));
  const cells = [];
  let last = [0, 0];
  patches.forEach((patch, row) => {
    const [x, y] = [columns.x(row), columns.y(row)];
    if (!isBurnt[patch] || (x > window.x && x < window.x + across - 1 && isWithin(patch))) return;
    const place = lonLatOf(model.place, [x + 0.5, y + 0.5]).map((degrees) => Math.round(degrees * 1e7));
    const age_s = Math.max(0, Math.round(secondsAfter(model, tick) - caughtAt(x, y, columns.arrival_s(row))));
    cells.push([place[0] - last[0], place[1] - last[1], age_s].join());
    last = place;
  });
  return `${cells.join(" ")}.`;
}
