// Tables that sort by a column and show their first rows until asked for all.

import { createHtml, updateContent } from "./dom.js";
import { formatCount } from "./format.js";

const PAGE_SIZE = 100;
const collator = new Intl.Collator(undefined, { numeric: true });
const states = new WeakMap();

/** Items whose key is null come last in either direction. */
function sortItems(items, getSortKey, direction) {
  return items.toSorted((firstItem, secondItem) => {
    const [first, second] = [getSortKey(firstItem), getSortKey(secondItem)];
    if (first === null || second === null) return (first === null) - (second === null);
    return direction * (typeof first === "string" ? collator.compare(first, second) : first - second);
  });
}

/**
 * Each column is {heading, getContent, className, getSortKey}. The last two are optional.
 * The first column has the row's name, which is unique.
 */
export function renderTable(container, columns, items, { emptyText = "None", sortHeading = null } = {}) {
  if (!states.has(container)) states.set(container, { rowLimit: PAGE_SIZE, sortHeading, direction: 1 });
  const state = states.get(container);
  const createButton = (text, changes) => {
    const onclick = () => {
      Object.assign(state, changes);
      renderTable(container, columns, items, { emptyText });
    };
    return createHtml("button", { type: "button", onclick }, text);
  };
  const createHeading = ({ heading, className = "", getSortKey }) => {
    const isSorted = heading === state.sortHeading;
    const order = isSorted && { "aria-sort": state.direction > 0 ? "ascending" : "descending" };
    const changes = { sortHeading: heading, direction: isSorted ? -state.direction : 1 };
    return createHtml("th", { class: className, ...order }, getSortKey ? createButton(heading, changes) : heading);
  };
  const createRow = (item) => {
    const [nameColumn, ...otherColumns] = columns;
    const header = createHtml("th", { scope: "row" }, nameColumn.getContent(item));
    const cells = otherColumns.map(({ getContent, className = "" }) => createHtml("td", { class: className }, getContent(item) ?? "–"));
    return createHtml("tr", { "data-key": header.textContent }, header, cells);
  };
  const sortColumn = columns.find((column) => column.heading === state.sortHeading);
  const visibleItems = (sortColumn ? sortItems(items, sortColumn.getSortKey, state.direction) : items).slice(0, state.rowLimit);
  const table = createHtml(
    "table",
    {},
    createHtml("thead", {}, createHtml("tr", {}, columns.map(createHeading))),
    createHtml("tbody", {}, visibleItems.map(createRow)),
  );
  const limitButton =
    items.length > state.rowLimit
      ? createButton(`Show all ${formatCount(items.length)}`, { rowLimit: Infinity })
      : items.length > PAGE_SIZE && createButton(`Show the first ${PAGE_SIZE}`, { rowLimit: PAGE_SIZE });
  updateContent(container, items.length ? table : createHtml("p", { class: "empty" }, emptyText), limitButton);
}
