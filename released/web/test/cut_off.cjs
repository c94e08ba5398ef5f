// The gateway that served a paused run's page hears no leader: node cut_off.cjs URL. tests/cluster/test_map.py runs it.
const { resume, withPage } = require("./browser.cjs");

const [url] = process.argv.slice(2);

withPage(async (page) => {
  const status = await (await page.request.get(`${url}/v1/status`)).json();
  const json = { ...status, state: "halted", leader: null, reason: "no leader is heard", reason_kind: "no_leader" };
  await page.route(`${url}/v1/status*`, (route) => route.fulfill({ json }));
  await page.route(`${url}/v1/resume*`, (route) => route.fulfill({ status: 503, json: { detail: json.reason } }));
  await page.goto(url);
  await page.locator("#state", { hasText: "paused" }).waitFor();
  await resume(page);
});
