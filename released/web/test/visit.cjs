// Uses the map page in Chromium as a person would: node visit.cjs URL [SCREENSHOT]. tests/cluster/test_map.py runs it.
const assert = require("node:assert/strict");
const { agree, awaitBackdrop, expectToast, resume, withPage } = require("./browser.cjs");

const [url, screenshot] = process.argv.slice(2);
const MOST_PROBES = 20;

/** A point of the page at which a cell is drawn, and which no card covers. Each attempt gets another. */
function findDrawnCell([hasBackdrop, attempt]) {
  const canvas = document.querySelectorAll("#map canvas")[hasBackdrop ? 1 : 0];
  if (!canvas) return null;
  const { data, width } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
  const drawn = [];
  for (let at = 0; at < data.length / 4; at++) if (data[4 * at + 3] > 180) drawn.push(at);
  if (drawn.length < 50) return null;
  const { left, top } = canvas.getBoundingClientRect();
  const first = Math.floor(drawn.length * ((0.5 + 0.618 * attempt) % 1));
  const points = [...drawn.slice(first), ...drawn.slice(0, first)].map((at) => [
    left + (at % width),
    top + Math.floor(at / width),
  ]);
  return points.find((point) => document.elementFromPoint(...point)?.closest("#map"));
}

/** Clicks on drawn cells until one shows all its fields. A pixel at the edge may belong to an inactive cell. */
async function probeACell(page, model) {
  const titles = model.fields.map(({ name }) => model.layers.find(({ field }) => field === name)?.title ?? name);
  const answers = [];
  while (answers.length < MOST_PROBES) {
    const drawn = await page.waitForFunction(findDrawnCell, [model.backdrop, answers.length], { polling: 200 });
    await page.mouse.click(...(await drawn.jsonValue()));
    await page.locator("#probe").waitFor();
    answers.push(await page.textContent("#probe"));
    await page.click("#probe button", { trial: true });
    // OpenLayers would take a real click here and the next one on the map for a double-click, which shows no card.
    await page.dispatchEvent("#probe button", "click");
    await page.locator("#probe").waitFor({ state: "hidden" });
    if (titles.every((title) => answers.at(-1).includes(title))) return;
  }
  assert.fail(`no cell showed its fields: ${answers.join("; ")}`);
}

async function sendInputs(page) {
  const send = (tool, action) => expectToast(page, `${tool}: takes effect in tick`, () => action().then(() => agree(page)));
  await page.click("#ignite");
  // The view follows the fire, so the click may land anywhere. No lake is as wide as this.
  await page.fill("[name=radius_m]", "1000");
  await send("Ignite", () => page.mouse.click(500, 300));
  await page.click("#firebreak");
  await page.mouse.click(560, 300);
  await page.mouse.click(600, 400);
  await send("Firebreak", () => page.mouse.dblclick(590, 480, { delay: 20 }));
  await page.click("#wind");
  await page.locator("#wind-now", { hasText: "In tick" }).waitFor();
  await page.fill("[name=from_deg]", "200");
  await send("Wind", () => page.click("text=Turn the wind"));
  await page.keyboard.press("Escape");
}

/** A local cluster has no tokens, so the browser is made to refuse requests as a gateway with them would. */
async function signIn(page) {
  await page.route("**/v1/**", (route) =>
    route.request().headers().authorization === "Bearer secret"
      ? route.continue()
      : route.fulfill({ status: 401, json: { detail: "no token" } }),
  );
  await page.goto(url);
  await page.fill("dialog[open] input", "secret");
  await page.keyboard.press("Enter");
}

/** On a busy machine the status may keep warning of it, so the page is given one that has no reason. */
async function expectNoBannerWithoutReason(page) {
  const status = await (await page.request.get(`${url}/v1/status`)).json();
  await page.route("**/v1/status", (route) => route.fulfill({ json: { ...status, reason: "" } }));
  await page.locator("#banner").waitFor({ state: "hidden" });
  await page.unroute("**/v1/status");
}

async function visit(page) {
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.stack));
  page.on("request", (request) => request.url().startsWith(url) || errors.push(`fetched ${request.url()}`));
  await signIn(page);
  const model = await (await page.request.get(`${url}/v1/model`)).json();
  await page.locator("#state", { hasText: "running" }).waitFor();
  await page.locator("#frame", { hasText: "tick" }).waitFor();

  // Only a fire opens on a forecaster's view.
  assert.equal(await page.isVisible("aside"), !model.place);
  if (model.place) await page.click("#cluster");
  await expectToast(page, "Repartitioning", () => page.click("#repartition"));
  await page.locator("#moves", { hasText: "requested" }).waitFor();

  // A fire that is paused while it is still a speck would stay one.
  if (model.backdrop) await awaitBackdrop(page);
  await page.waitForFunction(findDrawnCell, [model.backdrop, 0], { polling: 200 });
  await expectToast(page, "Pausing", () => page.click("#pause"));
  await page.locator("#banner", { hasText: "paused" }).waitFor();
  await page.locator("#state", { hasText: "paused" }).waitFor();
  await probeACell(page, model);
  await resume(page);
  await expectNoBannerWithoutReason(page);

  if (model.inputs.length) await sendInputs(page);
  if (screenshot) await page.screenshot({ path: screenshot });
  assert.deepEqual(errors, []);
}

withPage(visit);
