// Checks that the map's stream names its run, and that its orders name the last one: node fences.cjs URL
const assert = require("node:assert/strict");
const { chromium } = require("playwright-core");

const [url] = process.argv.slice(2);
const PATIENCE_MS = 180_000;

async function check(page) {
  const status = await (await page.request.get(`${url}/v1/status`)).json();
  const [stream] = await Promise.all([page.waitForRequest(/v1\/ticks/), page.goto(url)]);
  assert.equal(stream.headers()["tickgrid-run"], status.run);
  await page.click("#cluster");
  const [order] = await Promise.all([page.waitForRequest(/v1\/repartition/), page.click("#repartition")]);
  assert.equal(new URL(order.url()).search, `?after=${status.last_order}`);
}

async function main() {
  const browser = await chromium.launch({ executablePath: "/usr/bin/chromium" });
  try {
    const page = await browser.newPage({ viewport: { width: 1000, height: 700 } });
    page.setDefaultTimeout(PATIENCE_MS);
    await check(page);
  } finally {
    await browser.close();
  }
}

main();
