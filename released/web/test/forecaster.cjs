// Reads a finished fire as a forecaster would: node forecaster.cjs URL TICK FOLDER. It saves what the page shows and
// offers at the end and at TICK, and tests/cluster/test_map.py compares that with the run's exports.
const assert = require("node:assert/strict");
const fs = require("node:fs");
const { awaitBackdrop, withPage } = require("./browser.cjs");

const [url, earlier, folder] = process.argv.slice(2);

const shows = (page, selector, hasText) => page.locator(selector, { hasText }).waitFor();

/** How many pixels of the cells' picture are opaque enough to be burnt ground. */
function countBurntPixels() {
  const canvas = document.querySelectorAll("#map canvas")[1];
  const data = canvas?.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data ?? [];
  let count = 0;
  for (let at = 3; at < data.length; at += 4) count += data[at] > 200;
  return count;
}

async function download(page, name, path) {
  await page.click("#download");
  const [file] = await Promise.all([page.waitForEvent("download"), page.click(`#files button:has-text("${name}")`)]);
  await file.saveAs(`${folder}/${path}`);
}

async function record(page, name, tick, elapsed) {
  await shows(page, "#frame", `tick ${tick} `);
  await shows(page, "#figure-elapsed", elapsed);
  await shows(page, "#figure-wind", "m/s");
  fs.writeFileSync(`${folder}/${name}.txt`, await page.innerText("#headline"));
  await download(page, "Perimeter", `${name}.geojson`);
}

withPage(async (page) => {
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.stack));
  const { ticks, tick_s } = await (await page.request.get(`${url}/v1/model`)).json();
  const elapsedAt = (tick) => new Date((tick + 1) * tick_s * 1000).toISOString().slice(12, 19);
  await page.goto(`${url}/#view=not,a,view&tick=soon&pin=-1,-1`);
  await page.waitForURL(/view=\d/);
  await awaitBackdrop(page);
  await page.click("#layers label:has-text('Smoke')");
  await record(page, "last", ticks - 1, elapsedAt(ticks - 1));
  await download(page, "Picture", "map.png");
  const atTheEnd = await page.evaluate(countBurntPixels);

  await page.fill("#time", earlier);
  await record(page, "earlier", earlier, elapsedAt(Number(earlier)));
  await page.waitForFunction(`(${countBurntPixels})() < ${atTheEnd / 2} && (${countBurntPixels})() > 0`);

  await page.click("#cluster");
  await page.waitForURL(/(?=.*tick=\d)(?=.*cluster=1)/);
  const address = page.url().replace(/view=[^&]*/, "view=121.5,196.5,80");
  await Promise.all([page.waitForEvent("load"), page.evaluate((href) => void (location.href = href), address)]);
  await shows(page, "#frame", `tick ${earlier} `);
  await page.locator("#map").press("Enter");
  await shows(page, "#probe", /x 121, y 196.*Arrival time1 Aug, 14:0\d/);
  await page.waitForURL(/pin=121,196/);
  assert.deepEqual([await page.isVisible("aside"), await page.isChecked("label:has-text('Smoke') input")], [true, false]);

  await page.click("#replay");
  await page.locator("#latest[aria-pressed=true]").waitFor();
  await shows(page, "#frame", `tick ${ticks - 1} `);
  assert.deepEqual(errors, []);
});
