// Checks that the map page shows what is so: node truthful.cjs URL CASE. tests/cluster/test_map.py runs it.
const assert = require("node:assert/strict");
const { chromium } = require("playwright-core");
const { agree } = require("./browser.cjs");

const [url, name] = process.argv.slice(2);
const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 180_000);
const VIEWPORT = { width: 1000, height: 700 };

const shows = (page, selector, hasText) => page.locator(selector, { hasText }).waitFor();
const never = () => {};

async function open(context, prepare = never) {
  const page = await context.newPage();
  page.setDefaultTimeout(PATIENCE_MS);
  await prepare(page);
  await page.goto(url);
  await shows(page, "#frame", "tick");
  return page;
}

async function chooseWind(page) {
  await page.click("#wind");
  await shows(page, "#wind-now", "In tick");
}

async function turnWind(page, fields = {}) {
  await chooseWind(page);
  for (const [field, value] of Object.entries(fields)) await page.fill(`[name=${field}]`, value);
  await page.locator("text=Turn the wind").press("Enter");
  await page.locator("#confirm[open] #confirm-yes").press("Enter");
}

/** Changes the JSON that the page gets from a route. */
const alter = (page, route, change) =>
  page.route(route, async (request) => request.fulfill({ json: change(await (await request.fetch()).json()) }));

/** Whether a pixel at this place on the page has the colour of the marks. */
function isMarked([x, y]) {
  return [...document.querySelectorAll("#map canvas")].some((canvas) => {
    const { left, top, width } = canvas.getBoundingClientRect();
    const [column, row] = [x - left, y - top].map((pixels) => (pixels * canvas.width) / width);
    return canvas.getContext("2d").getImageData(column, row, 1, 1).data.join() === "103,232,249,255";
  });
}

/** The page would move the map to the fire. Its search begins with all of the landscape, at 128 patches across. */
const holdStill = (page) =>
  page.route(({ pathname, searchParams: query }) => {
    const across = query.get("width") / query.get("step");
    return pathname.endsWith("v1/cells") && across <= 128;
  }, never);

