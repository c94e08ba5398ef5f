// Looks at a run in which one shard lacks a replica: node protection.cjs URL [SCREENSHOT]. test_map.py runs it.
const assert = require("node:assert/strict");
const { withPage } = require("./browser.cjs");

const [url, screenshot] = process.argv.slice(2);

withPage(async (page) => {
  await page.goto(url);
  await page.click("#cluster.warning");
  await page.locator("#figures .warning", { hasText: "unprotected1" }).waitFor();
  assert.match(await page.getAttribute("#load .unprotected", "title"), /the only replica of shard/);
  assert.equal(await page.locator("#load .unprotected").count(), 1);
  await page.locator("#frame", { hasText: "tick" }).waitFor();
  if (screenshot) await page.screenshot({ path: screenshot });
});
