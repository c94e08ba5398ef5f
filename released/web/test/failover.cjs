// Loses the gateway that served the map page: node failover.cjs URL PID SIGNAL. tests/cluster/test_map.py runs it.
const assert = require("node:assert/strict");
const { agree, expectToast, resume, withPage } = require("./browser.cjs");

const [url, pid, signal] = process.argv.slice(2);

const tickIn = (selector) => Number(document.querySelector(selector).textContent.match(/[\d,]+/)[0].replace(/,/g, ""));

async function awaitTicks(page, selector, count) {
  const from = await page.evaluate(tickIn, selector);
  while ((await page.evaluate(tickIn, selector)) < from + count) await page.waitForTimeout(50);
}

/** Notes each window as it is asked for. By the time of its answer, another may have shown a later tick. */
function recordWindows() {
  const send = window.fetch;
  window.windows = [];
  window.fetch = (target, options) => {
    const { origin, pathname, searchParams } = new URL(target, location.href);
    const shown = Number(document.getElementById("frame").textContent.match(/[\d,]+/)?.[0].replace(/,/g, "") ?? 0);
    if (pathname === "/v1/cells" && origin !== location.origin)
      window.windows.push({ minTick: Number(searchParams.get("min_tick")), shown });
    return send(target, options);
  };
}

withPage(async (page) => {
  const [errors, streams] = [[], new Set()];
  page.on("pageerror", (error) => errors.push(error.stack));
  page.on("response", (response) => {
    const { origin, pathname } = new URL(response.url());
    if (pathname === "/v1/ticks" && response.ok()) streams.add(origin);
  });
  // A local cluster ignores the token, but with one the browser asks the other gateway for permission first.
  await page.addInitScript(() => sessionStorage.setItem("token", "secret"));
  await page.addInitScript(recordWindows);
  await page.goto(url);
  await page.locator("#frame", { hasText: "tick" }).waitFor();
  while (streams.size < 2) await page.waitForTimeout(50);

  process.kill(Number(pid), signal);
  await awaitTicks(page, "#frame", 30);
  await page.click("#wind");
  await page.locator("#wind-now", { hasText: "In tick" }).waitFor();
  await expectToast(page, "Wind: takes effect in tick", () => page.click("text=Turn the wind").then(() => agree(page)));
  await page.click("#cluster");
  await expectToast(page, "Pausing", () => page.click("#pause"));
  await page.locator("#banner", { hasText: "paused" }).waitFor();
  await resume(page);

  // With no status to go by, only a tick stream can advance the tick that is shown.
  await page.route("**/v1/status", (route) => route.abort());
  await page.locator("#state", { hasText: "offline" }).waitFor();
  await awaitTicks(page, "#figure-tick dd", 10);
  const windows = await (await page.waitForFunction(() => window.windows.length && window.windows)).jsonValue();
  const backwards = windows.filter(({ minTick, shown }) => minTick < shown);
  assert.deepEqual({ errors, backwards }, { errors: [], backwards: [] });
});
