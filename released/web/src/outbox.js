// Inputs on their way. Each is sent with one key until its fate is known, and none overtakes another.
import { notice } from "./dom.js";
import { post, sleep, VERDICTS, withNewKey } from "./gateway.js";

const RETRY_MS = 1000;

async function deliver(input, onDoubt) {
  const headers = withNewKey();
  for (let attempt = 1; ; attempt++) {
    try {
      return (await post("v1/inputs", { headers, body: JSON.stringify(input) })).tick;
    } catch (error) {
      if (VERDICTS.includes(error.status) || (error.status < 500 && attempt === 1)) throw error;
      onDoubt(error.status ? error.message : "no answer");
      await sleep(RETRY_MS);
    }
  }
}

let previous = Promise.resolve();

/** Resolves to the tick that the input was bound to. `name` is what the user calls it. */
export async function addInput(name, input) {
  const waiting = notice(`${name}: sending`);
  const showDoubt = (why) => (waiting.textContent = `${name}: not confirmed yet (${why}). This page keeps sending it.`);
  const askToStay = (event) => event.preventDefault();
  addEventListener("beforeunload", askToStay);
  const delivery = previous.then(() => deliver(input, showDoubt));
  previous = delivery.catch(() => {});
  try {
    return await delivery;
  } finally {
    waiting.remove();
    removeEventListener("beforeunload", askToStay);
  }
}
