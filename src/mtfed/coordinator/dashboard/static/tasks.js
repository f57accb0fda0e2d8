// One card per task: its validation curve, its best version, its problems and its progress in the current round.

import { createCurve } from "./curve.js";
import { createBadge, createHeadBadge, createHtml, createQuorumMeter, createRow, createText, getElement, getOwn, updateContent } from "./dom.js";
import { formatCode, formatCount, formatQuantity, formatTime } from "./format.js";
import { listMarkedTasks } from "./header.js";
import { formatLabel, formatMetric, getMetrics, getMetricValue } from "./metrics.js";
import { createVersionLink } from "./navigation.js";

/** Say since when a head is unchanged, which sites it lacks and why, and what to do. */
function createHeadProblem({ changed_version: version, changed_at: time, missing_sites: sites, advice }) {
  const createItem = ({ site_id: id, reason, since }) =>
    createHtml("li", { "data-key": id }, `${id}: ${formatCode(reason)}${since ? `, since ${formatTime(since)}` : ""}`);
  const change = version ? `Unchanged since ${[`v${formatCount(version)}`, formatTime(time)].filter(Boolean).join(", ")}.` : "Untrained.";
  return createHtml(
    "div",
    { class: "reason warning" },
    createHtml("p", {}, change, sites.length > 0 && ` Missing ${formatQuantity(sites.length, "site")}:`),
    createHtml("ul", {}, sites.map(createItem)),
    advice && createHtml("p", {}, advice),
  );
}

/** Return the sampled versions that have `metric`, and the best version if it is in their range. */
function listPoints(task, metric, curvePoints, { best_versions: bestVersions, commit_times: commitTimes }) {
  const best = getOwn(bestVersions, task);
  const samples = curvePoints.map(({ version, committed_at: time, tasks, stale_tasks: staleTasks }) => ({
    version,
    time,
    summary: getOwn(tasks, task),
    isStale: staleTasks.includes(task),
  }));
  if (best?.version >= samples[0]?.version && !samples.some(({ version }) => version === best.version)) {
    samples.push({ ...best, time: commitTimes[best.version], isStale: false });
  }
  const describeSummary = (summary) => `${formatMetric(metric, summary)}, ${formatQuantity(summary.site_count, "site")}`;
  return samples
    .filter(({ summary }) => getMetricValue(metric, summary) != null)
    .sort((first, second) => first.version - second.version)
    .map(({ version, time, summary, isStale }) => ({
      version,
      value: getMetricValue(metric, summary),
      metricLabel: formatLabel(metric, summary),
      standardError: summary[metric.errorField] ?? 0,
      text: `${describeSummary(summary)}${isStale ? ", stale" : ""}\n${formatTime(time) ?? "The initial model"}`,
      isBest: version === best?.version,
    }));
}

function createTaskFooter(task, status, best, score) {
  const siteCount = status.tasks[task].site_count;
  const quorum = getOwn(status.current_round?.quorums.heads, task);
  const count = getOwn(status.current_round?.head_receipt_counts, task) ?? 0;
  const bestText = best && `Best: v${formatCount(best.version)}, ${formatLabel(score, best.summary)} ${score.format(best.score)}`;
  return createHtml(
    "footer",
    {},
    createRow(
      createText("note", best && createVersionLink({ version: best.version, task }, bestText)),
      createText("note", quorum ? `${count} of ${siteCount}` : formatQuantity(siteCount, "site")),
    ),
    quorum && createQuorumMeter(count, siteCount, quorum),
  );
}

function createTaskCard(task, status, { curvePoints, highlights }) {
  const metrics = getMetrics(status.settings.tasks[task].type);
  const metric = metrics[getElement("metric").value];
  const [head, alert] = [status.tasks[task], getOwn(highlights.task_alerts, task)];
  const points = listPoints(task, metric, curvePoints, highlights);
  const last = points.at(-1);
  const samples = [...curvePoints, status.latest].map((item) => ({ version: item.version, isStale: listMarkedTasks(item).includes(task) }));
  return createHtml(
    "article",
    { class: `card task ${head.state} ${head.advice ? "blocked" : ""} ${alert ? "alerted" : ""}`, "data-key": task },
    createRow(
      createHtml("h3", {}, task),
      createText("badges", head.state !== "fresh" && createHeadBadge(head.state), alert && createBadge("alert", "critical")),
    ),
    createText(
      "figure",
      last ? metric.format(last.value) : "–",
      createText("note", last?.metricLabel ?? metric.label, last && ` at v${formatCount(last.version)}`),
    ),
    last
      ? createCurve(points, { task, label: `${last.metricLabel} of ${task} by version`, reference: metric.reference, samples })
      : createHtml("p", { class: "empty" }, "No version in this range has this metric yet."),
    alert && createHtml("p", { class: "reason critical" }, alert),
    (head.state === "stale" || head.advice) && createHeadProblem(head),
    createTaskFooter(task, status, getOwn(highlights.best_versions, task), metrics.score),
  );
}

export function renderTasks(status, history) {
  const tasks = Object.keys(status.tasks).sort((first, second) => status.tasks[second].site_count - status.tasks[first].site_count);
  updateContent(getElement("tasks"), tasks.map((task) => createTaskCard(task, status, history)));
}
