// A chart as one tab stop: the pointer, a tap or the arrow keys select an item, whose values appear as text.

import { createHtml, updateContent } from "./dom.js";
import { createVersionLink, openVersion } from "./navigation.js";

const selectedIds = new Map();

/**
 * Return a figure of `chart` and a caption that describes the selected item, or else the last one.
 * Each item is {id, element, version, task, text}; `version` may be null. `key` identifies the chart across redraws.
 */
export function createFigure(chart, key, items) {
  const caption = createHtml("figcaption", { class: "note" });
  const figure = createHtml("figure", {}, chart, caption);
  const getIndex = () => {
    const index = items.findIndex((item) => item.id === selectedIds.get(key));
    return index < 0 ? items.length - 1 : index;
  };
  const selectItem = (id) => {
    selectedIds.set(key, id);
    for (const item of items) item.element.classList.toggle("selected", item.id === id);
    const { version, task, text } = items[getIndex()];
    const link = version !== null && [createVersionLink({ version, task }, `v${version}`, { tabindex: -1 }), " "];
    updateContent(caption, link, text);
    chart.setAttribute("aria-valuenow", getIndex());
    chart.setAttribute("aria-valuetext", caption.textContent);
  };
  const openItem = (item) => item.version !== null && openVersion(item);
  const attributes = { tabindex: 0, role: "slider", "aria-valuemin": 0, "aria-valuemax": items.length - 1 };
  for (const [name, value] of Object.entries({ ...attributes, "data-key": key })) chart.setAttribute(name, value);
  chart.addEventListener("keydown", (event) => {
    const indexes = { ArrowLeft: getIndex() - 1, ArrowRight: getIndex() + 1, Home: 0, End: items.length - 1 };
    if (event.key === "Enter") openItem(items[getIndex()]);
    if (!(event.key in indexes)) return;
    event.preventDefault();
    if (items[indexes[event.key]]) selectItem(items[indexes[event.key]].id);
  });
  figure.addEventListener("pointerleave", (event) => event.pointerType === "mouse" && selectItem(undefined));
  for (const item of items) {
    item.element.addEventListener("pointerenter", () => selectItem(item.id));
    item.element.addEventListener("click", (event) => event.pointerType !== "touch" && openItem(item));
  }
  selectItem(selectedIds.get(key));
  return figure;
}
