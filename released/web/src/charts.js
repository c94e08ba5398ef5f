// Charts of the recent ticks: the workers' busy time against the budget, and the age of the last checkpoint.
import uPlot from "uplot";

import { byId, element } from "./dom.js";
import { repeat } from "./gateway.js";

export const TICKS_SHOWN = 600;
const REDRAW_MS = 250;
const AXIS = {
  stroke: "#8b96a8",
  font: "11px Inter, sans-serif",
  grid: { stroke: "#ffffff0d", width: 1 },
  ticks: { show: false },
};

function createChart(id, height, lines, unit) {
  const series = lines.map((line) => ({ width: 1.5, points: { show: false }, ...line }));
  const chart = new uPlot(
    {
      width: byId(id).clientWidth,
      height,
      padding: [8, 18, 0, 0],
      legend: { show: false },
      cursor: { show: false },
      scales: { x: { time: false }, y: { range: (_, least, most) => [0, 1.15 * most || 1] } },
      axes: [
        { ...AXIS, size: 24, space: 70 },
        { ...AXIS, size: 54, space: 22, values: (_, marks) => marks.map((mark) => mark + unit) },
      ],
      series: [{}, ...series],
    },
    [],
    byId(id),
  );
  new ResizeObserver(() => chart.setSize({ width: byId(id).clientWidth, height })).observe(byId(id));
  return (records) => chart.setData([({ tick }) => tick, ...lines.map(({ of }) => of)].map((of) => records.map(of)));
}

/** Returns the function to call with each tick's record. */
export function showCharts(model) {
  const times = [
    { label: "busiest", stroke: "#ff8a3d", fill: "#ff8a3d1f", of: ({ busy_ms }) => busy_ms?.max ?? null },
    { label: "mean", stroke: "#6cb6ff", of: ({ busy_ms }) => busy_ms?.mean ?? null },
  ];
  if (model.period_ms)
    times.push({ label: "budget", stroke: "#aab4c3", width: 1, dash: [4, 4], of: () => model.period_ms });
  byId("tick-time-key").append(
    ...times.map(({ label, stroke }) => element("span", { style: { color: stroke } }, label)),
  );
  const unsaved = { stroke: "#56d49a", fill: "#56d49a1f", of: ({ tick, saved_tick }) => tick - (saved_tick ?? -1) };
  const charts = [createChart("tick-time", 160, times, " ms"), createChart("unsaved", 100, [unsaved], "")];

  const records = [];
  repeat(REDRAW_MS, () => byId("tick-time").clientWidth && charts.forEach((show) => show(records)));
  return (record) => {
    if (records.push(record) > TICKS_SHOWN) records.shift();
  };
}
