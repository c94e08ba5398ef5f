// Checks what the map page says of earlier times, branches and troubles: node earlier.cjs URL CASE [WORDS]. See test_map_earlier.py.
const assert = require("node:assert/strict");
const { readFileSync } = require("node:fs");
const { agree, awaitBackdrop, withPage } = require("./browser.cjs");

const [url, name, ...words] = process.argv.slice(2);

const says = (page, selector, hasText) => page.locator(selector, { hasText }).waitFor({ state: "attached" });
const getJson = async (page, path) => (await page.request.get(url + path)).json();

/** The page hears the real status, but for these members. */
const alterStatus = (page, members) =>
  page.route("**/v1/status*", async (route) => route.fulfill({ json: { ...(await getJson(page, "/v1/status")), ...members } }));

/** How many separate runs of columns of the cells' picture have anything drawn. */
function countFires() {
  const canvas = document.querySelectorAll("#map canvas")[1];
  const { data, width } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
  const isDrawn = new Uint8Array(width);
  for (let pixel = 0; pixel < data.length / 4; pixel++) isDrawn[pixel % width] |= data[4 * pixel + 3] > 0;
  return isDrawn.filter((one, x) => one && !isDrawn[x - 1]).length;
}

const CASES = {
  async troubles(page) {
    await page.goto(url);
    await says(page, "#state", "running");
    await alterStatus(page, { state: "running", lateness_ms: 20_197 });
    await says(page, "#state.troubled", "running, 20 s late");
    await page.unrouteAll({ behavior: "ignoreErrors" });
    process.kill(Number(words[0]), "SIGSTOP");
    try {
      await says(page, "#banner:not([hidden])", /store \d on .* is silent/);
      await says(page, "#state", "degraded");
    } finally {
      process.kill(Number(words[0]), "SIGCONT");
    }
    await page.locator("#state", { hasNotText: "degraded" }).waitFor();
  },

  /** The fire was lit at (500, 500), and has long passed the cells that were its front in tick 20. */
  async front(page) {
    const { columns, rows } = await getJson(page, "/v1/cells?x=500&y=500&width=60&height=1");
    const [x] = rows.findLast((row) => row[columns.indexOf("arrival_s")] > 0 && row[columns.indexOf("arrival_s")] < 21 * 40);
    await page.goto(`${url}/#view=${x},500,30&tick=20&pin=${x},500`);
    await says(page, "#probe-values", /flaming/i);
    await says(page, "#probe-values", /smoke.*not known/i);
  },

  async young_fires(page) {
    await page.setViewportSize({ width: 390, height: 700 });
    await page.goto(`${url}/#view=1500,1500,3000&tick=20&layers=fire`);
    await says(page, "#frame", /^tick 20 .* square$/);
    await awaitBackdrop(page);
    await page.waitForFunction(`(${countFires})() === 3`, null, { polling: 200 });
  },

  async early_perimeter(page) {
    await page.goto(`${url}/#tick=20`);
    await says(page, "#frame", "tick 20 ");
    await page.click("#download");
    const [download] = await Promise.all([page.waitForEvent("download"), page.click("#files >> text=Perimeter")]);
    const { resolution_m, cut_off } = JSON.parse(readFileSync(await download.path())).features[0].properties;
    assert.deepEqual([resolution_m, cut_off], [10, "no"]);
  },

  async gateway_down(page) {
    await page.goto(url);
    await says(page, "#figure-elapsed", "2:13:20");
    await says(page, "#frame", "tick");
    await page.context().setOffline(true);
    await page.fill("#time", "20");
    await says(page, "#frame", "tick 20 ");
    await says(page, "#figure-elapsed", "0:14:00");
    await says(page, "#figure-burnt", "not known");
  },

  /** The run is paused before that tick. */
  async link_ahead(page) {
    const tick = (await getJson(page, "/v1/status")).tick + 30;
    await page.goto(`${url}/#tick=${tick}`);
    await says(page, "#time-note", "not the link’s time");
    await says(page, "#frame", "tick");
    assert.match(page.url(), new RegExp(`tick=${tick}\\b`));
    await page.request.post(`${url}/v1/resume`);
    await says(page, "#time-note", "From arrival times");
    await says(page, "#frame", `tick ${tick.toLocaleString("en")} `);
  },

  async branch(page) {
    await page.goto(`${url}/#tick=20`);
    await says(page, "#origin:not([hidden])", "a branch from 0:33:20");
    await says(page, "#figure-burnt dd", new RegExp(`^${words[0]} ha`));
    await says(page, "#figure-wind", "calm");

    // As in a replay, a step in time blanks no figure. The page's clock stands still, so that none grows old.
    await page.evaluate(() => {
      const now = performance.now();
      performance.now = () => now;
    });
    await page.fill("#time", "21");
    await says(page, "#figure-elapsed", "0:14:40");
    await says(page, "#figure-wind", "calm");
    await page.route("**/v1/weather?*", () => {});
    await page.fill("#time", "22");
    const figures = await page.waitForFunction(() => {
      const { textContent } = document.getElementById("headline");
      return textContent.includes("0:15:20") && textContent;
    });
    assert.doesNotMatch(await figures.jsonValue(), /not known/);
  },

  /** The run is paused, so both ignitions share a tick. The first is on burnt ground. */
  async two_ignitions(page) {
    await page.goto(`${url}/#view=500,500,600`);
    await says(page, "#frame", "tick");
    const { x, y, width, height } = await page.locator("#map").boundingBox();
    for (const share of [0.5, 0.9]) {
      await page.click("#ignite");
      await page.mouse.click(x + share * width, y + height / 2);
      await Promise.all([page.waitForResponse((answer) => answer.request().method() === "POST"), agree(page)]);
    }
    await page.request.post(`${url}/v1/resume`);
    await says(page, "#notices", "nothing caught fire");
    await page.mouse.click(x + width / 2, y + height / 2);
    await says(page, "#probe-values b", "°");
    const where = await page.textContent("#probe-values b");
    assert.ok((await page.textContent("#notices")).includes(`Ignite at ${where}: nothing caught fire`));
  },
};

withPage(async (page) => {
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.stack));
  page.setDefaultTimeout(Number(process.env.PATIENCE_MS ?? 180_000));
  await CASES[name](page);
  assert.deepEqual(errors, []);
});
