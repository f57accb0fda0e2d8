// Polls the replica's status. History has its own queue, so that a slow read never delays the status.

import { fetchCached, fetchJson, UnauthorizedError } from "./api.js";
import { renderAffinity } from "./affinity.js";
import { refreshCard } from "./card.js";
import { getElement, updateContent } from "./dom.js";
import { renderHeader } from "./header.js";
import { changeSelection, readSelection, showAnchor } from "./navigation.js";
import { renderOverview, renderRounds } from "./overview.js";
import { endSession, startSession } from "./session.js";
import { renderSites, siteTable } from "./sites.js";
import { renderTasks } from "./tasks.js";
import { renderTags, renderVersion, renderVersionError, updateTable } from "./version.js";

const POLL_INTERVAL_SECONDS = 2;
const STATUS_TIMEOUT_SECONDS = 10;
const MAXIMUM_STATUS_AGE_SECONDS = 5;

let status = null;
let statusTime = 0;
let statusQueue = Promise.resolve();
let isStatusQueued = false;
let statusFailure = null;
let taskHistory = null;
let historyQueue = Promise.resolve();
let isHistoryQueued = false;

/** This also runs on a timer, because a request to a frozen replica fails only at its timeout. */
function updateHeader() {
  const ageSeconds = Math.abs(Date.now() - statusTime) / 1000;
  const silence = ageSeconds > MAXIMUM_STATUS_AGE_SECONDS ? `${location.host} has not answered yet` : null;
  renderHeader(status, { failure: statusFailure ?? silence, ageSeconds });
}

async function refreshStatus() {
  try {
    const path = `status?${siteTable.formatQuery(getElement("site-filter").value)}`;
    const view = await fetchJson(path, { timeoutSeconds: STATUS_TIMEOUT_SECONDS });
    status = { ...view, ...view.status };
    renderOverview(status);
    if (taskHistory) renderTasks(status, taskHistory);
    renderSites(status);
    [statusTime, statusFailure] = [Date.now(), null];
    queueHistoryRefresh();
  } catch (error) {
    if (error instanceof UnauthorizedError) endSession("The token is no longer valid. Sign in with the current one.");
    statusFailure = error.message;
  }
  updateHeader();
}

/** Like `queueHistoryRefresh`. Keystrokes in the filter share a request. */
function queueStatusRefresh() {
  if (!isStatusQueued) {
    isStatusQueued = true;
    statusQueue = statusQueue.then(() => {
      isStatusQueued = false;
      return refreshStatus();
    });
  }
  return statusQueue;
}

function fetchVersion(name, version, epoch) {
  return fetchCached(name, `versions/${version}?${updateTable.formatQuery(readSelection().task ?? "")}`, epoch);
}

async function refreshVersion({ epoch, latest }, latestView, bestVersions) {
  const { version, task } = readSelection();
  try {
    if (!/^\d{0,12}$/.test(version)) throw new Error(`there is no version ${version}`);
    const view = version ? await fetchVersion("version", version, epoch) : latestView;
    const nextVersion = view.manifest.version + 1;
    const [point] = nextVersion <= latest.version ? await fetchCached("scores", `curves/${nextVersion}/1`, epoch) : [];
    renderVersion(view, { validation: point?.tasks ?? null, bestVersions, selectedTask: task });
  } catch (error) {
    renderVersionError(error.message);
  }
}

async function refreshHistory(current) {
  const { epoch, latest } = current;
  const [rounds, latestView, curvePoints, highlights] = await Promise.all([
    fetchCached("rounds", `rounds/${current.last_round_number}`, [epoch, current.current_round === null]),
    fetchVersion("latest", latest.version, epoch),
    fetchCached("curves", `curves/${latest.version}/${getElement("range").value}`, epoch),
    fetchJson("highlights"),
  ]);
  const isFirstRefresh = taskHistory === null;
  taskHistory = { curvePoints, highlights };
  renderRounds(current, rounds);
  renderTasks(status, taskHistory);
  renderAffinity(latestView.manifest);
  renderTags(highlights.tags);
  await refreshVersion(current, latestView, highlights.best_versions);
  await refreshCard(latestView.manifest, readSelection().version, highlights.tags);
  // The browser tried this while the sections were empty. A control that the user has reached keeps the focus.
  if (isFirstRefresh && !document.activeElement.matches("a, button, input, select")) showAnchor();
}

/** Refreshes run one after another, so an older response never replaces a newer one. */
function queueHistoryRefresh() {
  if (!status || isHistoryQueued) return;
  isHistoryQueued = true;
  historyQueue = historyQueue.then(async () => {
    isHistoryQueued = false;
    const message = await refreshHistory(status).then(
      () => null,
      (error) => `The rounds, tasks and versions below are out of date: ${error.message}.`,
    );
    updateContent(getElement("history-error"), message);
  });
}

function showSelectedVersion() {
  getElement("version-input").value = readSelection().version;
  queueHistoryRefresh();
}

await startSession();
statusTime = Date.now();
for (const id of ["metric", "range"]) getElement(id).addEventListener("change", queueHistoryRefresh);
getElement("version-input").addEventListener("change", (event) => changeSelection({ version: event.target.value }));
getElement("site-filter").addEventListener("input", queueStatusRefresh);
siteTable.onQueryChange = queueStatusRefresh;
updateTable.onQueryChange = queueHistoryRefresh;
window.addEventListener("popstate", showSelectedVersion);
showSelectedVersion();
setInterval(updateHeader, 1000);

for (;;) {
  await queueStatusRefresh();
  await new Promise((resolve) => setTimeout(resolve, 1000 * POLL_INTERVAL_SECONDS));
  await new Promise(requestAnimationFrame); // This waits while the tab is hidden.
}
