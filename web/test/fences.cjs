// Checks that the map's stream names its run, and that each of its orders is taken: node fences.cjs URL
const assert = require("node:assert/strict");
const { expectToast, withPage } = require("./browser.cjs");

const [url] = process.argv.slice(2);

withPage(async (page) => {
  const status = await (await page.request.get(`${url}/v1/status`)).json();
  const [stream] = await Promise.all([page.waitForRequest(/v1\/ticks/), page.goto(url)]);
  assert.equal(stream.headers()["tickgrid-run"], status.run);
  await page.click("#cluster");
  const repartition = expectToast(page, "Repartitioning", () => page.click("#repartition"));
  const [order] = await Promise.all([page.waitForRequest(/v1\/repartition/), repartition]);
  assert.equal(new URL(order.url()).search, `?after=${status.last_order}`);
  await expectToast(page, "Tick ", () => page.click("#save"));

  await page.route("**/v1/save", (route) => route.fulfill({ status: 502, body: "<html>Bad Gateway</html>" }));
  await expectToast(page, "a proxy answers 502", () => page.click("#save"));
});
