// Checks that the map page states only what it knows: node statements.cjs URL CASE [PID]. See test_map_statements.py.
const assert = require("node:assert/strict");
const { chromium } = require("playwright-core");
const { agree } = require("./browser.cjs");

const [url, name, gatewayPid] = process.argv.slice(2);
const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 180_000);

/** A toast soon fades, so text counts whether or not it shows. */
const says = (page, selector, hasText) => page.locator(selector, { hasText }).waitFor({ state: "attached" });

async function open(page) {
  await page.goto(url);
  await says(page, "#frame", "tick");
}

async function inputLog(page) {
  let answer;
  while (!(answer = await page.request.get(`${url}/v1/inputs`)).ok());
  return (await answer.text()).split("\n").flatMap((line) => (line ? [JSON.parse(line).input] : []));
}

async function drawBreak(page) {
  await page.mouse.click(380, 300);
  await page.mouse.dblclick(450, 380, { delay: 20 });
}

function hasMarks(wanted) {
  const isMarked = (canvas) =>
    new Uint32Array(canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data.buffer).includes(
      0xfff9e867,
    );
  return [...document.querySelectorAll("#map canvas")].some(isMarked) === wanted;
}

async function expectWind(page, words, from, speed) {
  await page.click("#wind");
  await says(page, "#wind-options", words);
  const values = await Promise.all(["from_deg", "speed_m_s"].map((field) => page.inputValue(`[name=${field}]`)));
  assert.deepEqual(values, [from, speed]);
  assert.equal(await page.locator("#vane:visible").evaluate(({ style }) => style.rotate), `${from}deg`);
}

