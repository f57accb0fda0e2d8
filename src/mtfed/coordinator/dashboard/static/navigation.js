// The selected version. The page's address is its only record, so a reload or a bookmark shows the same one.

import { createHtml, getElement } from "./dom.js";

/** Return the selected version as text, which is empty for the latest. */
export function getSelectedVersion() {
  return new URLSearchParams(location.search).get("version") ?? "";
}

function formatVersionUrl(version) {
  return `${location.pathname}${version === "" ? "" : `?${new URLSearchParams({ version })}`}#version-section`;
}

export function selectVersion(version) {
  history.pushState(null, "", formatVersionUrl(version));
  window.dispatchEvent(new PopStateEvent("popstate"));
  getElement("version-section").scrollIntoView();
}

export function createVersionLink(version, text, attributes = {}) {
  const click = (event) => {
    event.preventDefault();
    selectVersion(version);
  };
  return createHtml("a", { href: formatVersionUrl(version), listeners: { click }, ...attributes }, text);
}
