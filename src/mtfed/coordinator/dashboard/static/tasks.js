// One card per task: its validation curve, its best version, its problems and its progress in the current round.

import { createCurve } from "./curve.js";
import { createBadge, createHtml, createQuorumMeter, createRow, createText, getElement, getOwn, replaceContent } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";
import { formatMetric, getMetrics } from "./metrics.js";
import { createVersionLink } from "./navigation.js";

const MAXIMUM_NAMED_SITE_COUNT = 4;
const progressElements = new Map();

function listTaskSites({ sites, settings }, task) {
  return sites.filter(
    (site) =>
      site.state === "enrolled" &&
      getOwn(site.label_counts, task) &&
      (getOwn(settings.sites, site.site_id)?.tasks?.includes(task) ?? true),
  );
}

/** Return the badge of a head that is stale or untrained, or else null. */
export function createHeadWarning(head) {
  if (head.is_stale) return createBadge("stale", "warning");
  return head.changed_version ? null : createBadge("untrained", "neutral");
}

function describeStaleHead(head, taskSites) {
  const missingSites = taskSites.map((site) => site.site_id).filter((id) => !head.withheld_sites.includes(id));
  const sentences = [
    `${head.withheld_sites.length} of the ${head.quorum} required updates arrived.`,
    `Unchanged since version ${head.changed_version}.`,
  ];
  if (taskSites.length < head.quorum) sentences.push(`Registered sites: ${taskSites.length}.`);
  if (missingSites.length) {
    const omittedCount = missingSites.length - MAXIMUM_NAMED_SITE_COUNT;
    const suffix = omittedCount > 0 ? ` and ${omittedCount} more` : "";
    sentences.push(`Missing: ${missingSites.slice(0, MAXIMUM_NAMED_SITE_COUNT).join(", ")}${suffix}.`);
  }
  return sentences.join(" ");
}

/** Return the sampled versions that have `metric`, and the best version if it is in their range. */
function listPoints(task, metric, curvePoints, best) {
  const samples = new Map(
    curvePoints.map((point) => [point.version, [getOwn(point.tasks, task), point.stale_tasks.includes(task)]]),
  );
  if (best?.version >= curvePoints[0]?.version && !samples.has(best.version)) {
    samples.set(best.version, [best.summary, false]);
  }
  return [...samples]
    .filter(([, [summary]]) => summary?.[metric.field] != null)
    .sort(([first], [second]) => first - second)
    .map(([version, [summary, isStale]]) => ({
      version,
      value: summary[metric.field],
      standardError: summary[metric.errorField] ?? 0,
      text: `${formatMetric(metric, summary)}, ${formatQuantity(summary.site_count, "site")}${isStale ? ", stale" : ""}`,
      isStale,
      isBest: version === best?.version,
    }));
}

function createTaskCard(task, status, { manifest, curvePoints, highlights }) {
  const metrics = getMetrics(status.settings.tasks[task].type);
  const metric = metrics[getElement("metric").value];
  const [head, best] = [getOwn(manifest.heads, task), getOwn(highlights.best_versions, task)];
  const alert = getOwn(highlights.task_alerts, task);
  const points = listPoints(task, metric, curvePoints, best);
  const last = points.at(-1);
  const age = last && last.version < status.latest.version - 1 ? `, last scored at v${last.version}` : "";
  const [meter, progressText] = [createHtml("div"), createText("note")];
  progressElements.set(task, [meter, progressText]);
  const bestText = best && `Best: v${formatCount(best.version)}, ${metrics.score.label} ${best.score.toFixed(3)}`;
  return createHtml(
    "article",
    { class: `card task ${head?.is_stale ? "stale" : ""} ${alert ? "alerted" : ""}` },
    createRow(
      createHtml("h3", {}, task),
      createText("badges", head && createHeadWarning(head), alert && createBadge("alert", "critical")),
    ),
    createText("figure", last ? metric.format(last.value) : "–", createText("note", metric.label + age)),
    last
      ? createCurve(points, { key: `curve ${task}`, label: `${metric.label} of ${task} by version`, reference: metric.reference })
      : createHtml("p", { class: "empty" }, "No version in this range has this metric yet."),
    alert && createHtml("p", { class: "reason critical" }, alert),
    head?.is_stale && createHtml("p", { class: "reason warning" }, describeStaleHead(head, listTaskSites(status, task))),
    createHtml(
      "footer",
      {},
      createRow(createText("note", best && createVersionLink(best.version, bestText, { "data-key": `best ${task}` })), progressText),
      meter,
    ),
  );
}

/** Redraw the cards, which change only with the version, the settings or the selected view. */
export function renderTasks(status, history) {
  const countSites = (task) => listTaskSites(status, task).length;
  const tasks = Object.keys(status.settings.tasks).sort((first, second) => countSites(second) - countSites(first));
  progressElements.clear();
  replaceContent(getElement("tasks"), tasks.map((task) => createTaskCard(task, status, history)));
  renderTaskProgress(status);
}

export function renderTaskProgress(status) {
  for (const [task, [meter, progressText]] of progressElements) {
    const siteCount = listTaskSites(status, task).length;
    const quorum = getOwn(status.current_round?.quorums.heads, task);
    const count = getOwn(status.current_round?.head_receipt_counts, task) ?? 0;
    progressText.textContent = quorum ? `${count} of ${siteCount}` : formatQuantity(siteCount, "site");
    replaceContent(meter, quorum && createQuorumMeter(count, siteCount, quorum));
  }
}
