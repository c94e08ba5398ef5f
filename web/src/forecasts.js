// The Forecast panel. It has a gateway run `tickgrid forecast`, and shows the result beside the live fire.
import { containsExtent } from "ol/extent.js";

import { recall, remember } from "./address.js";
import { areaInWords, byId, element, isPressed, notice, press, warn } from "./dom.js";
import { save } from "./downloads.js";
import { leaveDeskIfCutOff, repeat, requestDesk } from "./gateway.js";
import { extentOf, landscapeOf } from "./grid.js";
import { keyOf } from "./layers.js";
import { inFormsWords, inputInWords } from "./marks.js";
import { fetchForecastFile, fetchOutlook, isPassed, PART_NAMES } from "./outlook.js";
import { listOutlooks, NONE } from "./outlooks.js";
import { boundsOfOutlook, schemeFor, showOverlay } from "./overlay.js";
import { openPanel } from "./panel.js";
import { dayAndTime } from "./times.js";
import { showTowns } from "./towns.js";
import { keepWhatIf } from "./whatif.js";

const POLL_MS = 250;
const IDLE_POLL_MS = 2000;
const LIST_TIMEOUT_MS = 10_000;
const MOST_PLACES_BYTES = 4_000_000;
/** The address's words for the views of a what-if, by their buttons. */
const VIEWS = ["real", "what-if", "difference"];
const PADDING = [70, 50, 40, 50];

/** The command's advice follows a semicolon, and names its options. Its files are not the user's. */
function inPageWords(line) {
  const [plain] = line.replace(/^(warning|tickgrid): /, "").split(/; (?=give more|to lift|run it again)/);
  const text = inFormsWords(plain)
    .replace(/^places\.geojson: places\.csv leaves out the (\d+) that are/, "left out, as $1 of the places lie")
    .replace("as 1 of the places lie", "as it lies")
    .replace(/^(--places: )?places\.geojson/, "the file of places")
    .replace(/^inputs:(\d+)/, "what-if $1")
    .replace(/^--|^`(\w+)`/, "$1");
  return `${text[0].toUpperCase()}${text.slice(1)}.`;
}

/** Returns a function that gives the places' GeoJSON, if the user has chosen any. */
function offerPlaces(model) {
  const key = `places ${landscapeOf(model)}`;
  let chosen = JSON.parse(sessionStorage.getItem(key));
  const choose = (file) => {
    chosen = file;
    byId("places-name").textContent = file?.name ?? "the scenario’s, or a GeoJSON file";
    byId("places-clear").hidden = !file;
    try {
      sessionStorage.removeItem(key);
      sessionStorage.setItem(key, JSON.stringify(file));
    } catch {
      // It is too large to outlive a reload.
    }
  };
  const input = byId("places-file");
  input.onchange = async () => {
    const [file] = input.files;
    try {
      if (file.size > 4 * MOST_PLACES_BYTES) throw new RangeError();
      const bytes = new Uint8Array(await file.arrayBuffer());
      const encoding = { 255: "utf-16le", 254: "utf-16be" }[bytes[0]] ?? "utf-8";
      const places = JSON.parse(new TextDecoder(encoding, { fatal: true }).decode(bytes));
      if (new Blob([JSON.stringify(places)]).size > MOST_PLACES_BYTES) throw new RangeError();
      choose({ name: file.name, places });
    } catch (error) {
      const why = error instanceof RangeError ? "has over 4 MB" : "is not GeoJSON in Unicode";
      warn(`${file.name} ${why}. Convert it with ogr2ogr, or give it to tickgrid forecast --places.`);
    }
    input.value = "";
  };
  byId("places-choose").onclick = () => input.click();
  byId("places-clear").onclick = () => choose(null);
  choose(chosen);
  return () => chosen?.places;
}

