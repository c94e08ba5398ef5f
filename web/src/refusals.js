// Word that the run has not done what the user asked. It stays until it has been read, even if the page is loaded again.
import { warn } from "./dom.js";

const KEY = `refusals ${location.pathname}`;
const unread = () => JSON.parse(sessionStorage.getItem(KEY)) ?? [];
const keep = (texts) => sessionStorage.setItem(KEY, JSON.stringify(texts));

const show = (text, actions) => warn(text, actions, () => keep(unread().filter((other) => other !== text)));

export function showRefusal(text, actions = {}) {
  keep([...unread(), text]);
  show(text, actions);
}

export const showUnreadRefusals = () => unread().forEach((text) => show(text, {}));
