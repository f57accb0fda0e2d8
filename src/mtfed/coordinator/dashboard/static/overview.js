// The alerts, the current round, the recent rounds and the replicas.

import { createFigure } from "./cursor.js";
import { createBadge, createHtml, createQuorumMeter, createRow, createText, getElement, updateContent } from "./dom.js";
import { formatAddress, formatBytes, formatCode, formatCount, formatCountdown, formatQuantity, formatTime } from "./format.js";
import { describeActivity } from "./header.js";
import { renderTable } from "./table.js";


function describeDeadline({ state, is_extended, seconds_remaining }) {
  if (state !== "open") return "Aggregating";
  const countdown = formatCountdown(seconds_remaining);
  return is_extended ? `No quorum at the deadline; extended for ${countdown}` : `${countdown} to the deadline`;
}

function describeAwaitedSites({ current_round: { awaited_sites: siteIds }, awaited_count: count, sites }) {
  const describeSite = (id) => `${id} (${formatCode(sites.find((site) => site.site_id === id).phase ?? "not seen yet")})`;
  const names = siteIds.map(describeSite).join(", ");
  const omittedCount = count - siteIds.length;
  return `Waiting for ${names}${omittedCount > 0 ? ` and ${formatCount(omittedCount)} more` : ""}.`;
}

function createRoundContent(status) {
  const { current_round: round, seconds_to_next_round: seconds } = status;
  if (!round) {
    return [
      createText("label", seconds > 0 ? "Next round" : "Current round"),
      createText("figure", seconds > 0 ? `in ${formatCountdown(seconds)}` : "None open"),
      createText("note", describeActivity(status)[2]),
    ];
  }
  return [
    createRow(
      createText("label", `Round ${formatCount(round.round_number)}`),
      round.is_extended ? createBadge("extended", "warning") : createBadge(round.state, "accent"),
    ),
    createText("figure", formatCount(round.receipt_count), createText("note", `of ${round.member_count} updates`)),
    createQuorumMeter(round.receipt_count, round.member_count, round.quorums.encoder),
    createRow(createText("note", `Encoder quorum ${round.quorums.encoder}`), createText("note", describeDeadline(round))),
    round.awaited_sites.length > 0 && createHtml("p", { class: "note" }, describeAwaitedSites(status)),
  ];
}

function createRoundItem(round, maximumCount) {
  const isRefused = round.version === null;
  const details = [
    `Round ${round.round_number}: ${isRefused ? `refused, ${round.refusal_message}` : formatQuantity(round.update_count, "update")}`,
    round.stale_tasks.length > 0 && formatQuantity(round.stale_tasks.length, "stale head"),
    formatTime(round.finished_at),
    !isRefused && `aggregated in ${round.seal_to_finish_seconds.toFixed(2)} s`,
  ];
  const tone = isRefused ? "critical" : round.stale_tasks.length ? "warning" : "accent";
  const bar = createHtml("div", { class: tone, style: { height: `${(100 * round.update_count) / maximumCount}%` } });
  const text = details.filter(Boolean).join(" · ");
  return { id: round.round_number, version: round.version, text, element: createHtml("div", { class: "column" }, bar) };
}

export function renderRounds(status, rounds) {
  const maximumCount = Math.max(1, ...rounds.map((round) => round.update_count));
  const refusedCount = rounds.filter((round) => round.version === null).length;
  const items = rounds.map((round) => createRoundItem(round, maximumCount));
  const chart = createHtml("div", { class: "rounds", "aria-label": "Updates by round" }, items.map((item) => item.element));
  const note = `${refusedCount} of the last ${formatQuantity(rounds.length, "round")} refused`;
  updateContent(
    getElement("rounds"),
    createRow(
      createText("label", `Version ${formatCount(status.latest.version)}`),
      createText("note", `${note} · step ${formatBytes(status.latest.step_size)}`),
    ),
    items.length ? createFigure(chart, "rounds", items) : createHtml("p", { class: "empty" }, "No round has finished yet."),
  );
}

function createReplicaBadge({ state, is_leader }) {
  if (state === "ready") return is_leader ? createBadge("leader", "accent") : createBadge("ready", "good");
  return createBadge(state, state === "unreachable" ? "critical" : "warning");
}

const REPLICA_COLUMNS = [
  { heading: "Replica", getContent: ({ address }) => address.name },
  { heading: "State", getContent: createReplicaBadge },
  { heading: "Address", getContent: ({ address }) => formatAddress(address) },
  { heading: "Version", className: "number", getContent: (replica) => replica.version },
  { heading: "Free disk", className: "number", getContent: ({ free_disk_bytes: size }) => (size === null ? null : formatBytes(size)) },
  {
    heading: "Certificate",
    className: "number",
    getContent: ({ certificate_days_remaining: days }) => (days === null ? null : `${days.toFixed(0)} days`),
  },
];

function listAlerts({ alerts, replicas, refused_round_count: refusedCount, refusal_reason: reason, latest }) {
  const refusal = `${formatQuantity(refusedCount, "round")} refused since version ${latest.version}`;
  return [
    ...alerts,
    ...(reason ? [`${refusal}: ${formatCode(reason)}`] : []),
    ...replicas.flatMap((replica) => replica.alerts.map((text) => `${replica.address.name}: ${text}`)),
  ];
}

export function renderOverview(status) {
  const banners = listAlerts(status).map((text) => createHtml("p", { class: "banner warning" }, text));
  updateContent(getElement("alerts"), banners);
  updateContent(getElement("round"), createRoundContent(status));
  renderTable(getElement("replicas"), REPLICA_COLUMNS, status.replicas);
}