function describe(model, outlook) {
  const burnt = ({ hectares }) => [...new Set([Math.min(...hectares), Math.max(...hectares)].map(areaInWords))].join(" to ");
  const rows = [
    ["From", dayAndTime(model, outlook.from_s)],
    ["Until", dayAndTime(model, outlook.until_s)],
    ...outlook.tried.map(({ tick, input }) => ["Tried", `${inputInWords(input)}, at ${dayAndTime(model, tick * model.tick_s)}`]),
    ...outlook.parts.map((part, n) => [n ? "With the what-if" : "Burnt by then", `${burnt(part)} ha`]),
  ];
  byId("outlook-facts").replaceChildren(...rows.flatMap(([name, value]) => [element("dt", {}, name), element("dd", {}, value)]));
  const dated = (line) => line.replace(/(\d+) s after the start( \(.*?\))?/, (_, seconds) => `at ${dayAndTime(model, Number(seconds))}`);
  byId("outlook-warnings").replaceChildren(...outlook.warnings.map((line) => element("li", {}, inPageWords(dated(line)))));
  const buttonFor = (name) => {
    const download = () => fetchForecastFile(outlook.id, name).then((blob) => save(name.replace("/", "-"), blob));
    return element("button", { onclick: () => download().catch(({ message }) => warn(`${name}: not downloaded. ${message}`)) }, name);
  };
  byId("outlook-files").replaceChildren(...outlook.files.map(buttonFor));
}

/** Returns the function that puts a forecast on the map, or null. It keeps `run.outlook`, and sends "outlook". */
function showOutlook(map, model, run, fireLayer, whatIf, pin) {
  const [overlay, towns] = [showOverlay(map, fireLayer), showTowns(map, model, pin)];
  const buttons = [...byId("outlook-views").children];
  const view = (outlook, part) => {
    const scheme = outlook && schemeFor(model, outlook, part);
    const hasPassed = outlook && isPassed(model, run, outlook);
    const until = outlook && `until ${dayAndTime(model, outlook.until_s)}${hasPassed ? ", which the run has passed" : ""}`;
    const title = outlook && `${part === 1 ? PART_NAMES[1] : PART_NAMES[0]} ${until}`;
    run.outlook = outlook && { ...outlook, scheme, title, hasPassed, part };
    remember("fire", outlook?.what_if && part !== null ? VIEWS[part] : null);
    overlay(outlook, scheme);
    towns(run.outlook, part);
    whatIf.show(outlook && part !== 0 ? outlook.tried : []);
    byId("outlook").hidden = byId("outlook-section").hidden = !outlook;
    run.dispatchEvent(new Event("outlook"));
    if (!outlook) return;
    Object.assign(byId("outlook-title"), { textContent: title, className: hasPassed ? "passed" : "" });
    byId("outlook-key").replaceChildren(scheme.title, ...keyOf(scheme));
    byId("outlook-views").hidden = !outlook.what_if;
    buttons.forEach((button, n) => {
      press(button, n === (part ?? 2));
      button.onclick = () => view(outlook, n < 2 ? n : null);
    });
  };
  const lacksInputs = () => run.log?.entries.length > run.outlook?.parts[0].inputs.length;
  const markOld = () => (byId("outlook-old").hidden = !lacksInputs());
  run.addEventListener("outlook", markOld);
  setInterval(() => {
    if (run.outlook && run.outlook.hasPassed !== isPassed(model, run, run.outlook)) view(run.outlook, run.outlook.part);
    markOld();
  }, POLL_MS);
  return (outlook, isLinked) => {
    if (outlook) describe(model, outlook);
    if (outlook && !run.outlook) byId("legend").open = false;
    const linked = isLinked ? VIEWS.slice(0, 2).indexOf(recall("fire")) : -1;
    view(outlook, !outlook?.what_if ? 0 : linked < 0 ? null : linked);
  };
}

/** Moves the map only if some of the forecast is out of sight. */
function bringIntoView(map, outlook) {
  const bounds = boundsOfOutlook(outlook);
  map.updateSize();
  if (!bounds || containsExtent(map.getView().calculateExtent(), extentOf(bounds))) return;
  map.getView().fit(extentOf(bounds), { padding: PADDING, duration: 400 });
}

