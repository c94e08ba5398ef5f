export const byId = (id) => document.getElementById(id);

/** Children are nodes or text, never markup. */
export function element(tag, { style, ...properties } = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  Object.assign(made.style, style);
  made.append(...children);
  return made;
}

export const isPressed = (button) => button.getAttribute("aria-pressed") === "true";
export const press = (button, pressed) => button.setAttribute("aria-pressed", pressed);

let toastTimer;
export function toast(text) {
  Object.assign(byId("toast"), { textContent: text, hidden: false });
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => (byId("toast").hidden = true), 5000);
}

/** Unlike a toast, it stays until it is removed. */
export const notice = (...children) => byId("notices").appendChild(element("p", { className: "card" }, ...children));

/** A notice that stays until it has been read. */
export function warn(text, actions = {}, onRead = () => {}) {
  const choose = (act) => {
    shown.remove();
    onRead();
    act();
  };
  const buttonOf = ([name, act]) => element("button", { onclick: () => choose(act) }, name);
  const shown = notice(`${text} `, ...Object.entries({ ...actions, OK: () => {} }).map(buttonOf));
}

/** Each figure is its name and then its value's parts, under a key that becomes part of its id. */
export function showFigures(list, figures) {
  const figure = ([key, [name, ...value]]) =>
    element("div", { id: `figure-${key}` }, element("dt", {}, name), element("dd", {}, ...value));
  list.replaceChildren(...Object.entries(figures).map(figure));
}

export const whole = new Intl.NumberFormat("en").format;
export const brief = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
export const areaInWords = (area) => whole(area < 100 ? Number(area.toFixed(1)) : Math.round(area));
export const mebibytes = (bytes) => `${(bytes / 2 ** 20).toFixed(1)} MiB`;

export function clock(seconds) {
  const pad = (number) => String(Math.floor(number)).padStart(2, "0");
  return `${Math.floor(seconds / 3600)}:${pad((seconds / 60) % 60)}:${pad(seconds % 60)}`;
}
