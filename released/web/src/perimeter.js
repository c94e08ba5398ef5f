// The fire's outline as GeoJSON, with the properties of `tickgrid export`, so that a later run can be lit from it.
import { contours } from "d3-contour";

import { boundsOfFire, burntPatches, correctionOf, hectaresOf, touchesEdge } from "./fire.js";
import { fetchFrame } from "./frames.js";
import { getInputLog } from "./gateway.js";
import { lonLatOf, worldOf } from "./grid.js";
import { fireAge, rimAges } from "./rim.js";
import { isoDate, secondsAfter } from "./times.js";

const SURVEY_PATCHES = 250_000;
const MOST_PATCHES = 2_000_000;
const DECIMALS = 7;

function withStep(box, mostPatches) {
  let step = 1;
  while (Math.ceil(box.width / step) * Math.ceil(box.height / step) > mostPatches) step++;
  return { ...box, step };
}

/** A contour cuts the patches' corners. This puts them back, but for a hair, so that no ring touches itself. */
function alongBorders(ring) {
  const between = (a, b) => 0.98 * (Number.isInteger(a) ? a : b) + 0.01 * (a + b);
  const corners = ring.slice(1).flatMap(([x, y], at) => {
    const [lastX, lastY] = ring[at];
    return x === lastX || y === lastY ? [] : [[between(lastX, x), between(lastY, y)]];
  });
  return [...corners, corners[0]];
}

/** A coarse frame of the whole landscape. */
export const fetchSurvey = (model) => fetchFrame(withStep(worldOf(model), SURVEY_PATCHES));

const fetchSamples = (box) => fetchFrame({ ...withStep(box, MOST_PATCHES), reduce: "sample" });

/** What the cells of `tick`, or of a later one, say of the past. */
export async function fetchPast(model) {
  const survey = await fetchSurvey(model);
  const box = boundsOfFire(survey);
  const frame = box ? await fetchSamples(box) : survey;
  const cellsBy = (tick) => burntPatches(model, frame, tick).reduce((sum, one) => sum + one, 0) * frame.window.step ** 2;
  return { tick: Math.min(survey.tick, frame.tick), cellsBy };
}

/** Of that tick, or of the latest if it is null. Resolves to null if the cells show nothing burnt by then. */
export async function fetchPerimeter(model, chosen) {
  const survey = await fetchSurvey(model);
  const box = boundsOfFire(survey);
  if (!box) return null;
  // The fire may have left the box by the next answer, so that is taken back to the survey's tick.
  const tick = Math.min(chosen ?? Infinity, survey.tick);
  const frame = await fetchSamples(box);
  // The log is read after the cells, so that it has every input that they have.
  const inputs = tick < frame.tick ? await getInputLog() : [];
  if (correctionOf(inputs, survey.tick, frame.tick)) return fetchPerimeter(model, chosen);
  const isBurnt = burntPatches(model, frame, tick);
  const patches = isBurnt.reduce((sum, one) => sum + one, 0);
  if (patches === 0) return null;

  const { x, y, step } = frame.window;
  const onEarth = ([east, south]) =>
    lonLatOf(model.place, [x + east * step, y + south * step]).map((degrees) => Number(degrees.toFixed(DECIMALS)));
  const { coordinates } = contours().size([frame.across, frame.down]).smooth(false).contour(isBurnt, 0.5);
  const polygons = coordinates.map((rings) => rings.map((ring) => alongBorders(ring).map(onEarth)));
  const geometry = { type: "MultiPolygon", coordinates: polygons };
  const time_s = secondsAfter(model, tick);
  const isCutOff = model.earlier_cut_offs.length > 0 || touchesEdge(model, frame, isBurnt);
  // Samples can miss the cells at the edge.
  const mayBeCutOff = step > 1 && touchesEdge(model, survey, burntPatches(model, survey, survey.tick));
  const properties = {
    tick,
    time_s,
    ...(model.start && { time: isoDate(model, time_s), start: model.start }),
    corrected_in_tick: correctionOf(inputs, tick, frame.tick),
    cut_off: isCutOff ? "yes" : mayBeCutOff ? "unknown" : "no",
    area_ha: hectaresOf(model, patches * step ** 2),
    resolution_m: step * model.place.cell_m,
    ...(step === 1 && { fire_age_s: fireAge(model, frame, tick), rim_ages: rimAges(model, frame, isBurnt, tick) }),
  };
  return { type: "FeatureCollection", features: [{ type: "Feature", properties, geometry }] };
}
