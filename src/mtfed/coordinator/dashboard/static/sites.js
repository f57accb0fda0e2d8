// Each site's outcome and link, as a map of all sites and as a filterable table.

import { createBadge, createHtml, createText, getElement, updateContent } from "./dom.js";
import { formatAge, formatCode, formatCount } from "./format.js";
import { PagedTable } from "./table.js";

const OUTCOME_TONES = {
  suspended: "critical",
  absent: "critical",
  outdated: "critical",
  stalled: "critical",
  declined: "warning",
  loading: "warning",
  behind: "warning",
  late: "warning",
  active: "accent",
  included: "accent",
  uploaded: "good",
  unknown: "neutral",
  invited: "neutral",
  revoked: "neutral",
};
const OUTCOMES = Object.keys(OUTCOME_TONES);

function getOutcome(site) {
  return site.state === "enrolled" ? site.outcome : site.state;
}

function getTone(outcome) {
  return OUTCOME_TONES[outcome] ?? "critical";
}

export function countProblems(conditionCounts) {
  const problems = OUTCOMES.filter((outcome) => ["critical", "warning"].includes(getTone(outcome)));
  return problems.reduce((sum, outcome) => sum + (conditionCounts[outcome] ?? 0), 0);
}

function describeDetails({ phase, decline_reason: reason, declined_round: round }) {
  const details = [phase, reason && `declined${round ? ` round ${round}` : ""}: ${reason}`];
  return formatCode(details.filter(Boolean).join("; "));
}

function formatUplink({ uplink_kilobits_per_second: rate }) {
  if (rate === null) return null;
  return rate < 1000 ? `${rate} kbit/s` : `${(rate / 1000).toFixed(rate < 10_000 ? 1 : 0)} Mbit/s`;
}

function countLabels(site) {
  return Object.values(site.label_counts).reduce((sum, count) => sum + count, 0);
}

function listTasks(site) {
  const exclusions = Object.entries(site.excluded_tasks);
  return [...Object.keys(site.label_counts), ...exclusions.map(([task, reason]) => `not ${task} (${formatCode(reason)})`)];
}

const SITE_COLUMNS = [
  { heading: "Site", getContent: (site) => site.site_id, sort: "site" },
  {
    heading: "Outcome",
    className: "outcome",
    getContent: (site) => [createBadge(getOutcome(site), getTone(getOutcome(site))), " ", createText("note", describeDetails(site))],
    sort: "outcome",
  },
  {
    heading: "Last seen",
    className: "number",
    getContent: ({ seconds_since_seen: seconds }) => (seconds === null ? null : formatAge(seconds)),
    sort: "seen",
  },
  { heading: "Release", getContent: (site) => site.release, sort: "release" },
  {
    heading: "Last round",
    className: "number",
    getContent: (site) => site.last_update_round,
    sort: "round",
  },
  { heading: "Uplink", className: "number", getContent: formatUplink, sort: "uplink" },
  { heading: "Subjects", className: "number", getContent: (site) => formatCount(countLabels(site)), sort: "labels" },
  { heading: "Tasks", className: "list", getContent: (site) => listTasks(site).join(", ") },
];

export const siteTable = new PagedTable("outcome");

export function renderSites({ site_count: siteCount, condition_counts: counts, conditions, page }) {
  const createSwatch = (outcome, title = "") => createHtml("span", { class: `swatch ${getTone(outcome)}`, title });
  const legend = OUTCOMES.map((outcome) => {
    const count = counts[outcome];
    return count > 0 && createText("", createSwatch(outcome), `${formatCount(count)} ${outcome}`);
  });
  updateContent(getElement("site-legend"), legend);
  updateContent(
    getElement("site-map"),
    conditions.map(([siteId, outcome]) => createSwatch(outcome, `${siteId}: ${outcome}`)),
  );
  siteTable.render(getElement("sites"), SITE_COLUMNS, page, siteCount ? "No site matches." : "No site yet. Run `mtfed admin invite`.");
}