const CASES = {
  async dense_screen(context) {
    const page = await open(context, holdStill);
    await page.click("#ignite");
    await page.mouse.click(400, 300);
    await agree(page);
    await shows(page, "#toast", "Ignite: takes effect");
    await page.locator("#ignite-options").waitFor({ state: "hidden" });
    await page.evaluate(() => new Promise((drawn) => requestAnimationFrame(() => requestAnimationFrame(drawn))));
    await page.waitForFunction(isMarked, [400, 300], { polling: 200 });
  },

  async double_click(context) {
    const page = await open(context);
    const sent = [];
    page.on("request", (request) => request.method() === "POST" && sent.push(request.postDataJSON().kind));
    await page.click("#ignite");
    await page.mouse.click(400, 300);
    await page.click("#confirm[open] #confirm-no");
    await page.mouse.dblclick(400, 300);
    await page.locator("#confirm").waitFor();
    assert.deepEqual(sent, []);
    await agree(page);
    await shows(page, "#toast", "Ignite: takes effect");
    assert.equal(await page.getAttribute("#ignite", "aria-pressed"), "false");
    await chooseWind(page);
    await page.dblclick("text=Turn the wind");
    await shows(page, "#confirm", "replaces the forecast");
    await page.dblclick("#confirm-yes");
    await shows(page, "#toast", "Wind: takes effect");
    assert.deepEqual(sent, ["ignite", "wind"]);
  },

  async keys(context) {
    const page = await open(context);
    const keys = [];
    /** Sends the same wind, whose attempts get these answers. */
    const send = async (statuses, words) => {
      await page.route(
        "**/v1/inputs",
        (route) => {
          if (route.request().method() !== "POST") return route.fallback();
          keys.push(route.request().headers()["idempotency-key"]);
          return route.fulfill({ status: statuses.shift(), json: { tick: 7, detail: `answer ${keys.length}` } });
        },
      );
      // A toast soon fades, so its text is read whether or not it shows.
      await page.evaluate(() => (document.querySelector("#toast").textContent = ""));
      await turnWind(page);
      await page.locator("#toast, #notices", { hasText: words }).waitFor({ state: "attached" });
    };
    await send([503, 503, 503, 200], /takes effect in tick 7/);
    await send([400], /refused. answer 5/);
    await send([503, 429, 200], /takes effect in tick 7/);
    assert.deepEqual(
      keys.map((key) => keys.indexOf(key)),
      [0, 0, 0, 0, 4, 5, 5, 5],
    );
  },

  async wind_turned_back(context) {
    const page = await open(context);
    const turn = () => turnWind(page, { from_deg: "270", speed_m_s: "8" });
    const inputs = new URL("v1/inputs", page.url()).href;
    let losesAnswers = true;
    await page.route(inputs, async (route) => {
      if (!losesAnswers || route.request().method() !== "POST") return route.fallback();
      await route.fetch();
      return route.fulfill({ status: 503, json: { detail: "the answer was lost" } });
    });
    await turn();
    await shows(page, "#notices", "not confirmed yet");
    const headers = { "Idempotency-Key": "a colleague's" };
    const data = { kind: "wind", speed_m_s: 1.5, from_deg: 13 };
    await chooseWind(page);
    await page.locator("[name=from_deg]").selectText();
    while (!(await page.request.post(inputs, { headers, data })).ok());
    await page.waitForFunction(() => document.querySelector("[name=speed_m_s]").value === "1.5");
    await page.keyboard.type("27");
    assert.equal(await page.inputValue("[name=from_deg]"), "27");
    await page.keyboard.press("Escape");
    await turn();
    losesAnswers = false;
    await page.locator("#notices:empty").waitFor({ state: "attached" });
    let log;
    while (!(log = await page.request.get(inputs)).ok());
    const winds = (await log.text()).trim().split("\n");
    const [first, second, third] = winds.map((line) => JSON.parse(line).input);
    assert.deepEqual([winds.length, second, third], [3, data, first]);
  },

  async silent_gateway(context) {
    const page = await open(context);
    await shows(page, "#state", "running");
    await page.route("**/v1/**", never);
    await shows(page, "#state", "offline");
  },

  async silent_queries(context) {
    const page = await open(context);
    await page.route("**/v1/cells*", never);
    await shows(page, "#banner", "the picture is still that of tick");
  },

  async another_run(context) {
    const page = await open(context);
    const reloaded = page.waitForEvent("load");
    const status = await (await page.request.get(`${url}/v1/status`)).json();
    await page.route("**/v1/status", (route) => route.fulfill({ json: { ...status, run: "another" } }));
    await reloaded;
  },

  async gateway_behind(context) {
    const page = await open(context);
    const minTickOf = (request) => Number(new URL(request.url()).searchParams.get("min_tick") ?? NaN);
    await page.waitForRequest((request) => minTickOf(request) >= 10);
    const status = await (await page.request.get(`${url}/v1/status`)).json();
    const json = { ...status, tick: 1, leader: 0 };
    const asked = [];
    page.on("request", (request) => asked.push(minTickOf(request)));
    // A window that was answered would raise `min_tick` again.
    await page.route("**/v1/cells*", (route) => route.abort());
    await page.route("**/v1/status", (route) => route.fulfill({ json }), { times: 1 });
    for (let polls = 0; polls < 3; polls++) await page.waitForResponse("**/v1/status");
    await page.waitForRequest("**/v1/cells*");
    assert.ok(!asked.includes(1), "one old status took the page back");
    await page.route("**/v1/status", (route) => route.fulfill({ json }));
    await page.waitForRequest((request) => minTickOf(request) === 1);
  },

  async six_streams(context) {
    const page = await open(context);
    // As five more tabs would.
    await page.evaluate(async () => {
      window.others = await Promise.all([1, 2, 3, 4, 5].map((n) => fetch(`v1/ticks?from=${n}`)));
    });
    for (let frames = 0; frames < 5; frames++) {
      const shown = await page.textContent("#frame");
      await page.locator("#frame", { hasNotText: shown }).waitFor();
    }
  },

  async longitude_180(context) {
    const lon_lat = [179.9, -179.9, 179.9, -179.9].map((lon) => [lon, 50]);
    const across = (model) => ({ ...model, place: { ...model.place, lon_lat } });
    const page = await open(context, (fresh) => alter(fresh, "**/v1/model", across));
    await page.mouse.click(400, 300);
    await shows(page, "#probe", "° N");
    assert.match(await page.textContent("#probe"), /N, (179\.9\d+|180\.0000)° [EW]/);
  },
};

async function main() {
  const browser = await chromium.launch({ executablePath: "/usr/bin/chromium" });
  try {
    const deviceScaleFactor = name === "dense_screen" ? 2 : 1;
    await CASES[name](await browser.newContext({ viewport: VIEWPORT, deviceScaleFactor }));
  } finally {
    await browser.close();
  }
}

main();
