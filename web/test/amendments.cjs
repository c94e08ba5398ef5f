// What the page says around an amendment: node amendments.cjs URL CASE. See test_map_amendments.py.
const assert = require("node:assert/strict");
const { agree, hasColour, shows, withPage } = require("./browser.cjs");

const [url, name] = process.argv.slice(2);
const MARK = [0x67, 0xe8, 0xf9];

async function open(page, view = "") {
  await page.goto(`${url}/#${view}`);
  await shows(page, "#frame", "tick");
}

async function askToUndo(page, hasText) {
  await page.click("#undo:visible");
  await page.locator("#inputs[open] button", { hasText }).click();
  await page.locator("#confirm[open]").waitFor();
}

async function undo(page, hasText) {
  await askToUndo(page, hasText);
  await Promise.all([page.waitForEvent("load"), agree(page)]);
}

/** Holds back the requests for a path. Returns the function that lets them go, and a promise of the first. */
async function hold(page, pattern) {
  let release, noteFirst;
  const [released, first] = [new Promise((resolve) => (release = resolve)), new Promise((resolve) => (noteFirst = resolve))];
  await page.route(pattern, async (route) => {
    noteFirst();
    await released;
    await route.fallback().catch(() => {});
  });
  return { release, first };
}

const CASES = {
  async paused(page) {
    await open(page);
    await page.route("**/v1/table*", (route) => route.fulfill({ status: 404, json: { detail: "no such epoch" } }));
    await undo(page, "Firebreak");
    await shows(page, "#frame", "tick");
    await shows(page, "#state", "paused");
    await shows(page, "#origin", /^amended after /);
  },

  async branch(page) {
    await open(page);
    const [branch] = (await (await shows(page, "#origin", "a branch from")).textContent()).split(", amended");
    await undo(page, "Ignition");
    const [, first] = (await (await shows(page, "#origin", "amended from")).textContent()).split("amended from");
    assert.equal(await page.textContent("#origin"), `${branch}, amended from${first}`);
    await undo(page, "Firebreak");
    assert.equal(await (await shows(page, "#origin", "2 amendments")).textContent(), `${branch}, amended from${first} (2 amendments)`);
  },

  async no_picture(page) {
    await open(page);
    assert.equal(await page.isVisible("#no-picture"), false);
    const cells = await hold(page, "**/v1/cells*");
    await undo(page, "Firebreak");
    await shows(page, "#notices", "The run has been amended");
    assert.equal(await page.isVisible("#no-picture"), true);
    cells.release();
    await shows(page, "#frame", "tick");
    assert.equal(await page.isVisible("#no-picture"), false);
  },

  /** The second tab's request arrives only when that tab has seen the new run. */
  async two_tabs(page) {
    const other = await page.context().browser().newPage();
    other.setDefaultTimeout(0);
    await Promise.all([open(page), open(other)]);
    const amend = await hold(page, "**/v1/amend");
    await askToUndo(page, "Firebreak");
    await agree(page);
    await amend.first;
    const { run } = await (await page.request.get(`${url}/v1/status`)).json();
    const isOfNewRun = async (reply) => reply.url().endsWith("v1/status") && ![run, null].includes((await reply.json().catch(() => ({ run }))).run);
    const loaded = page.waitForEvent("load");
    await Promise.all([page.waitForResponse(isOfNewRun), undo(other, "Ignition")]);
    amend.release();
    await loaded;
    await shows(page, "#notices", "The run has been amended");
    const refusal = page.locator("#notices p", { hasText: /Not taken back: Firebreak.*Somebody else/ });
    assert.equal(await refusal.count(), 1);
    await refusal.locator("button").click();
    await page.reload();
    await shows(page, "#frame", "tick");
    assert.equal(await refusal.count(), 0);
  },

  async line_in_view(page) {
    await open(page, "view=280,280,10");
    assert.equal(await page.evaluate(hasColour, MARK), false);
    await askToUndo(page, "Firebreak");
    await page.waitForFunction(hasColour, MARK);
  },

  /** A gateway that has no tick yet would report the weather of tick 0. */
  async wind(page) {
    let statuses = 0;
    const ticks = await hold(page, "**/v1/ticks*");
    await page.route("**/v1/status*", async (route) => {
      const response = await route.fetch();
      if (++statuses === 6) ticks.release();
      await route.fulfill({ response, json: { ...(await response.json()), ...(statuses < 6 && { tick: null }) } });
    });
    await page.addInitScript(() => {
      window.winds = new Set();
      const note = () => window.winds.add(document.querySelector("#figure-wind dt")?.textContent);
      addEventListener("DOMContentLoaded", () => new MutationObserver(note).observe(document.getElementById("headline"), { childList: true }));
    });
    await open(page);
    await shows(page, "#figure-wind", "set by hand");
    assert.equal(await page.evaluate(() => window.winds.has("wind, as forecast")), false);
  },

  async no_reserve(page) {
    await open(page, "cluster=1");
    await shows(page, "#figure-reserve", "ms");
    await page.route("**/v1/status*", async (route) => {
      const response = await route.fetch();
      await route.fulfill({ response, json: { ...(await response.json()), state: "halted", reserve_ms: 693 } });
    });
    await shows(page, "#state", "halted");
    assert.equal(await page.textContent("#figure-reserve dd"), "–");
  },
};

withPage((page) => CASES[name](page).finally(() => page.unrouteAll({ behavior: "ignoreErrors" })));
