// Downloads a fire at several times: node corrected.cjs URL FOLDER TICK... tests/cluster/test_map.py runs it.
const { readFileSync } = require("node:fs");
const { withPage } = require("./browser.cjs");

const [url, folder, ...ticks] = process.argv.slice(2);

withPage(async (page) => {
  await page.goto(url);
  for (const tick of ticks) {
    await page.fill("#time", tick);
    await page.locator("#frame", { hasText: new RegExp(`^tick ${Number(tick).toLocaleString("en")} `) }).waitFor();
    for (const name of ["Perimeter", "Picture"]) {
      await page.click("#download");
      const [file] = await Promise.all([page.waitForEvent("download"), page.click(`#files button:has-text("${name}")`)]);
      await file.saveAs(`${folder}/${file.suggestedFilename()}`);
      if (name !== "Perimeter") continue;
      const { area_ha } = JSON.parse(readFileSync(await file.path())).features[0].properties;
      await page.locator("#figure-burnt dd", { hasText: new RegExp(`^${Number(area_ha.toFixed(1))} ha`) }).waitFor();
    }
  }
  await page.locator("#notices", { hasText: `export --tick ${ticks[0]}.` }).waitFor();
});
