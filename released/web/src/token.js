// The token that this tab shows to the gateways, and the dialog that asks for it.
import { byId } from "./dom.js";

/** Mail and chat programs put quotation marks around what they paste. */
const WRAPPING = /^[\s"'`“”‘’]+|[\s"'`“”‘’]+$/g;

const dialog = byId("token");
const form = dialog.querySelector("form");
let wasDeclined = false;

export const currentToken = () => sessionStorage.getItem("token");

export function askForToken() {
  if (!dialog.open) dialog.showModal();
}

/** The page polls, so only something that the user has done asks again after a Cancel. */
export function noteRefusal(isUsersRequest) {
  if (isUsersRequest || !wasDeclined) askForToken();
}

form.token.oninput = () => {
  const fitsHeader = /^[!-~]*$/.test(form.token.value.replace(WRAPPING, ""));
  form.token.setCustomValidity(fitsHeader ? "" : "Paste only what read.token or operator.token holds.");
};
form.onsubmit = () => {
  sessionStorage.setItem("token", form.token.value.replace(WRAPPING, ""));
  wasDeclined = false;
};
dialog.oncancel = () => void (wasDeclined = true);
form.cancel.onclick = () => {
  wasDeclined = true;
  dialog.close();
};
byId("sign-in").onclick = askForToken;
