// One of two gateways answers an order with 503: node refused_order.cjs URL WHICH. tests/cluster/test_map.py runs it.
// WHICH is the `first` that is asked, or the `second`, which is asked because the first is slow.
const { resume, shows, withPage } = require("./browser.cjs");

const [url, which] = process.argv.slice(2);
const gatewayOf = (route) => new URL(route.request().url()).origin;

withPage(async (page) => {
  let [first, refusals, wake] = [null, 0, null];
  const woken = new Promise((resolve) => (wake = resolve));
  await page.route("**/v1/**", async (route) => {
    const isOrder = route.request().url().includes("/v1/resume");
    if (isOrder) first ??= gatewayOf(route);
    const isFirst = gatewayOf(route) === first;
    if (isOrder && isFirst === (which === "first")) {
      // The page asks again only once it has weighed the first refusal.
      if (++refusals === 2) wake();
      return route.fulfill({ status: 503, json: { detail: "no leader is heard" } });
    }
    if (isFirst && which === "second") await woken;
    return route.continue();
  });
  await page.goto(url);
  await shows(page, "#state", "paused");
  await resume(page);
});
