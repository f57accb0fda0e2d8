// The heat map of the task-affinity matrix.

import { createHtml, getElement, getOwn, updateContent } from "./dom.js";

const MAXIMUM_TINT_PERCENTAGE = 55; // A stronger tint would leave the text too little contrast.

/** Chain each task to its closest remaining one, so that related tasks form blocks. */
function orderTasks(tasks, getAffinity) {
  const remaining = new Set(tasks);
  const ordered = [];
  while (remaining.size) {
    const previous = ordered.at(-1) ?? tasks[0];
    const closest = [...remaining].reduce((best, task) =>
      getAffinity(previous, task) > getAffinity(previous, best) ? task : best,
    );
    ordered.push(closest);
    remaining.delete(closest);
  }
  return ordered;
}

function createCell(value) {
  const percentage = Math.round(MAXIMUM_TINT_PERCENTAGE * Math.min(1, Math.abs(value)));
  const background = `color-mix(in oklab, var(${value < 0 ? "--critical" : "--accent"}) ${percentage}%, var(--page))`;
  return createHtml("td", { style: { background } }, value.toFixed(2).replace("0.", ".").replace("-.00", ".00"));
}

export function renderAffinity(manifest) {
  const { affinity } = manifest.learning_state;
  const getAffinity = (first, second) => getOwn(getOwn(affinity, first), second) ?? 0;
  const tasks = orderTasks(Object.keys(affinity), getAffinity);
  if (tasks.length < 2) {
    updateContent(getElement("affinity"), createHtml("p", { class: "empty" }, "No two tasks have trained yet."));
    return;
  }
  const headings = tasks.map((task, index) => createHtml("th", { "aria-label": task }, index + 1));
  const rows = tasks.map((task, index) =>
    createHtml(
      "tr",
      {},
      createHtml("th", { scope: "row" }, `${index + 1}. ${task}`),
      tasks.map((other) => (other === task ? createHtml("td") : createCell(getAffinity(task, other)))),
    ),
  );
  const table = createHtml("table", {}, createHtml("tr", {}, createHtml("th"), headings), rows);
  updateContent(getElement("affinity"), table);
}
