// Files made in the browser from what the gateways answer. Each is of the moment that the page shows.
import { byId, element, toast, warn } from "./dom.js";
import { correctionOf, isFire } from "./fire.js";
import { getInputLog, request } from "./gateway.js";
import { fetchPerimeter } from "./perimeter.js";
import { fullDate, secondsAfter } from "./times.js";

const CAPTION_PIXELS = 30;
const KEPT_MS = 60_000;

function save(name, blob) {
  const href = URL.createObjectURL(blob);
  element("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), KEPT_MS);
}

/** The page's own copy of the log may be seconds old. */
const fetchCorrection = async (tick, latest) => tick < latest && correctionOf(await getInputLog(), tick, latest);

const warnOfCorrection = (what, tick) =>
  warn(`${what} For the fire as it was forecast at the time, run tickgrid export --tick ${tick}.`);

function saveMoment(kind, tick, correction, ending, blob) {
  save(`${kind}-tick-${tick}${correction ? `-corrected-in-${correction}` : ""}.${ending}`, blob);
  if (correction) warnOfCorrection(`This ${kind} is as a later observation has corrected it.`, tick);
}

async function savePerimeter(model, run) {
  const { chosen } = run;
  const perimeter = await fetchPerimeter(model, chosen);
  if (!perimeter && (await fetchCorrection(chosen ?? Infinity, run.tick)))
    return warnOfCorrection("Nothing has burnt by this time, as a later observation has corrected it.", chosen);
  if (!perimeter) return toast("Nothing has burnt by this time");
  const { tick, cut_off, corrected_in_tick } = perimeter.features[0].properties;
  const file = new Blob([JSON.stringify(perimeter)], { type: "application/geo+json" });
  saveMoment("perimeter", tick, corrected_in_tick, "geojson", file);
  if (cut_off === "yes") warn("This perimeter is cut off: the fire has reached the edge of the landscape’s data.");
}

async function savePicture(model, run, map) {
  if (!run.pictured) return toast("There is no picture yet");
  map.renderSync();
  const [width, height] = map.getSize();
  const canvas = new OffscreenCanvas(width * devicePixelRatio, (height + CAPTION_PIXELS) * devicePixelRatio);
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.fillStyle = "#0d1117";
  context.fillRect(0, 0, width, height + CAPTION_PIXELS);
  for (const layer of byId("map").querySelectorAll("canvas")) context.drawImage(layer, 0, 0, width, height);

  const tick = Math.min(run.chosen ?? Infinity, run.pictured.tick);
  const across_km = (width * map.getView().getResolution() * model.place?.cell_m) / 1000;
  const correction = await fetchCorrection(tick, run.pictured.tick);
  const caption = [
    `tickgrid ${model.model}`,
    model.tick_s && fullDate(model, secondsAfter(model, tick)),
    `tick ${tick}`,
    correction && `as corrected by the observation in tick ${correction}`,
    model.place && `${Number(across_km.toPrecision(3))} km across`,
  ];
  Object.assign(context, { fillStyle: "#e4e9f1", font: "13px Inter, sans-serif", textBaseline: "middle" });
  context.fillText(caption.filter(Boolean).join(" · "), 10, height + CAPTION_PIXELS / 2, width - 20);
  saveMoment("map", tick, correction, "png", await canvas.convertToBlob());
}

const saveInputs = async () => save("inputs.jsonl", await (await request("v1/inputs")).blob());

export function offerDownloads(map, model, run) {
  const dialog = byId("downloads");
  const files = [
    ...(isFire(model) ? [["Perimeter", "GeoJSON, of the whole fire at the time shown", savePerimeter]] : []),
    ["Picture", "PNG, of the map as it is on the screen", savePicture],
    ["Inputs", "JSON Lines, with which this run can be repeated", saveInputs],
  ];
  for (const [name, about, make] of files) {
    const onclick = () => {
      dialog.close();
      toast(`${name}: downloading`);
      make(model, run, map).catch((error) => warn(`${name}: not downloaded. ${error.message}`));
    };
    byId("files").append(element("button", { onclick }, element("b", {}, name), element("small", {}, about)));
  }
  byId("export-hint").hidden = !model.place;
  Object.assign(byId("download"), { hidden: false, onclick: () => dialog.showModal() });
}