/** `pin` takes a cell to show. Returns the function that adds an input to the what-if. */
export function offerForecasts(map, model, run, fireLayer, pin) {
  const [whatIf, places, form] = [keepWhatIf(map, model, run), offerPlaces(model), byId("order")];
  const [show, list] = [showOutlook(map, model, run, fireLayer, whatIf, pin), listOutlooks(model, run)];
  /** The forecast to show, or null for the newest; the one that this page has asked for; and the one that is running. */
  let [wanted, awaited, running] = [recall("forecast"), null, null];
  let [polledAt, isLinked, cancelledHere] = [-Infinity, wanted !== null, null];
  const want = (id) => {
    remember("forecast", (wanted = id) === NONE ? null : id);
    polledAt = -Infinity;
    if (id === NONE) show(null);
  };
  const fail = (why) => (byId("order-problem").textContent = why);
  const showRefusal = ({ status, message }) =>
    fail(status === 401 ? "This needs the operator’s token." : status ? inPageWords(message) : "The gateway does not answer. Ask again.");

  const noteEnd = (all) => {
    const own = all.find(({ id }) => id === awaited);
    if (!awaited || own?.state === "running") return;
    if (own?.state === "done") want(own.id);
    else if (own?.state === "cancelled") fail(own.id === cancelledHere ? "" : "Somebody else has cancelled this forecast.");
    else fail(own ? inPageWords(own.reason) : "The gateway has lost the forecast. Ask again.");
    if (own?.state !== "done" && !isPressed(byId("forecast"))) openPanel("forecast");
    awaited = null;
  };
  const poll = async () => {
    const isNeeded = awaited || isPressed(byId("forecast")) || (wanted && wanted !== NONE && wanted !== run.outlook?.id);
    if (!isNeeded || (!running && !awaited && performance.now() - polledAt < IDLE_POLL_MS)) return;
    const asked = awaited;
    polledAt = performance.now();
    const { forecasts: all } = await (await requestDesk("v1/forecasts", { timeoutMs: LIST_TIMEOUT_MS })).json();
    if (asked !== awaited) return;
    running = all.find(({ state }) => state === "running");
    byId("order-progress").hidden = !running;
    byId("compute").ariaDisabled = Boolean(running);
    if (running?.percent) byId("progress").value = running.percent;
    else byId("progress").removeAttribute("value");
    noteEnd(all);

    const sought = wanted;
    const listed = all.find(({ id, state }) => state === "done" && id === (sought ?? id));
    if (listed && listed.id !== run.outlook?.id) {
      const outlook = await fetchOutlook(model, listed);
      if (sought !== wanted) return;
      want(listed.id);
      show(outlook, isLinked);
      if (!isLinked) bringIntoView(map, outlook);
    } else if (!listed && sought && sought !== NONE && sought !== run.outlook?.id) {
      warn("This gateway does not have that forecast. It keeps the last six, until it is restarted.");
      want(NONE);
    }
    isLinked = false;
    await list(all);
  };
  let doubt = null;
  const showDoubt = () => (doubt ??= awaited && notice("Forecast: its gateway does not answer."));
  repeat(POLL_MS, () => poll().then(() => (doubt = void doubt?.remove())), showDoubt);

  form.onsubmit = async (event) => {
    event.preventDefault();
    if (running || awaited) return;
    if (!whatIf.isWithin(form.hours.valueAsNumber)) return fail("A what-if begins after the forecast ends. Ask for more hours.");
    fail("");
    try {
      const order = { hours: form.hours.valueAsNumber, members: Number(form.members.value), places: places(), inputs: await whatIf.lines() };
      leaveDeskIfCutOff();
      awaited = (await (await requestDesk("v1/forecasts", { method: "POST", body: JSON.stringify(order) })).json()).id;
      byId("order-progress").hidden = false;
    } catch (error) {
      showRefusal(error);
    }
  };
  byId("cancel").onclick = () => {
    byId("compute").focus();
    cancelledHere = awaited ?? running?.id;
    requestDesk(`v1/forecasts/${cancelledHere}/cancel`, { method: "POST" }).catch(showRefusal);
  };
  byId("outlooks").onchange = () => want(byId("outlooks").value);
  byId("outlook-download").onclick = ({ target }) => {
    target.ariaExpanded = byId("outlook-files").hidden;
    byId("outlook-files").hidden = !byId("outlook-files").hidden;
  };
  byId("outlook-close").onclick = () => want(NONE);
  byId("forecast").hidden = false;
  return (input) => {
    whatIf.add(input);
    openPanel("forecast");
    byId("compute").focus();
  };
}
