// The view, kept after the # of the page's address, so that it outlives a reload and can be sent to a colleague.

/** Safari refuses to change an address more than 100 times in 10 s. */
const REST_MS = 250;

const view = new URLSearchParams(location.hash.slice(1));
let [timer, written] = [undefined, location.hash];

export const recall = (name) => view.get(name);

/** Null unless the address has that many finite numbers. */
export function recallNumbers(name, count) {
  const numbers = (view.get(name) ?? "").split(",").map((text) => (text ? Number(text) : NaN));
  return numbers.length === count && numbers.every(Number.isFinite) ? numbers : null;
}

/** Null takes it out of the address. */
export function remember(name, value) {
  if (value === null) view.delete(name);
  else view.set(name, value);
  timer ??= setTimeout(() => {
    timer = undefined;
    // The user has entered another address, which is about to be loaded.
    if (location.hash !== written) return;
    history.replaceState(null, "", `#${String(view).replaceAll("%2C", ",")}`);
    written = location.hash;
  }, REST_MS);
}

export function reloadAfresh() {
  clearTimeout(timer);
  history.replaceState(null, "", location.pathname);
  location.reload();
}

addEventListener("hashchange", () => location.reload());
