// The selected version and task. The page's address is their only record, so a reload or a bookmark shows the same ones.

import { createHtml, getElement } from "./dom.js";

/** An empty `version` is the latest, and an empty `task` is none. */
export function readSelection() {
  const parameters = new URLSearchParams(location.search);
  return { version: parameters.get("version") ?? "", task: parameters.get("task") ?? "" };
}

function formatUrl({ version, task = "" }) {
  const query = new URLSearchParams(Object.entries({ version, task }).filter(([, value]) => value !== ""));
  return `${location.pathname}${query.size ? "?" : ""}${query}#version-section`;
}

/** Change the version, the task or both, and leave the scroll position and the focus as they are. */
export function changeSelection(changes) {
  history.pushState(null, "", formatUrl({ ...readSelection(), ...changes }));
  window.dispatchEvent(new PopStateEvent("popstate"));
}

/** Scroll to the section that the address names, and give it the focus. */
export function showAnchor() {
  const section = getElement(location.hash.slice(1));
  section?.scrollIntoView();
  section?.focus({ preventScroll: true });
}

export function openVersion({ version, task = "" }) {
  changeSelection({ version, task });
  showAnchor();
}

export function createVersionLink(selection, text, attributes = {}) {
  const onclick = (event) => {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    openVersion(selection);
  };
  return createHtml("a", { href: formatUrl(selection), onclick, ...attributes }, text);
}
