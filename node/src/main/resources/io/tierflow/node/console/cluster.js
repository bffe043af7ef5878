// Renders the status document: nodes, partitions, the slot map and what changed.
import {
  createBadge, createElement, createRow, createSpan, createSvgElement, formatCount, formatTime, getElement, setChildren,
} from './dom.js';

const MAX_CHANGE_COUNT = 200;
const TONE_BY_STATE = { UP: 'good', DOWN: 'bad', UNREACHABLE: 'bad', NEW_DISK: 'bad' };

let previousFacts = null;
let previousTime = null;

/** Steps by the golden angle, so that neighbouring ids differ for any partition count. */
const getPartitionColor = id => `oklch(0.68 0.13 ${(id * 137.5 + 120) % 360})`;

const formatLeader = (nodeId, term) => nodeId === null ? 'none' : `node ${nodeId}, term ${term}`;

const getControlLeader = control => control.isLeaderRunning ? control.leader : null;

export const createConsoleLink = node =>
  createElement('a', { href: `//${node.httpAddress}/` }, node.httpAddress);

function createPartitionRow(partition, nodes) {
  const swatch = createSpan('swatch', '');
  swatch.style.background = getPartitionColor(partition.id);
  const getReplicaTone = nodeId => {
    if (TONE_BY_STATE[nodes.find(node => node.id === nodeId)?.state] === 'bad') return 'bad';
    return partition.engines.some(engine => engine.node === nodeId) ? 'accent' : 'muted';
  };
  const engines = partition.engines.map(engine =>
    createBadge(engine.term === partition.recordedTerm ? 'good' : 'warn', formatLeader(engine.node, engine.term)));
  return createRow(
    [swatch, partition.id],
    formatCount(partition.slotCount),
    partition.replicas.map(nodeId => createBadge(getReplicaTone(nodeId), nodeId)),
    formatLeader(partition.recordedLeader, partition.recordedTerm),
    engines.length > 0 ? engines : createBadge('bad', 'none'));
}

function createNodeRow(node, status, rate) {
  const ledIds = status.partitions
    .filter(partition => partition.engines.some(engine => engine.node === node.id))
    .map(partition => partition.id);
  return createRow(
    [node.id, createSpan('muted', ` ${node.zone}`)],
    createConsoleLink(node),
    node.state === 'UP' && node.health !== 'HEALTHY' ? createBadge('warn', `UP, ${node.health}`)
      : createBadge(TONE_BY_STATE[node.state] ?? 'warn', node.state),
    [...(getControlLeader(status.control) === node.id ? ['control'] : []), ...ledIds].join(', '),
    rate === undefined ? '–' : formatCount(rate));
}

/** A range in transit shows its target partition in the lower half. */
function renderSlotMap({ slotMap, slotMoves, operations }) {
  const createRange = ({ start, end }, partitionId, y, description) =>
    createSvgElement('rect',
      { x: start, width: end - start, y, height: 2 - y, fill: getPartitionColor(partitionId), 'shape-rendering': 'crispEdges' },
      createSvgElement('title', {}, `Slots ${start} to ${end - 1}: ${description}`));
  const moves = slotMoves.filter(move => move.phase === 'MOVING');
  const slotCount = slotMap.at(-1)?.end ?? 1;
  getElement('slot-map').setAttribute('viewBox', `0 0 ${slotCount} 2`);
  setChildren('slot-map', [
    ...slotMap.map(range => createRange(range, range.partition, 0, `partition ${range.partition}`)),
    ...moves.map(move => createRange(move, move.target, 1, `moving from partition ${move.source} to ${move.target}`)),
  ]);
  const movingCount = moves.reduce((sum, move) => sum + move.end - move.start, 0);
  setChildren('slot-legend', [createSpan('muted', `${formatCount(slotCount)} slots, ${formatCount(movingCount)} moving`)]);
  setChildren('operations', operations.map(operation => createElement('div', {}, operation.description,
    createElement('progress', operation.totalSlots ? { max: operation.totalSlots, value: operation.movedSlots } : {}))));
}

/** Lists each sentence that the previous status did not yield. After a gap, only the interval of a change is known. */
function renderChanges({ nodes, control, partitions }, followsGap) {
  const time = formatTime();
  const facts = new Set([
    ...nodes.map(node => `Node ${node.id} is ${node.state}`),
    `The control group is led by ${formatLeader(getControlLeader(control), control.term)}`,
    `The cluster has ${partitions.length} partitions`,
    ...partitions.flatMap(partition => partition.engines.map(engine =>
      `Partition ${partition.id} runs on ${formatLeader(engine.node, engine.term)}`)),
  ]);
  const list = getElement('changes');
  for (const fact of previousFacts ? facts.difference(previousFacts) : []) {
    list.prepend(createElement('li', {}, createElement('time', { class: 'muted' }, followsGap ? `${previousTime} to ${time}` : time), fact));
    list.children[MAX_CHANGE_COUNT]?.remove();
  }
  previousFacts = facts;
  previousTime = time;
}

export function renderCluster(status, rateByNode, followsGap) {
  getElement('cluster-id').textContent = `cluster ${status.clusterId}`;
  setChildren('partitions', status.partitions.map(partition => createPartitionRow(partition, status.nodes)));
  setChildren('nodes', status.nodes.map(node => createNodeRow(node, status, rateByNode.get(node.id))));
  renderSlotMap(status);
  renderChanges(status, followsGap);
}
