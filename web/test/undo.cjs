// Takes an input back, and then sends one while somebody else amends the run: node undo.cjs URL.
// tests/cluster/test_map_forecasts.py runs it on a run that has taken an ignition and then a firebreak.
const assert = require("node:assert/strict");
const { withPage } = require("./browser.cjs");

const [url] = process.argv.slice(2);

const shows = (page, selector, hasText) => page.locator(selector, { hasText }).waitFor();

/** A gateway that hears no leader answers 503, and none answers during an amendment. */
async function answerTo(send) {
  for (;;) {
    const reply = await send().catch(() => null);
    if (reply && reply.status() !== 503) return reply;
  }
}

const logOf = async (page) => (await answerTo(() => page.request.get(`${url}/v1/inputs`))).text();
const kindsIn = async (page) => (await logOf(page)).match(/(?<="kind":")\w+/g);

async function expectToFollow(page, action) {
  await Promise.all([page.waitForEvent("load"), action()]);
  await shows(page, "#notices", "The run has been amended from 1 Aug");
  await shows(page, "#origin", "amended from");
  await shows(page, "#state", "running");
  assert.match(page.url(), /pin=20,140/);
}

withPage(async (page) => {
  await page.goto(`${url}/#pin=20,140`);
  await page.route("**/v1/inputs", (route) => route.fulfill({ status: 503, json: { detail: "no leader" } }));
  await page.locator("#undo:visible").press("Enter");
  await shows(page, "#inputs[open]", "no leader");
  await page.unroute("**/v1/inputs");
  await page.locator("#inputs[open] button", { hasText: "Ignition" }).press("Enter");
  await expectToFollow(page, () => page.locator("#confirm[open] #confirm-yes").press("Enter"));
  assert.deepEqual(await kindsIn(page), ["firebreak"]);

  await page.route("**/v1/inputs", (route) => (route.request().method() === "POST" ? route.abort() : route.fallback()));
  await page.locator("#wind").press("Enter");
  await shows(page, "#wind-now", "In tick");
  await page.locator("text=Turn the wind").press("Enter");
  await page.locator("#confirm[open] #confirm-yes").press("Enter");
  await shows(page, "#notices", "not confirmed yet");
  const { run } = await (await page.request.get(`${url}/v1/status`)).json();
  const amend = { headers: { "Tickgrid-Run": run }, data: { drop: [JSON.parse(await logOf(page))] }, timeout: 0 };
  assert.equal((await answerTo(() => page.request.post(`${url}/v1/amend`, amend))).status(), 200);
  await expectToFollow(page, () => page.unroute("**/v1/inputs"));
  assert.deepEqual(await kindsIn(page), ["wind"]);
});
