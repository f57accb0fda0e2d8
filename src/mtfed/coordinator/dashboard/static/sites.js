// Each site's outcome and link, as a map of all sites and as a filterable table.

import { createBadge, createHtml, createText, getElement, updateContent } from "./dom.js";
import { formatAge, formatCode, formatCount } from "./format.js";
import { renderTable } from "./table.js";

// The table lists the outcomes in this order, so that problems come first.
const OUTCOME_TONES = {
  suspended: "critical",
  absent: "critical",
  outdated: "critical",
  stalled: "critical",
  declined: "warning",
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

/** The outcomes of a contributing site change in every round, and must not move its row. */
function getSortIndex(outcome) {
  return OUTCOMES.indexOf(["accent", "good"].includes(getTone(outcome)) ? "active" : outcome);
}

export function hasProblem(site) {
  return ["critical", "warning"].includes(getTone(getOutcome(site)));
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
  { heading: "Site", getContent: (site) => site.site_id, getSortKey: (site) => site.site_id },
  {
    heading: "Outcome",
    className: "outcome",
    getContent: (site) => [createBadge(getOutcome(site), getTone(getOutcome(site))), " ", createText("note", describeDetails(site))],
    getSortKey: (site) => getSortIndex(getOutcome(site)),
  },
  {
    heading: "Last seen",
    className: "number",
    getContent: ({ seconds_since_seen: seconds }) => (seconds === null ? null : formatAge(seconds)),
    getSortKey: (site) => site.seconds_since_seen,
  },
  { heading: "Release", getContent: (site) => site.release, getSortKey: (site) => site.release },
  {
    heading: "Last round",
    className: "number",
    getContent: (site) => site.last_update_round,
    getSortKey: (site) => site.last_update_round,
  },
  { heading: "Uplink", className: "number", getContent: formatUplink, getSortKey: (site) => site.uplink_kilobits_per_second },
  { heading: "Labels", className: "number", getContent: (site) => formatCount(countLabels(site)), getSortKey: countLabels },
  { heading: "Tasks", className: "list", getContent: (site) => listTasks(site).join(", ") },
];

export function renderSites({ sites }) {
  const createSwatch = (outcome, title = "") => createHtml("span", { class: `swatch ${getTone(outcome)}`, title });
  const legend = OUTCOMES.map((outcome) => {
    const count = sites.filter((site) => getOutcome(site) === outcome).length;
    return count > 0 && createText("", createSwatch(outcome), `${formatCount(count)} ${outcome}`);
  });
  updateContent(getElement("site-legend"), legend);
  updateContent(
    getElement("site-map"),
    sites.map((site) => createSwatch(getOutcome(site), `${site.site_id}: ${getOutcome(site)}`)),
  );
  const query = getElement("site-filter").value.trim().toLowerCase();
  const isMatch = (site) =>
    [site.site_id, getOutcome(site), describeDetails(site), site.release ?? "", ...listTasks(site)].some((text) =>
      text.toLowerCase().includes(query),
    );
  const emptyText = sites.length ? "No site matches." : "No site yet. Run `mtfed admin invite`.";
  renderTable(getElement("sites"), SITE_COLUMNS, sites.filter(isMatch), { emptyText, sortHeading: "Outcome" });
}