const CASES = {
  async wind(page) {
    await open(page);
    await expectWind(page, "3.5 m/s from 45°, as forecast", "45", "3.5");
    await page.fill("[name=from_deg]", "330");
    await page.fill("[name=speed_m_s]", "5");
    await page.click("text=Turn the wind");
    await agree(page);
    await says(page, "#toast", "Wind: takes effect");
    await open(page);
    await expectWind(page, "5 m/s from 330°, set by hand", "330", "5");
    await says(page, "#figure-wind", /set by hand.*5\.0 m\/s from NNW/);

    await page.click("#lift_wind");
    await agree(page);
    await says(page, "#figure-wind", /as forecast.*3\.5 m\/s from NE/);
    assert.deepEqual((await inputLog(page)).at(-1), { kind: "lift_wind" });

    await page.route("**/v1/inputs", (route) => route.fulfill({ json: { tick: 0, input: { kind: "forecast" } } }));
    await says(page, "#wind-now", "not known");

    await page.route("**/v1/inputs", (route) => route.abort());
    await open(page);
    await page.click("#wind");
    await says(page, "#wind-options", "not known");
    await says(page, "#figure-wind", "not known");
    assert.deepEqual([await page.inputValue("[name=from_deg]"), await page.isVisible("#vane")], ["", false]);
  },

  async lake(page) {
    await open(page);
    await page.click("#ignite");
    await page.mouse.click(400, 300);
    await agree(page);
    await says(page, "#notices", /Ignite: refused.*the ground there does not burn/);
    assert.deepEqual(await inputLog(page), []);
    await page.keyboard.press("Escape");
    await page.waitForFunction(hasMarks, false, { polling: 200 });
  },

  async burnt_ground(page) {
    // The page would move the map to the fire. Its search begins with all of the landscape, at 128 patches across.
    const isSearch = ({ searchParams: query }) => query.get("step") > 1 && query.get("width") / query.get("step") <= 128;
    await page.route(isSearch, () => {});
    await open(page);
    await page.click("#ignite");
    await page.fill("[name=radius_m]", "900");
    await page.mouse.click(400, 300);
    await agree(page);
    await says(page, "#toast", "Ignite: takes effect");
    const first = await page.textContent("#toast");
    // Two inputs may share a tick, and the ground would then not have burnt yet.
    const lit = first.match(/in tick ([\d,]+)/)[1].replaceAll(",", "");
    while (!(await page.request.get(`${url}/v1/cells?x=0&y=0&width=1&height=1&min_tick=${lit}`)).ok());
    await page.click("#ignite");
    await page.fill("[name=radius_m]", "30");
    await page.mouse.click(410, 300);
    await agree(page);
    await page.locator("#toast", { hasNotText: first }).waitFor({ state: "attached" });
    const [when] = (await page.textContent("#toast")).match(/in tick [\d,]*\d/);
    await says(page, "#notices", `nothing caught fire ${when}.`);
    assert.equal(await page.locator("#notices p").count(), 1);
    await page.keyboard.press("Escape");
    await page.evaluate(() => new Promise((drawn) => requestAnimationFrame(() => requestAnimationFrame(drawn))));
    await page.waitForFunction(hasMarks, true, { polling: 200 });
  },

  async cut_network(page) {
    await open(page);
    const keys = [];
    const isInput = (request) => request.method() === "POST" && request.postDataJSON().kind === "firebreak";
    page.on("request", (request) => isInput(request) && keys.push(request.headers()["idempotency-key"]));
    await page.context().setOffline(true);
    await page.click("#firebreak");
    await drawBreak(page);
    await agree(page);
    await says(page, "#notices", "Firebreak: not confirmed yet");
    await page.click("#ignite");
    await page.mouse.click(400, 250);
    await agree(page);
    await page.waitForEvent("requestfailed", () => keys.length > 4);
    await page.context().setOffline(false);
    await says(page, "#toast", "Ignite: takes effect");
    assert.deepEqual(
      (await inputLog(page)).map(({ kind }) => kind),
      ["firebreak", "ignite"],
    );
    assert.equal(new Set(keys).size, 1);
    assert.doesNotMatch(await page.textContent("#notices"), /sending/);
  },

  async killed_gateway(page) {
    await open(page);
    await page.click("#cluster");
    await says(page, "#figures", /cells\d/);
    await says(page, "#headline", /\d ha/);
    await page.evaluate(() => {
      const lists = [...document.querySelectorAll(".figures")];
      window.seen = [];
      const textOf = (list) => `${getComputedStyle(list, "::before").content} ${list.textContent}`;
      const observer = new MutationObserver(() => window.seen.push(lists.map(textOf).join()));
      for (const list of lists) observer.observe(list, { childList: true, attributes: true });
    });
    // A new gateway is ignorant only for a moment, which a poll may miss. So its first answer is given for longer.
    const status = await (await page.request.get(`${url}/v1/status`)).json();
    const nothing = { run: null, leader: null, tick: null, saved_tick: null, cells: 0, epoch: 0, workers: [] };
    const json = { ...status, ...nothing, state: "starting", reason: "waiting for a leader" };
    process.kill(Number(gatewayPid), "SIGKILL");
    await page.route("**/v1/status", (route) => route.fulfill({ json }));
    await says(page, "#banner", json.reason);
    const seen = await page.evaluate(() => window.seen);
    for (const figures of seen) assert.doesNotMatch(figures, /0:00:00|cells[0–]|workers0/);
    assert.match(seen.at(-1), /last known.*last known/);
    await page.unroute("**/v1/status");
    await page.locator("#figures:not(.old)").waitFor();
    await page.context().setOffline(true);
    await page.locator("#figures.old").waitFor();
  },

  async empty_field(page) {
    await open(page);
    await page.click("#firebreak");
    await page.fill("[name=width_m]", "");
    await drawBreak(page);
    await says(page, "#toast", "Firebreak: not sent. Width");
    await page.click("#ignite");
    await page.fill("[name=radius_m]", "");
    await page.mouse.click(400, 250);
    await says(page, "#toast", "Ignite: not sent. Radius");
    assert.deepEqual(await inputLog(page), []);
  },

  /** The fire reaches the edge far outside the view. */
  async edge(page) {
    await page.goto(`${url}/#view=800,200,50`);
    await says(page, "#frame", "tick");
    const warning = page.locator("#notices p", { hasText: "edge of the landscape" });
    await warning.waitFor({ timeout: PATIENCE_MS / 4 });
    await page.fill("#time", "1");
    await warning.waitFor({ state: "detached" });
  },

  async pin_in_a_cut(page) {
    await open(page);
    await page.route("**/v1/cells?*width=1&*", (route) => route.abort());
    await page.mouse.click(500, 350);
    await says(page, "#probe-values", "Failed to fetch");
    await page.unrouteAll();
    await says(page, "#probe-values b", "°");
  },

  async queued_wind(page) {
    await open(page);
    await page.click("#wind");
    await page.fill("[name=from_deg]", "330");
    await page.fill("[name=speed_m_s]", "5");
    await page.click("text=Turn the wind");
    await agree(page);
    await says(page, "#toast", "Wind: takes effect");
    await page.reload();
    await says(page, "#figure-wind", /change queued.*calm/);
    await page.click("#wind");
    await says(page, "#wind-now", /calm, as forecast. Queued for tick [\d,]+: 5 m\/s from 330°/);
  },

  async double_confirmation(page) {
    await open(page);
    await page.click("#ignite");
    await page.mouse.click(400, 300);
    await page.locator("#confirm-yes").waitFor();
    await page.evaluate(() => document.querySelector("#map").addEventListener("pointerdown", () => (window.reached = true)));
    const { x, y } = await page.locator("#confirm-yes").boundingBox();
    // The presses bring their own time, so they are a double click however busy the machine is.
    const [input, timestamp] = [await page.context().newCDPSession(page), Date.now() / 1000];
    for (const clickCount of [1, 2]) {
      for (const type of ["mousePressed", "mouseReleased"])
        await input.send("Input.dispatchMouseEvent", { type, x: x + 9, y: y + 9, button: "left", clickCount, timestamp });
    }
    await says(page, "#toast", "Ignite: takes effect");
    assert.equal(await page.evaluate(() => window.reached), undefined);
  },

  async small_screens(page) {
    for (const [width, height] of [[360, 640], [667, 340]]) {
      await page.goto("about:blank");
      await page.setViewportSize({ width, height });
      await page.goto(`${url}/#view=500.5,500.5,20`);
      await says(page, "#frame", "tick");
      await page.mouse.click(width * 0.6, height * 0.55);
      await page.locator("#probe dl").waitFor();
      await page.waitForFunction(() => {
        const [pin, card, list] = ["#pin", "#probe", "#messages"].map((id) => document.querySelector(id).getBoundingClientRect());
        const isWhole = card.top >= list.top && card.bottom <= list.bottom + 1;
        return isWhole && pin.width > 0 && (pin.right < card.left || pin.bottom < card.top);
      }, null, { polling: 200 });
    }
  },

  async finished(page) {
    await open(page);
    await page.click("#cluster");
    for (const button of ["Pause", "Resume"]) {
      await page.evaluate(() => (document.querySelector("#toast").textContent = ""));
      await page.click(`#pause:has-text("${button}")`);
      await says(page, "#toast", /./);
      assert.equal(await page.textContent("#toast"), "The run has finished");
      while (!(await page.request.post(`${url}/v1/pause`)).ok());
    }
  },
};

async function main() {
  const browser = await chromium.launch({ executablePath: "/usr/bin/chromium" });
  try {
    const page = await browser.newPage({ viewport: { width: 1000, height: 700 } });
    page.setDefaultTimeout(PATIENCE_MS);
    const errors = [];
    page.on("pageerror", (error) => errors.push(error.stack));
    await CASES[name](page);
    assert.deepEqual(errors, []);
  } finally {
    await browser.close();
  }
}

main();
