// One validation curve, with its standard error, its best version and the versions in which the head was stale.

import { createFigure } from "./cursor.js";
import { createSvg } from "./dom.js";
import { formatCount } from "./format.js";

const WIDTH = 250;
const HEIGHT = 92;
const PLOT = { left: 36, right: WIDTH - 6, top: 7, bottom: HEIGHT - 18 };

function createScale(domainStart, domainEnd, rangeStart, rangeEnd) {
  return (value) => rangeStart + ((value - domainStart) / (domainEnd - domainStart || 1)) * (rangeEnd - rangeStart);
}

function selectValueRange(points, reference) {
  // The first versions are far from the rest, so they do not set the range and are not drawn outside it.
  const firstIndex = points[0].version === 0 ? Math.min(3, Math.floor(points.length / 4)) : 0;
  const values = points.slice(firstIndex).map((point) => point.value);
  const { value, standardError } = points.at(-1);
  values.push(reference ?? value, value - standardError, standardError ? Math.min(1, value + standardError) : value);
  const [minimum, maximum] = [Math.min(...values), Math.max(...values)];
  const tick = 10 ** Math.floor(Math.log10(Math.max(maximum - minimum, Math.abs(maximum) / 40, 1e-6) / 2));
  const low = Math.min(minimum, Math.floor(minimum / tick) * tick);
  return [low, Math.max(maximum, low + tick, Math.ceil(maximum / tick) * tick)];
}

function formatTick(value) {
  return value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });
}

/**
 * Return the figure of `task`. Each point is {version, value, standardError, text, isBest}.
 * `samples` has {version, isStale} of every sampled version, also of those without a metric, as stale ones are.
 * `reference` is the ideal value of the metric, if it has one.
 */
export function createCurve(points, { task, label, reference, samples }) {
  const [firstVersion, lastVersion] = [points[0].version, samples.at(-1).version];
  const [low, high] = selectValueRange(points, reference);
  const getX = createScale(firstVersion, lastVersion, PLOT.left, PLOT.right);
  const scaleValue = createScale(low, high, PLOT.bottom, PLOT.top);
  const getY = (value) => scaleValue(Math.min(high, Math.max(low, value)));
  const drawnPoints = points.filter(({ value }) => value >= low && value <= high);
  const listCoordinates = (errorFactor) =>
    drawnPoints.map(({ version, value, standardError }) => `${getX(version)},${getY(value + errorFactor * standardError)}`);
  const createColumn = (className, list, index) => {
    const getEdge = (offset) => getX(Math.max(firstVersion, (list[index].version + (list[index + offset] ?? list[index]).version) / 2));
    const size = { width: Math.max(1, getEdge(1) - getEdge(-1)), height: PLOT.bottom - PLOT.top };
    return createSvg("rect", { class: className, x: getEdge(-1), y: PLOT.top, ...size });
  };
  const createLine = (className, value) =>
    createSvg("line", { class: className, x1: PLOT.left, x2: PLOT.right, y1: getY(value), y2: getY(value) });
  const createMarker = (className, { version, value }, radius) =>
    createSvg("circle", { class: className, cx: getX(version), cy: getY(value), r: radius });
  const items = points.map(({ version, text }, index) => ({ id: version, version, task, text, element: createColumn("column", points, index) }));
  const chart = createSvg(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, "aria-label": label },
    [low, (low + high) / 2, high].map((value) => [
      createLine("gridline", value),
      createSvg("text", { x: PLOT.left - 4, y: getY(value) + 4, "text-anchor": "end" }, formatTick(value)),
    ]),
    reference !== undefined && createLine("reference", reference),
    samples.map(({ version, isStale }, index) => isStale && version >= firstVersion && createColumn("stale-range", samples, index)),
    createSvg("polygon", { class: "band", points: [...listCoordinates(1), ...listCoordinates(-1).reverse()].join(" ") }),
    createSvg("polyline", { class: "line", points: listCoordinates(0).join(" ") }),
    createMarker("end", points.at(-1), 2.6),
    drawnPoints.map((point) => point.isBest && createMarker("best", point, 4)),
    createSvg("text", { x: PLOT.left, y: HEIGHT - 2 }, `v${formatCount(firstVersion)}`),
    createSvg("text", { x: PLOT.right, y: HEIGHT - 2, "text-anchor": "end" }, `v${formatCount(lastVersion)}`),
    items.map((item) => item.element),
  );
  return createFigure(chart, `curve ${task}`, items);
}
