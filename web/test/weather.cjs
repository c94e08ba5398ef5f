// Checks that the map page shows the model's own account of the weather: node weather.cjs URL. See test_weather_cover.py.
const assert = require("node:assert/strict");
const fs = require("node:fs");
const { withPage } = require("./browser.cjs");

const says = (page, selector, hasText) => page.locator(selector, { hasText }).waitFor();

withPage(async (page) => {
  await page.goto(process.argv[2]);
  await says(page, "#figure-wind", /fading into the forecast.*1\.0 m\/s from W/);
  await says(page, "#notices", /The weather ran out at .* has held since/);

  await page.click("#download");
  const [download] = await Promise.all([page.waitForEvent("download"), page.click("#files >> text=Perimeter")]);
  assert.equal(JSON.parse(fs.readFileSync(await download.path())).features[0].properties.weather_ran_out_s, 14_400);

  await page.fill("#time", "100");
  await says(page, "#figure-wind", /as forecast.*2\.0 m\/s from W/);
  await page.locator("#notices", { hasText: "ran out" }).waitFor({ state: "detached" });
});
