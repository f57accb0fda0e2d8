// The header, which stays in view: the federation's state, or the age of the data if the replica is lost.

import { createBadge, createHtml, getElement, updateContent } from "./dom.js";
import { formatAddress, formatAge, formatCountdown, formatQuantity } from "./format.js";
import { countProblems } from "./sites.js";

const CHALLENGER_BADGES = {
  training: ["Predictions unchanged: a challenger trains", "neutral"],
  discarded: ["Challenger discarded", "warning"],
  incomplete: ["Challenger discarded: a head lacked its quorum", "warning"],
};

/** Return the tasks whose head is stale in the signed record of a version. */
export function listMarkedTasks({ stale_tasks: staleTasks, mismatched_tasks: mismatchedTasks = [] }) {
  return [...new Set([...staleTasks, ...mismatchedTasks])];
}

/** An ended cycle may have left heads stale, or without evidence. */
function describeProgress({ cycle, tasks }) {
  if (cycle?.state !== "converged") return ["Training", "good"];
  const states = Object.values(tasks).map((task) => task.state);
  const count = states.filter((state) => state === "converged").length;
  return count === states.length ? ["Converged", "good"] : [`${count} of ${states.length} heads converged`, "warning"];
}

/** Return the federation's state, its tone, and the reason why no round is open. */
export function describeActivity(status) {
  const { settings, member_count: siteCount, latest } = status;
  const schedule = `A round opens at least every ${formatCountdown(settings.round_seconds)}.`;
  const activity = describeProgress(status);
  if (status.is_stalled) return ["Stalled", "critical", schedule];
  if (status.is_paused) return ["Paused", "warning", "No round opens until `mtfed admin resume`."];
  if (status.current_round?.is_extended) return ["Waiting for a quorum", "warning", ""];
  if (status.cycle?.state === "incomplete") return ["Incomplete", "warning", "Too few sites could train in the last cycle."];
  if (status.current_round) return [...activity, ""];
  if (latest.version >= (settings.last_version ?? Infinity)) {
    return ["Finished", "neutral", `last_version is ${settings.last_version}.`];
  }
  if (siteCount < status.required_site_count) {
    return ["Waiting for sites", "warning", `${siteCount} of ${status.required_site_count} have registered a task.`];
  }
  const isIdle = status.seconds_to_next_round > 0 && settings.pace === "continuous";
  return [...activity, isIdle ? "Idle: a round opens earlier at any change." : schedule];
}

function createStateBadges(status) {
  const [activity, tone] = describeActivity(status);
  const replicaCount = status.replicas.filter((replica) => replica.state !== "ready").length;
  const siteCount = countProblems(status.condition_counts);
  const staleCount = listMarkedTasks(status.latest).length;
  const challengerBadge = CHALLENGER_BADGES[status.cycle?.challenger];
  const alertCount = [status, ...status.replicas].flatMap(({ alerts }) => alerts).length;
  return [
    createBadge(activity, tone),
    challengerBadge && createBadge(...challengerBadge),
    status.cycle?.is_forgetting && createBadge("A revoked site is not forgotten yet", "warning"),
    replicaCount > 0 && createBadge(`${formatQuantity(replicaCount, "replica")} not ready`, "critical"),
    siteCount > 0 && createBadge(`${formatQuantity(siteCount, "site")} not contributing`, "warning"),
    staleCount > 0 && createBadge(formatQuantity(staleCount, "stale head"), "warning"),
    alertCount > 0 && createBadge(formatQuantity(alertCount, "alert"), "warning"),
  ];
}

function createReplicaLinks(status) {
  const links = (status?.replicas ?? [])
    .map(({ address }) => new URL(`https://${formatAddress(address)}${location.pathname}`))
    .filter((url) => url.host !== location.host)
    .map((url, index) => [index > 0 && " or ", createHtml("a", { href: url }, url.host)]);
  return links.length > 0 && [" Try ", links, "."];
}

/** `failure` says why `status`, which is `ageSeconds` old, is not current. It is null while it is. */
export function renderHeader(status, { failure, ageSeconds }) {
  const name = status?.name ?? "mtfed";
  document.body.classList.toggle("outdated", failure !== null);
  getElement("connection").hidden = failure === null;
  document.title = `${name} · mtfed`;
  updateContent(getElement("name"), name);
  updateContent(getElement("activity"), failure ? createBadge("No connection", "critical") : status && createStateBadges(status));
  const ageText = status && `Last updated ${formatAge(ageSeconds)}. `;
  const text = [`This page is out of date: ${failure}. `, ageText, "Retrying.", createReplicaLinks(status)];
  updateContent(getElement("connection"), failure && text);
}
