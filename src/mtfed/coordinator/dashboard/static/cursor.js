// A chart as one tab stop: the pointer, a tap or the arrow keys select an item, whose values appear as text.

import { createHtml, replaceContent } from "./dom.js";
import { createVersionLink, selectVersion } from "./navigation.js";

const selectedIds = new Map();

/**
 * Return the caption that describes the selected item, or else the last one.
 * Each item is {id, element, version, text}; `version` may be null. `key` identifies the chart across redraws.
 */
export function attachCursor(chart, key, items) {
  const caption = createHtml("p", { class: "note caption" });
  const getIndex = () => {
    const index = items.findIndex((item) => item.id === selectedIds.get(key));
    return index < 0 ? items.length - 1 : index;
  };
  const selectItem = (id) => {
    selectedIds.set(key, id);
    for (const item of items) item.element.classList.toggle("selected", item.id === id);
    const { version, text } = items[getIndex()];
    const link = version !== null && [createVersionLink(version, `v${version}`, { tabindex: -1 }), " "];
    replaceContent(caption, link, text);
    chart.setAttribute("aria-valuenow", getIndex());
    chart.setAttribute("aria-valuetext", caption.textContent);
  };
  const openItem = ({ version }) => version !== null && selectVersion(version);
  const attributes = { tabindex: 0, role: "slider", "aria-valuemin": 0, "aria-valuemax": items.length - 1 };
  for (const [name, value] of Object.entries({ ...attributes, "data-key": key })) chart.setAttribute(name, value);
  chart.addEventListener("keydown", (event) => {
    const indexes = { ArrowLeft: getIndex() - 1, ArrowRight: getIndex() + 1, Home: 0, End: items.length - 1 };
    if (event.key === "Enter") openItem(items[getIndex()]);
    if (!(event.key in indexes)) return;
    event.preventDefault();
    if (items[indexes[event.key]]) selectItem(items[indexes[event.key]].id);
  });
  chart.addEventListener("pointerleave", (event) => event.pointerType === "mouse" && selectItem(undefined));
  for (const item of items) {
    item.element.addEventListener("pointerenter", () => selectItem(item.id));
    item.element.addEventListener("click", (event) => event.pointerType !== "touch" && openItem(item));
  }
  selectItem(selectedIds.get(key));
  return caption;
}
