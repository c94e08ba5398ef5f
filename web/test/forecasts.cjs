// Tries a firebreak by keyboard, and compares the odds: node forecasts.cjs URL FOLDER. It saves what the page shows, and
// tests/cluster/test_map_forecasts.py compares that with `tickgrid forecast`.
const assert = require("node:assert/strict");
const fs = require("node:fs");
const { withPage } = require("./browser.cjs");

const [url, folder] = process.argv.slice(2);
const VIEW = { x: 150.5, y: 140.5, side: 120 };

const hasFocus = (page, id) => page.waitForFunction((wanted) => document.activeElement.id === wanted, id);

/** How many cells have the colour of those that the what-if spares. */
function countSparedCells(side) {
  // The view was set before the forecast's key took some of the map's height.
  const pixels = document.querySelector("#map").clientHeight + document.querySelector("#outlook").offsetHeight;
  let cells = 0;
  for (const canvas of document.querySelectorAll("#map canvas")) {
    const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
    for (let at = 0; at < data.length; at += 4)
      if (data[at] < 60 && data[at + 1] > 200 && data[at + 3] > 200) cells += (side / pixels) ** 2;
  }
  return cells;
}

async function moveMap(page, key) {
  const before = page.url().match(/view=[^&]*/)[0];
  await page.keyboard.press(key);
  await page.waitForURL((address) => !address.hash.includes(before));
}

async function tryFirebreak(page) {
  await page.locator("#firebreak").press("Enter");
  await hasFocus(page, "map");
  await page.fill("[name=width_m]", "600");
  await page.keyboard.press("Enter");
  await hasFocus(page, "map");
  await page.keyboard.press("Enter");
  await moveMap(page, "ArrowUp");
  for (const key of ["Enter", "Backspace"]) await page.keyboard.press(key);
  await moveMap(page, "ArrowUp");
  await page.keyboard.press("Enter");
  await page.locator("#end-line").press("Enter");
  await page.locator("#confirm[open] #confirm-try").press("Enter");
  await hasFocus(page, "compute");
}

withPage(async (page) => {
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.stack));
  await page.goto(`${url}/#view=${Object.values(VIEW)}`);
  await page.locator("#frame", { hasText: "tick" }).waitFor();
  await tryFirebreak(page);
  await page.setInputFiles("#places-file", `${folder}/towns.geojson`);
  await page.locator("#places-name", { hasText: "towns.geojson" }).waitFor();
  await page.selectOption("[name=members]", "10");
  await page.fill("[name=hours]", "1");
  await page.keyboard.press("Enter");
  await page.locator("#outlook:not([hidden]), #order-problem:not(:empty)").waitFor();
  assert.equal(await page.textContent("#order-problem"), "");
  await page.waitForURL(/forecast=\w+/);

  // A colleague opens the page's address.
  const address = page.url().replace(/view=[^&]*/, `view=${Object.values(VIEW)}`);
  await page.evaluate(() => sessionStorage.clear());
  await Promise.all([page.waitForEvent("load"), page.evaluate((href) => void (location.href = href), address)]);
  await page.locator("#outlook-facts", { hasText: "Firebreak, 600 m wide" }).waitFor();
  const spared_cells = await (await page.waitForFunction(countSparedCells, VIEW.side, { polling: 200 })).jsonValue();
  const rowsOf = (rows) => rows.slice(1).map(({ children }) => [...children].map((cell) => cell.firstChild.textContent));
  const towns = await page.$$eval("#towns tr", rowsOf);

  await page.locator("#map").press("Enter");
  await page.locator("#probe", { hasText: "What-if" }).waitFor();
  const cell = await page.textContent("#probe");
  await page.fill("#town-search", "canon");
  assert.deepEqual(await page.$$eval("#towns tr", rowsOf), towns.slice(1));
  await page.fill("#town-search", "IMG");
  await page.keyboard.press("Enter");
  await page.locator("#probe", { hasText: /x 152, y 135.*<img/ }).waitFor();

  await page.click("text=Files");
  const [file] = await Promise.all([page.waitForEvent("download"), page.click("text=what-if/forecast_inputs.jsonl")]);
  await file.saveAs(`${folder}/${file.suggestedFilename()}`);
  assert.equal(JSON.parse(fs.readFileSync(await file.path())).input.line.length, 2);
  fs.writeFileSync(`${folder}/seen.json`, JSON.stringify({ towns, cell, spared_cells }));
  assert.deepEqual([errors, await page.locator("img").count()], [[], 0]);
});
