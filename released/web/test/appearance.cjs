// Checks that the map page is legible: node appearance.cjs URL CHECK [SCREENSHOT]. tests/cluster/test_map.py runs it.
const assert = require("node:assert/strict");
const { withPage } = require("./browser.cjs");

const [url, check, screenshot] = process.argv.slice(2);

async function open(page) {
  await page.goto(url);
  await page.locator("#frame", { hasText: "tick" }).waitFor();
}

const nextPaint = (page) =>
  page.evaluate(() => new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve))));

/** Whether any pixel has exactly the colour of a firebreak's line. None has if the line is blurred. */
function hasSharpFirebreak() {
  return [...document.querySelectorAll("#map canvas")].some((canvas) => {
    const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
    return new Uint32Array(data.buffer).includes(0xfff9e867);
  });
}

async function firebreaks(page) {
  const { place } = await (await page.request.get(`${url}/v1/model`)).json();
  const line = Array.from({ length: 20 }, (_, n) => [(n % 2) * place.width, (n * place.height) / 20]);
  await page.route("**/v1/inputs", (route) => route.fulfill({ json: { input: { kind: "firebreak", line } } }));
  await open(page);
  await page.waitForFunction(hasSharpFirebreak);
  await page.click("#cluster");
  await nextPaint(page);
  assert.ok(await page.evaluate(hasSharpFirebreak), "the firebreak is blurred");
}

/** The texts of the elements that are wider than their parents. */
const overflowing = (page, selector) =>
  page.$$eval(selector, (all) => all.filter((one) => one.scrollWidth > one.clientWidth).map((one) => one.textContent));

/** The page is given the ids that 16 machines with one worker each would have. */
async function longIds(page) {
  const ids = Array.from({ length: 16 }, (_, machine) => 1000 * (machine + 1));
  const status = await (await page.request.get(`${url}/v1/status`)).json();
  const workers = ids.map((id) => ({ ...status.workers[0], id, shard: id, busy_ms: 5 }));
  const move = { state: "done", reason: "requested", first_tick: 12345, bytes: 123e6, transfer_ms: 123, ranges: [] };
  const moves = ids.slice(1).map((target, n) => ({ ...move, source: ids[n], target }));
  await page.route("**/v1/status", (route) => route.fulfill({ json: { ...status, workers } }));
  await page.route("**/v1/moves", (route) => route.fulfill({ json: { moves } }));
  await open(page);
  await page.click("#cluster");
  await page.locator("#moves", { hasText: "requested" }).waitFor();

  const colours = await page.$$eval("#load i", (bars) => bars.map(({ style }) => style.background.match(/\d+/g)));
  const distance = (a, b) => Math.hypot(...a.map((channel, n) => channel - b[n]));
  const alike = colours.slice(1).filter((colour, n) => distance(colour, colours[n]) < 60);
  assert.deepEqual(
    { overflowing: await overflowing(page, "#moves td, #moves-section, #load div"), alike },
    { overflowing: [], alike: [] },
  );
}

async function phone(page) {
  for (const [width, height] of [[360, 740], [740, 360]]) await fitsScreen(page, { width, height });
}

async function fitsScreen(page, size) {
  await page.setViewportSize(size);
  await open(page);
  await page.locator("#figure-wind", { hasText: "m/s" }).waitFor();
  const pageSize = ({ scrollWidth: width, scrollHeight: height }) => ({ width, height });
  assert.deepEqual(await page.$eval("html", pageSize), size);
  assert.equal(await page.isVisible("#layers"), false);
  await page.click("#wind");
  const controls = ":is(header, .ol-zoom, #tools, #wind-options, #timeline) :is(input, button):not([hidden]), summary";
  const unreachable = await page.$$eval(controls, (all) =>
    all
      .filter((control) => {
        const { x, y, width, height } = control.getBoundingClientRect();
        return document.elementFromPoint(x + width / 2, y + height / 2) !== control;
      })
      .map((control) => control.outerHTML),
  );
  assert.deepEqual(unreachable, []);
}

withPage(async (page) => {
  try {
    await { firebreaks, longIds, phone }[check](page);
  } finally {
    if (screenshot) await page.screenshot({ path: screenshot });
  }
});
