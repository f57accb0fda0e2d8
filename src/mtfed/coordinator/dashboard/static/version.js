// The contents of one version: its tags, each task's metrics and sites, and its updates.

import { createBadge, createHeadBadge, createHtml, getElement, getOwn, updateContent } from "./dom.js";
import { formatBytes, formatCount, formatQuantity, formatTime } from "./format.js";
import { formatMetric, getMetrics } from "./metrics.js";
import { changeSelection, createVersionLink } from "./navigation.js";
import { PagedTable, renderTable } from "./table.js";

/** The updates of a validation round hold only metrics, and change no parameter. */
function isValidationRound(manifest) {
  return Object.values(manifest.heads).some((head) => head.is_converged);
}

function describeUpdates({ manifest, has_challenger: hasChallenger }, task, count) {
  const head = getOwn(manifest.heads, task);
  if (hasChallenger) {
    return `${formatQuantity(count, "update")} to the challenger${head ? `'s head of ${task}` : ""}, which does not predict`;
  }
  if (!isValidationRound(manifest)) {
    return `${formatQuantity(count, "update")} to ${head ? `the head of ${task}` : "the encoder. Select a task above to list its sites"}`;
  }
  const version = head?.changed_version;
  return [
    `${formatQuantity(count, "site")} only validated ${head ? `the head of ${task}` : "the model"} in this round.`,
    version > 0 && [" It was last trained in ", createVersionLink({ version, task }, `v${formatCount(version)}`), "."],
  ];
}

export const updateTable = new PagedTable("site");

function renderUpdates(view, selectedTask) {
  const { manifest, updates: page } = view;
  const describeHeads = ({ receipt }) =>
    receipt.summary.tasks.map((task) => (manifest.heads[task].is_stale ? `${task} (withheld)` : task)).join(", ");
  const columns = [
    { heading: "Site", getContent: ({ receipt }) => receipt.site_id, sort: "site" },
    { heading: "Weight", className: "number", getContent: ({ weight }) => weight?.toFixed(4) ?? "withheld", sort: "weight" },
    { heading: "Size", className: "number", getContent: ({ receipt }) => formatBytes(receipt.size), sort: "size" },
    { heading: "Digest", getContent: ({ receipt }) => createHtml("code", {}, receipt.digest.slice(0, 12)) },
    { heading: "Heads", className: "list", getContent: describeHeads },
  ];
  if (isValidationRound(manifest)) columns.splice(1, 1);
  updateContent(getElement("version-updates-title"), describeUpdates(view, selectedTask, page.row_count));
  updateTable.render(getElement("version-updates"), columns, page, "No updates.");
}

function renderHeads({ manifest, heads }, { validation, bestVersions, selectedTask }) {
  const createTaskButton = (task) => {
    const onclick = () => changeSelection({ task: selectedTask === task ? "" : task });
    return createHtml("button", { type: "button", "aria-pressed": selectedTask === task, onclick }, task);
  };
  const createMetricColumn = (heading, name) => ({
    heading,
    className: "number",
    getContent: ([task]) => formatMetric(getMetrics(manifest.settings.tasks[task].type)[name], getOwn(validation, task)),
  });
  const createBadges = ([task]) => [
    createHeadBadge(heads[task].state),
    getOwn(bestVersions, task)?.version === manifest.version && [" ", createBadge("best", "accent")],
  ];
  const columns = [
    { heading: "Task", getContent: ([task]) => createTaskButton(task) },
    { heading: "Head", getContent: createBadges },
    createMetricColumn("AUROC or R²", "score"),
    createMetricColumn("Loss", "loss"),
    createMetricColumn("Predicted/observed", "calibration"),
    { heading: isValidationRound(manifest) ? "Validated" : "Applied", className: "number", getContent: ([task]) => heads[task].applied_count },
    { heading: "Withheld", className: "number", getContent: ([task]) => heads[task].withheld_count },
    { heading: "Quorum", className: "number", getContent: ([, head]) => head.quorum },
    { heading: "Changed at", className: "number", getContent: ([, head]) => `v${head.changed_version}` },
    { heading: "Lending tasks", className: "list", getContent: ([, head]) => head.lending_tasks.join(", ") },
  ];
  renderTable(getElement("version-heads"), columns, Object.entries(manifest.heads));
}

export function renderTags(tags) {
  const links = Object.entries(tags).map(([tag, version]) =>
    createVersionLink({ version }, `${tag}: v${version}`, { class: "badge accent" }),
  );
  updateContent(getElement("tags"), links);
}

/** `validation` is null for the latest version, which the sites have not scored yet. */
export function renderVersion(view, { validation, bestVersions, selectedTask }) {
  const { manifest } = view;
  const isMigration = manifest.specification?.version === manifest.version;
  const facts = [
    formatTime(view.committed_at),
    `round ${formatCount(manifest.round_number)}`,
    `epoch ${manifest.epoch}`,
    isMigration ? "a migration: it changes the features or the encoder" : `encoder quorum ${manifest.encoder_quorum}`,
    view.has_challenger && "it trains a challenger, and predicts as its parent does",
    view.keeps_forgotten_influence && "its predictions still have the influence of a site that was revoked with --forget",
    manifest.is_optimizer_reset && "optimizer reset",
    !validation && "the sites score this version in the next round",
  ];
  const hashes = { Model: manifest.model_hash, Step: manifest.step_hash, "Parent manifest": manifest.parent_hash };
  updateContent(getElement("version-title"), `Version ${formatCount(manifest.version)}`);
  updateContent(getElement("version-summary"), facts.filter(Boolean).join(" · "));
  getElement("version-contents").hidden = false;
  renderHeads(view, { validation, bestVersions, selectedTask });
  renderUpdates(view, selectedTask);
  updateContent(
    getElement("version-hashes"),
    Object.entries(hashes).map(([name, hash]) => [createHtml("dt", {}, name), createHtml("dd", {}, createHtml("code", {}, hash ?? "–"))]),
  );
  updateContent(getElement("version-settings"), JSON.stringify(manifest.settings, null, 2));
}

export function renderVersionError(message) {
  updateContent(getElement("version-title"), "Version");
  updateContent(getElement("version-summary"), message);
  getElement("version-contents").hidden = true;
}
