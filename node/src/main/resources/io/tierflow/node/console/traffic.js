// Plots the differences between the cumulative counters of all gateways.
import { createSpan, createSvgElement, formatCount, getElement, setChildren } from './dom.js';

const MIN_WINDOW_MILLIS = 30_000;
const MAX_WINDOW_MILLIS = 180_000;
const MARGIN = { left: 76, right: 6, top: 8, bottom: 20 };

const points = [];
let previousByNode = new Map();

/** Interpolates within the bucket. `counts` is cumulative. Returns null without calls. */
function estimatePercentile(boundsMillis, counts, callCount, fraction) {
  if (callCount === 0) return null;
  const rank = fraction * callCount;
  const index = counts.findIndex(count => count >= rank);
  if (index < 0) return boundsMillis.at(-1);
  const [lowMillis, lowCount] = index === 0 ? [0, 0] : [boundsMillis[index - 1], counts[index - 1]];
  return lowMillis + (boundsMillis[index] - lowMillis) * (rank - lowCount) / (counts[index] - lowCount);
}

/** Adds a point to the plots, and returns the requests per second by node id. An interval without measurements interrupts the plots. */
export function recordTraffic({ traffic, latencyBoundsMillis }, followsGap) {
  if (followsGap) previousByNode.clear();
  const rateByNode = new Map();
  const counts = latencyBoundsMillis.map(() => 0);
  const point = { timeMillis: performance.now(), callRate: 0, refusalRate: 0 };
  let callCount = 0;
  for (const current of traffic) {
    const previous = previousByNode.get(current.node);
    // A restarted node's counters begin at 0.
    if (!previous || current.uptimeMillis <= previous.uptimeMillis || current.callCount < previous.callCount) continue;
    const seconds = (current.uptimeMillis - previous.uptimeMillis) / 1000;
    rateByNode.set(current.node, (current.callCount - previous.callCount) / seconds);
    point.callRate += rateByNode.get(current.node);
    point.refusalRate += (current.refusalCount - previous.refusalCount) / seconds;
    callCount += current.callCount - previous.callCount;
    current.latencyCounts.forEach((count, index) => { counts[index] += count - previous.latencyCounts[index]; });
  }
  previousByNode = new Map(traffic.map(current => [current.node, current]));
  point.p50 = estimatePercentile(latencyBoundsMillis, counts, callCount, 0.5);
  point.p99 = estimatePercentile(latencyBoundsMillis, counts, callCount, 0.99);
  points.push(rateByNode.size > 0 ? point : { ...point, callRate: null, refusalRate: null });
  while (point.timeMillis - points[0].timeMillis > MAX_WINDOW_MILLIS) points.shift();
  return rateByNode;
}

/** Returns the smallest of 2, 4, 6, 10, 20, ... that is at least `value`. */
function roundAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 2)));
  return [2, 4, 6, 10].map(step => step * magnitude).find(limit => limit >= value);
}

function renderPlot(name, formatValue, series) {
  const { width, height } = getElement(`${name}-plot`).getBoundingClientRect();
  const endMillis = points.at(-1).timeMillis;
  const windowMillis = Math.max(MIN_WINDOW_MILLIS, endMillis - points[0].timeMillis);
  const maximum = roundAxisMaximum(Math.max(...series.flatMap(({ field }) => points.map(point => point[field] ?? 0))));
  const right = width - MARGIN.right;
  const scaleX = timeMillis => right - (endMillis - timeMillis) / windowMillis * (right - MARGIN.left);
  const scaleY = value => MARGIN.top + (1 - value / maximum) * (height - MARGIN.top - MARGIN.bottom);
  const createLabel = (x, y, anchor, text) => createSvgElement('text', { x, y, 'text-anchor': anchor }, text);
  const createPath = field => points.map((point, index) => point[field] === null ? ''
    : `${(points[index - 1]?.[field] ?? null) === null ? 'M' : 'L'}${scaleX(point.timeMillis)},${scaleY(point[field])}`).join('');
  setChildren(`${name}-plot`, [
    ...[0, maximum / 2, maximum].flatMap(value => [
      createSvgElement('line', { x1: MARGIN.left, x2: right, y1: scaleY(value), y2: scaleY(value) }),
      createLabel(MARGIN.left - 8, scaleY(value) + 4, 'end', formatValue(value)),
    ]),
    createLabel(MARGIN.left, height - 3, 'start', `${Math.round(windowMillis / 1000)} s ago`),
    createLabel(right, height - 3, 'end', 'now'),
    ...series.toReversed().map(({ field, tone }) => createSvgElement('path', { class: tone, d: createPath(field) })),
  ]);
  setChildren(`${name}-legend`, series.map(({ field, tone, label }) => {
    const value = points.at(-1)[field];
    return createSpan(tone, `${label} ${value === null ? '–' : formatValue(value)}`);
  }));
}

export function renderPlots() {
  renderPlot('throughput', rate => `${formatCount(rate)}/s`, [
    { field: 'callRate', label: 'requests', tone: 'accent' },
    { field: 'refusalRate', label: 'refused', tone: 'bad' },
  ]);
  renderPlot('latency', millis => `${millis < 10 ? Number(millis.toFixed(1)) : formatCount(millis)} ms`, [
    { field: 'p50', label: 'p50', tone: 'good' },
    { field: 'p99', label: 'p99', tone: 'warn' },
  ]);
}
