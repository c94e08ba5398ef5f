// Times the page and its forecasts on a live run, and that run's ticks meanwhile: node timing.cjs URL HOURS. It is no test.
const { withPage } = require("./browser.cjs");

const [url, hours] = process.argv.slice(2);
const QUIET_MS = 10_000;

/** Keeps adding the times at which ticks come. */
async function watchTicks(times, signal) {
  for await (const chunk of (await fetch(`${url}/v1/ticks`, { signal })).body)
    if (Buffer.from(chunk).includes("data:")) times.push(performance.now());
}

withPage(async (page) => {
  const [times, over] = [[], new AbortController()];
  watchTicks(times, over.signal).catch(() => {});
  const time = async (name, action) => {
    const began = performance.now();
    const more = (await action()) ?? "";
    const gaps = times.flatMap((at, n) => (n > 0 && at > began ? [at - times[n - 1]] : []));
    console.log(`${name}: ${((performance.now() - began) / 1000).toFixed(2)} s${more}; longest gap ${Math.max(0, ...gaps).toFixed(0)} ms`);
  };
  let doneAt;
  page.on("request", (request) => request.url().includes("/file?") && (doneAt ??= performance.now()));
  const compute = async () => {
    const [before] = page.url().match(/forecast=\w+/) ?? ["none"];
    doneAt = undefined;
    await page.click("#compute");
    await page.waitForURL(({ hash }) => hash.includes("forecast=") && !hash.includes(before));
    return `, of which reading and drawing ${((performance.now() - doneAt) / 1000).toFixed(2)}`;
  };

  await time("first frame", () => page.goto(url).then(() => page.locator("#frame", { hasText: "tick" }).waitFor()));
  await time("no forecast", () => page.waitForTimeout(QUIET_MS));
  await page.click("#forecast");
  await page.fill("[name=hours]", hours);
  await time("one run", compute);
  await page.selectOption("[name=members]", "30");
  await time("30 members", compute);
  await page.selectOption("[name=members]", "0");
  await page.click("#wind");
  await page.fill("[name=from_deg]", "90");
  await page.fill("[name=speed_m_s]", "10");
  await page.locator("text=Turn the wind").press("Enter");
  await page.locator("#confirm-try").press("Enter");
  await time("what-if", compute);
  over.abort();
});
