// What the page says of what-ifs, and of forecasts that have grown old: node what_ifs.cjs URL CASE. See test_map_what_ifs.py.
const assert = require("node:assert/strict");
const { hasColour, shows, withPage } = require("./browser.cjs");

const [url, name] = process.argv.slice(2);
const TRIED = [0xfd, 0xe0, 0x47];
const PHONE = { viewport: { width: 390, height: 800 } };

async function open(page, view = "panel=forecast") {
  await page.goto(`${url}/#${view}`);
  await page.locator("#frame", { hasText: "tick" }).waitFor({ state: "attached" });
}

async function tryBreak(page, x) {
  await page.click("#firebreak");
  await page.mouse.click(x, 300);
  await page.mouse.click(x, 500);
  await page.click("#end-line");
  await page.locator("#confirm[open] #confirm-try").press("Enter");
  await page.waitForFunction(() => document.activeElement.id === "compute");
}

/** The first and last column of the map that have a tried line's colour, once it has been drawn anew. */
const triedColumns = (page) =>
  page.evaluate(async ([red, green, blue]) => {
    for (let n = 0; n < 2; n++) await new Promise(requestAnimationFrame);
    const columns = [...document.querySelectorAll("#map canvas")].flatMap((canvas) => {
      const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
      const found = new Set();
      for (let at = 0; at < data.length; at += 4)
        if (data[at] === red && data[at + 1] === green && data[at + 2] === blue) found.add((at / 4) % canvas.width);
      return [...found];
    });
    return columns.length ? [Math.min(...columns), Math.max(...columns)] : null;
  }, TRIED);

const CASES = {
  async tried_lines(page) {
    await open(page, "panel=forecast&view=60,140,120");
    await page.fill("[name=hours]", "0.5");
    await tryBreak(page, 500);
    assert.equal(await triedColumns(page), null);
    await page.click("#compute");
    await page.waitForFunction(hasColour, TRIED);
    const computed = await triedColumns(page);
    assert.ok(computed[1] - computed[0] > 30, "the line has no label");
    await tryBreak(page, 800);
    assert.deepEqual(await triedColumns(page), computed);

    await page.click("#outlook-views >> text=As it is");
    assert.equal(await triedColumns(page), null);
    await page.waitForURL(/fire=real/);
    await page.reload();
    await shows(page, "#outlook-views [aria-pressed=true]", "As it is");
    assert.equal(await triedColumns(page), null);
    await page.click("#outlook-close");
    assert.equal(await triedColumns(page), null);
  },

  async too_late(page) {
    await open(page);
    await tryBreak(page, 500);
    await page.fill("#tried input", "5");
    await page.fill("[name=hours]", "3");
    await page.click("#compute");
    await page.locator("#outlook:not([hidden]), #order-problem:not(:empty)").waitFor();
    assert.match(await page.textContent("#order-problem"), /begins after the forecast ends/);
  },

  /** The status is as that of a run that follows the clock, and has fallen behind it. */
  async from_the_present(page) {
    await page.route("**/v1/status*", async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), present_tick: 500 } }));
    await open(page);
    await tryBreak(page, 500);
    await page.fill("#tried input", "1");
    await page.fill("[name=hours]", "3");
    const { tick_s } = await (await page.request.get(`${url}/v1/model`)).json();
    const [order] = await Promise.all([page.waitForRequest((one) => one.method() === "POST"), page.click("#compute")]);
    assert.equal(order.postDataJSON().inputs[0].tick, 501 + 3600 / tick_s);
    await page.unrouteAll({ behavior: "ignoreErrors" });
  },

  async cut_off(page) {
    const json = { ...(await (await page.request.get(`${url}/v1/status`)).json()), state: "halted", leader: null };
    await page.route(`${url}/v1/status*`, (route) => route.fulfill({ json }));
    await open(page);
    await page.locator("#state", { hasText: "paused" }).waitFor();
    await page.fill("[name=hours]", "0.1");
    const [order] = await Promise.all([page.waitForRequest((one) => one.method() === "POST"), page.click("#compute")]);
    assert.equal(order.url(), `${json.other_gateways[0]}/v1/forecasts`);
    await shows(page, "#outlook-title", "Forecast until");
  },

  async passed(page) {
    await open(page);
    await shows(page, "#towns", "Near");
    await page.locator("#outlook").waitFor();
    assert.match(await page.textContent("#outlook-title"), /which the run has passed/);
    assert.doesNotMatch(await page.textContent("#towns"), /not reached/);
    await page.locator("#outlooks option").first().waitFor({ state: "attached" });
    const names = await page.locator("#outlooks option").allTextContents();
    assert.deepEqual([new Set(names).size, names.filter((one) => one.startsWith("Passed")).length], [4, 3]);
  },

  async town_nearby(page) {
    await open(page);
    await page.locator("#outlook").waitFor();
    await page.click("#towns >> text=Beside");
    const card = await shows(page, "#probe", "Beside");
    assert.match(await card.textContent(), /and its surroundings.*reached, but not at this spot/);
  },

  async cancelled(page) {
    await open(page);
    await page.selectOption("[name=members]", "100");
    await page.fill("[name=hours]", "72");
    const [reply] = await Promise.all([page.waitForResponse((one) => one.request().method() === "POST"), page.click("#compute")]);
    await page.request.post(`${url}/v1/forecasts/${(await reply.json()).id}/cancel`);
    await shows(page, "#order-problem", "Somebody else has cancelled");
  },

  async phone(page) {
    await open(page, "panel=forecast&tick=3");
    await page.locator("#time-note:not(:empty)").waitFor({ state: "attached" });
    assert.equal(await page.isVisible("#time-note"), true);
    await page.click("#firebreak");
    const [form, map] = await Promise.all(["#firebreak-options", "#map"].map((id) => page.locator(id).boundingBox()));
    assert.ok(form.y + form.height < map.y + map.height / 3, "the form covers the middle of the map");
    assert.equal(await page.isVisible("#forecasts"), false);
  },
};

withPage(CASES[name], name === "phone" ? PHONE : {});
