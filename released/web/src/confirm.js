// The question that comes before anything that cannot be undone.
import { byId } from "./dom.js";

const DOUBLE_CLICK = { ms: 600, pixels: 8 };

/** The second half of a double click, or a key that is held down, must not answer a question that the first has raised. */
let lastPress, isRepeated;
function onPress(press) {
  const { timeStamp, clientX: x, clientY: y, target } = press;
  const isSoon = timeStamp - lastPress?.timeStamp < DOUBLE_CLICK.ms;
  isRepeated = isSoon && Math.hypot(x - lastPress.x, y - lastPress.y) < DOUBLE_CLICK.pixels;
  const isOnMap = byId("map").contains(target);
  lastPress = { timeStamp, x, y, beganOnMap: isRepeated ? lastPress.beganOnMap : isOnMap };
  // Nor may it reach the map, once the first has closed what lay above that.
  if (isOnMap && !lastPress.beganOnMap) press.stopPropagation();
}
document.addEventListener("pointerdown", onPress, { capture: true });
document.addEventListener("keydown", (key) => (isRepeated = key.repeat), { capture: true });

/** Resolves to whether the user has agreed. */
export function ask(question, consequence, verb) {
  const dialog = byId("confirm");
  byId("question").textContent = question;
  byId("consequence").textContent = consequence;
  byId("confirm-yes").textContent = verb;
  return new Promise((resolve) => {
    const answer = (isAgreed) => {
      dialog.close();
      resolve(isAgreed);
    };
    // A tap on the map ends with a click on whatever is under the finger by then.
    const raisingPress = lastPress;
    const isMeant = ({ detail: clicks }) => !isRepeated && (clicks === 0 || lastPress !== raisingPress);
    byId("confirm-yes").onclick = (click) => isMeant(click) && answer(true);
    byId("confirm-no").onclick = (click) => isMeant(click) && answer(false);
    dialog.oncancel = () => resolve(false);
    dialog.showModal();
  });
}
