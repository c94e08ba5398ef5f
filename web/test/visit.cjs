// Uses the map page in Chromium as a person would: node visit.cjs URL [SCREENSHOT]. tests/cluster/test_map.py runs it.
const assert = require("node:assert/strict");
const { chromium } = require("playwright-core");

const [url, screenshot] = process.argv.slice(2);
const PATIENCE_MS = 180_000;

/** Where on the page a cell is drawn: the middle one of all that are. */
function findDrawnCell([hasBackdrop]) {
  const canvas = document.querySelectorAll("#map canvas")[hasBackdrop ? 1 : 0];
  const { data, width } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
  const drawn = [];
  for (let at = 0; at < data.length / 4; at++) if (data[4 * at + 3] > 180) drawn.push(at);
  if (drawn.length < 50) return null;
  const middle = drawn[drawn.length >> 1];
  const row = drawn.filter((at) => Math.floor(at / width) === Math.floor(middle / width));
  const { left, top } = canvas.getBoundingClientRect();
  return [left + (row[row.length >> 1] % width), top + Math.floor(middle / width)];
}

async function sendInputs(page) {
  const acknowledged = (tool) => page.locator("#toast", { hasText: `${tool}: takes effect in tick` }).waitFor();
  await page.click("#ignite");
  await page.mouse.click(500, 300);
  await acknowledged("Ignite");
  await page.click("#firebreak");
  await page.mouse.click(560, 300);
  await page.mouse.click(600, 400);
  await page.mouse.dblclick(590, 480, { delay: 20 });
  await acknowledged("Firebreak");
  await page.click("#wind");
  await page.locator("#wind-now", { hasText: "In tick" }).waitFor();
  await page.fill("[name=from_deg]", "200");
  await page.click("text=Turn the wind");
  await acknowledged("Wind");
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

async function visit(page) {
  const complaints = [];
  page.on("pageerror", (error) => complaints.push(error.stack));
  page.on("request", (request) => request.url().startsWith(url) || complaints.push(`fetched ${request.url()}`));
  page.setDefaultTimeout(PATIENCE_MS);
  await signIn(page);
  const model = await (await page.request.get(`${url}/v1/model`)).json();
  await page.locator("#state", { hasText: "running" }).waitFor();
  await page.locator("#frame", { hasText: "tick" }).waitFor();

  await page.click("#repartition");
  await page.locator("#moves", { hasText: "requested" }).waitFor();
  await page.click("#pause");
  await page.locator("#banner", { hasText: "paused" }).waitFor();
  const titles = model.fields.map(({ name }) => model.layers.find(({ field }) => field === name)?.title ?? name);
  for (let values = ""; !titles.every((title) => values.includes(title));) {
    const drawn = await page.waitForFunction(findDrawnCell, [model.backdrop], { polling: 200 });
    await page.mouse.click(...(await drawn.jsonValue()));
    await page.waitForTimeout(600);
    values = await page.textContent("#probe");
    await page.click("#probe");
  }
  await page.click("text=Resume");
  await page.locator("#banner").waitFor({ state: "hidden" });

  if (model.inputs.length) await sendInputs(page);
  if (screenshot) await page.screenshot({ path: screenshot });
  assert.deepEqual(complaints, []);
}

async function main() {
  const browser = await chromium.launch({ executablePath: "/usr/bin/chromium" });
  try {
    await visit(await browser.newPage({ viewport: { width: 1440, height: 860 } }));
  } finally {
    await browser.close();
  }
}

main();
