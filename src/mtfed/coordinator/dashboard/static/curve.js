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
  // The first versions are far from the rest, so they do not set the range and are drawn at its edge.
  const firstIndex = points[0].version === 0 ? Math.min(3, Math.floor(points.length / 4)) : 0;
  const values = points.slice(firstIndex).map((point) => point.value);
  const { value, standardError } = points.at(-1);
  values.push(reference ?? value, value - standardError, standardError ? Math.min(1, value + standardError) : value);
  const [minimum, maximum] = [Math.min(...values), Math.max(...values)];
  const tick = 10 ** Math.floor(Math.log10(Math.max(maximum - minimum, Math.abs(maximum) / 40, 1e-6) / 2));
  const low = Math.floor(minimum / tick) * tick;
  return [low, Math.max(low + tick, Math.ceil(maximum / tick) * tick)];
}

function formatTick(value) {
  return value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });
}

/**
 * Return the figure of `task`. Each point is {version, value, standardError, text, isStale, isBest}.
 * `reference` is the ideal value of the metric, if it has one.
 */
export function createCurve(points, { task, label, reference }) {
  const [firstVersion, lastVersion] = [points[0].version, points.at(-1).version];
  const [low, high] = selectValueRange(points, reference);
  const getX = createScale(firstVersion, lastVersion, PLOT.left, PLOT.right);
  const scaleValue = createScale(low, high, PLOT.bottom, PLOT.top);
  const getY = (value) => scaleValue(Math.min(high, Math.max(low, value)));
  const listCoordinates = (errorFactor) =>
    points.map(({ version, value, standardError }) => `${getX(version)},${getY(value + errorFactor * standardError)}`);
  const createColumn = (className, index) => {
    const getEdge = (offset) => getX((points[index].version + (points[index + offset] ?? points[index]).version) / 2);
    const size = { width: Math.max(1, getEdge(1) - getEdge(-1)), height: PLOT.bottom - PLOT.top };
    return createSvg("rect", { class: className, x: getEdge(-1), y: PLOT.top, ...size });
  };
  const createLine = (className, value) =>
    createSvg("line", { class: className, x1: PLOT.left, x2: PLOT.right, y1: getY(value), y2: getY(value) });
  const createMarker = (className, { version, value }, radius) =>
    createSvg("circle", { class: className, cx: getX(version), cy: getY(value), r: radius });
  const items = points.map(({ version, text }, index) => ({ id: version, version, task, text, element: createColumn("column", index) }));
  const chart = createSvg(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, "aria-label": label },
    [low, (low + high) / 2, high].map((value) => [
      createLine("gridline", value),
      createSvg("text", { x: PLOT.left - 4, y: getY(value) + 4, "text-anchor": "end" }, formatTick(value)),
    ]),
    reference !== undefined && createLine("reference", reference),
    points.map((point, index) => point.isStale && createColumn("stale-range", index)),
    createSvg("polygon", { class: "band", points: [...listCoordinates(1), ...listCoordinates(-1).reverse()].join(" ") }),
    createSvg("polyline", { class: "line", points: listCoordinates(0).join(" ") }),
    createMarker("end", points.at(-1), 2.6),
    points.map((point) => point.isBest && createMarker("best", point, 4)),
    createSvg("text", { x: PLOT.left, y: HEIGHT - 2 }, `v${formatCount(firstVersion)}`),
    createSvg("text", { x: PLOT.right, y: HEIGHT - 2, "text-anchor": "end" }, `v${formatCount(lastVersion)}`),
    items.map((item) => item.element),
  );
  return createFigure(chart, `curve ${task}`, items);
}
