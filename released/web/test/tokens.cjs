// Uses a cluster with HTTPS and tokens: node tokens.cjs URL READ_TOKEN OPERATOR_TOKEN. test_map.py runs it.
const assert = require("node:assert/strict");
const { expectToast, withPage } = require("./browser.cjs");

const [url, readToken, operatorToken] = process.argv.slice(2);

async function enter(page, text) {
  await page.fill("#token[open] input", text);
  await page.keyboard.press("Enter");
}

async function use(page) {
  await page.goto(url);
  await page.click("#token[open] [name=cancel]");
  await page.locator("#state", { hasText: "locked" }).waitFor();
  for (let polls = 0; polls < 2; polls++) await page.waitForResponse((response) => response.status() === 401);
  assert.equal(await page.isVisible("#token"), false);
  await page.click("#banner button");
  await page.waitForResponse((response) => response.status() === 401);
  assert.equal(await page.isVisible("#banner"), false);

  await page.click("#cluster");
  await page.click("#sign-in");
  await enter(page, `${readToken} — the read token`);
  assert.equal(await page.evaluate(() => sessionStorage.getItem("token")), null);
  await enter(page, ` “${readToken}” `);
  await page.locator("#frame", { hasText: "tick" }).waitFor();

  await page.click("#repartition");
  await enter(page, operatorToken);
  await page.locator("#toast", { hasText: /./ }).waitFor({ state: "attached" });
  await expectToast(page, "Pausing", () => page.click("#pause"));
  await page.locator("#state", { hasText: "paused" }).waitFor();
}

// The browser does not know the authority of the test's cluster.
withPage(use, { ignoreHTTPSErrors: true });
