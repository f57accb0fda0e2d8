// Tables. The replica sorts those that have a row for each site, and sends their first rows until asked for all.

import { createHtml, updateContent } from "./dom.js";
import { formatCount } from "./format.js";

const PAGE_SIZE = 100;

function createTable(columns, items, createHeading) {
  const createRow = (item) => {
    const [nameColumn, ...otherColumns] = columns;
    const header = createHtml("th", { scope: "row" }, nameColumn.getContent(item));
    const cells = otherColumns.map(({ getContent, className = "" }) => createHtml("td", { class: className }, getContent(item) ?? "–"));
    return createHtml("tr", { "data-key": header.textContent }, header, cells);
  };
  return createHtml(
    "table",
    {},
    createHtml("thead", {}, createHtml("tr", {}, columns.map(createHeading))),
    createHtml("tbody", {}, items.map(createRow)),
  );
}

/** Each column is {heading, getContent, className}. The first has the row's name, which is unique. */
export function renderTable(container, columns, items) {
  const createHeading = ({ heading, className = "" }) => createHtml("th", { class: className }, heading);
  updateContent(container, items.length ? createTable(columns, items, createHeading) : createHtml("p", { class: "empty" }, "None"));
}

/** A table whose columns can also have a `sort`, which is one of the replica's keys. */
export class PagedTable {
  /** Called when the user has changed the query. */
  onQueryChange = () => {};

  constructor(sort) {
    this.query = { sort, order: "ascending", limit: PAGE_SIZE };
  }

  formatQuery(filter) {
    return new URLSearchParams({ ...this.query, filter }).toString();
  }

  render(container, columns, { rows, row_count: rowCount }, emptyText) {
    const createButton = (text, getChanges) => {
      const onclick = () => {
        Object.assign(this.query, getChanges());
        this.onQueryChange();
      };
      return createHtml("button", { type: "button", onclick }, text);
    };
    const createHeading = ({ heading, className = "", sort }) => {
      const isSorted = () => sort === this.query.sort;
      const getChanges = () => ({ sort, order: isSorted() && this.query.order === "ascending" ? "descending" : "ascending" });
      const attributes = { class: className, ...(isSorted() && { "aria-sort": this.query.order }) };
      return createHtml("th", attributes, sort ? createButton(heading, getChanges) : heading);
    };
    const limitButton =
      rowCount > rows.length
        ? createButton(`Show all ${formatCount(rowCount)}`, () => ({ limit: 1e9 }))
        : rowCount > PAGE_SIZE && createButton(`Show the first ${PAGE_SIZE}`, () => ({ limit: PAGE_SIZE }));
    updateContent(container, rows.length ? createTable(columns, rows, createHeading) : createHtml("p", { class: "empty" }, emptyText), limitButton);
  }
}
