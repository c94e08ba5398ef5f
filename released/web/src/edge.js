// The warning that the fire has reached the edge of the landscape's data, by the time that the page shows.
import { element, notice } from "./dom.js";
import { burntPatches, correctionOf, touchesEdge } from "./fire.js";
import { getCells, repeat } from "./gateway.js";
import { fetchSurvey } from "./perimeter.js";
import { secondsAfter } from "./times.js";

const SURVEY_EVERY_MS = 5000;
const WARNING = "The fire is at the edge of the landscape’s data. Nothing burns beyond it, so the area is too small. ";

/** When the fire first came to a cell at the edge, wherever the map looks. It is Infinity if it has not by `tick`. */
async function fetchArrival(model) {
  const survey = await fetchSurvey(model);
  const isBurnt = burntPatches(model, survey, survey.tick);
  let seconds = Infinity;
  for (const [x, y, width, height] of model.edge.filter((box) => touchesEdge({ edge: [box] }, survey, isBurnt))) {
    const { rows, columns } = await getCells({ x, y, width, height, reduce: "sample" });
    for (let row = 0; row < rows; row++) seconds = Math.min(seconds, columns.arrival_s(row) || Infinity);
  }
  return { seconds, tick: survey.tick };
}

export function watchEdge(model, run) {
  let [arrival, shown, isRead] = [{ seconds: Infinity }, null, false];
  const draw = () => {
    const isDue = !isRead && arrival.seconds <= Math.fround(secondsAfter(model, run.chosen ?? run.tick));
    if (isDue) return (shown ??= notice(WARNING, element("button", { onclick }, "OK")));
    shown?.remove();
    shown = null;
  };
  const onclick = () => {
    isRead = true;
    draw();
  };
  run.addEventListener("time", draw);
  run.addEventListener("frame", draw);
  repeat(SURVEY_EVERY_MS, async () => {
    const isSettled = arrival.seconds < Infinity && !correctionOf(run.log?.entries ?? [], arrival.tick, run.tick);
    if (!isSettled && !isRead && !document.hidden && arrival.tick !== run.tick) arrival = await fetchArrival(model);
    draw();
  });
}
