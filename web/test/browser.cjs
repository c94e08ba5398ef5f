// What the tests of the map page have in common.
const assert = require("node:assert/strict");
const { chromium } = require("playwright-core");

const TIMEOUT_MS = Number(process.env.PATIENCE_MS ?? 180_000);

/** A toast is shown for only a few seconds, which a test on a busy machine may miss. */
function recordToasts() {
  window.toasts = [];
  addEventListener("DOMContentLoaded", () => {
    const record = (changes) => changes.forEach(({ addedNodes }) => window.toasts.push(addedNodes[0]?.textContent));
    new MutationObserver(record).observe(document.getElementById("toast"), { childList: true });
  });
}

/** Calls `action`, waits for the next toast, and fails unless that begins with `prefix`. */
exports.expectToast = async (page, prefix, action) => {
  await page.evaluate(() => (window.toasts.length = 0));
  await action();
  const text = await (await page.waitForFunction(() => window.toasts[0])).jsonValue();
  assert.ok(text.startsWith(prefix), `the page says "${text}", not "${prefix}"`);
};

/** The terrain comes by a request of its own. Until it is drawn, the cells' canvas is the first and not the second. */
exports.awaitBackdrop = (page) =>
  page.waitForFunction(
    () => {
      const canvas = document.querySelector("#map canvas");
      const data = canvas?.getContext("2d").getImageData(0, canvas.height / 2, canvas.width, 1).data ?? [];
      return data.filter((value, at) => at % 4 === 3 && value === 255).length > canvas?.width / 3;
    },
    null,
    { polling: 200 },
  );

/** Says yes to the question that comes before an input. */
exports.agree = (page) => page.click("#confirm[open] #confirm-yes");

/** The banner need not disappear after this: it also warns of a slow machine, as a busy one is. */
exports.resume = async (page) => {
  await exports.expectToast(page, "Resumed", () => page.click("#pause:has-text('Resume')"));
  await page.locator("#state", { hasText: "running" }).waitFor();
  await page.locator("#banner", { hasText: "paused" }).waitFor({ state: "hidden" });
};

/** Calls `use` with an empty page in Chromium. */
exports.withPage = async (use, options) => {
  const browser = await chromium.launch({ executablePath: "/usr/bin/chromium" });
  try {
    const page = await browser.newPage({ viewport: { width: 1440, height: 860 }, timezoneId: "America/Los_Angeles", ...options });
    page.setDefaultTimeout(TIMEOUT_MS);
    await page.addInitScript(recordToasts);
    await use(page);
  } finally {
    await browser.close();
  }
};

/** Resolves to the element, once it has that text. */
exports.shows = async (page, selector, hasText) => {
  const found = page.locator(selector, { hasText });
  await found.waitFor();
  return found;
};

/** To be run in the page: whether the map has an opaque pixel of that red, green and blue. */
exports.hasColour = ([red, green, blue]) =>
  [...document.querySelectorAll("#map canvas")].some((canvas) =>
    new Uint32Array(canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data.buffer).includes(
      (0xff000000 | (blue << 16) | (green << 8) | red) >>> 0,
    ),
  );
