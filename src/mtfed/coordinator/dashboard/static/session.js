// Signing in and signing out.

import { deleteToken, fetchJson, getToken, storeToken, UnauthorizedError } from "./api.js";
import { getElement } from "./dom.js";

const MESSAGE_KEY = "mtfed-sign-out-message";

/** Delete the token, and reload so that no data stays in the page. The form then shows `message`. */
export function endSession(message) {
  if (!getToken()) return;
  deleteToken();
  sessionStorage.setItem(MESSAGE_KEY, message);
  location.reload();
}

function requestValidToken() {
  const message = getElement("sign-in-message");
  message.textContent = sessionStorage.getItem(MESSAGE_KEY);
  sessionStorage.removeItem(MESSAGE_KEY);
  getElement("sign-in").hidden = false;
  getElement("token").focus();
  return new Promise((resolve) => {
    getElement("sign-in").addEventListener("submit", async (event) => {
      event.preventDefault();
      const token = getElement("token").value.trim();
      getElement("token").value = "";
      try {
        await fetchJson("session", { token, timeoutSeconds: 10 });
        resolve(token);
      } catch (error) {
        message.className = "banner critical";
        message.textContent =
          error instanceof UnauthorizedError ? "That token is wrong." : `Cannot sign in: ${error.message}.`;
      }
    });
  });
}

/** Return once this tab has a token, showing the sign-in form if it has none. */
export async function startSession() {
  if (!getToken()) storeToken(await requestValidToken());
  getElement("sign-in").hidden = true;
  for (const id of ["content", "navigation"]) getElement(id).hidden = false;
  getElement("sign-out").addEventListener("click", () => endSession("You have signed out."));
  // The browser's back-forward cache can restore a page from before the sign-out.
  window.addEventListener("pageshow", () => getToken() || location.reload());
}
