// Shows a model in a sandboxed frame. bpmn-js parses strings as markup, which this page forbids,
// and the frame's origin has neither the token nor a connection to the API.
import { createElement } from './dom.js';

/**
 * @import { Flow, Model } from './models.js'
 * @typedef {{elementId: string, active: number, incidents: number, completed: number, canceled: number}} ElementCounts
 * @typedef {{counts: ElementCounts[], flowIds?: string[], showsPath?: boolean, selectedId?: string}} Marks
 */

/**
 * @param {(elementId: string | null) => void} onSelect Gets null for a click beside all elements.
 */
export function createDiagram(onSelect) {
  const element = createElement('iframe', {
    id: 'diagram',
    title: 'Diagram',
    src: 'assets/frame.html',
    // The watermark's link opens a new tab.
    sandbox: 'allow-scripts allow-popups allow-popups-to-escape-sandbox',
  });
  const { port1: port, port2: framePort } = new MessageChannel();
  port.onmessage = ({ data }) => onSelect(typeof data === 'string' ? data : null);
  element.addEventListener('load', () => element.contentWindow.postMessage('port', '*', [framePort]), { once: true });
  let shownModel = null;
  /** @type {(model: Model | null, marks?: Marks) => void} */
  const showModel = (model, marks = { counts: [] }) => {
    element.hidden = !model;
    if (!model) return;
    element.style.setProperty('--model-height', `${model.height}px`);
    port.postMessage({ model: model === shownModel ? null : model, marks });
    shownModel = model;
  };
  element.hidden = true;
  return { element, showModel };
}

/**
 * Returns the flows that an instance has certainly taken. The history records only elements, so a
 * flow counts if its source has no alternative to it, or nothing else can have led to its target.
 * @param {Model} model
 * @param {ElementCounts[]} counts
 * @param {import('./api.js').Item[]} modifications They can activate an element without a flow, and skip one, which then does not count as completed.
 */
export function findTakenFlows({ nodes, flows }, counts, modifications) {
  const countsById = new Map(counts.map(item => [item.elementId, item]));
  const flowsBySource = Map.groupBy(flows, flow => flow.sourceId);
  const flowsByTarget = Map.groupBy(flows, flow => flow.targetId);
  const activatedIds = new Set(modifications.flatMap(modification => modification.activatedElementIds ?? []));
  // An activation also starts the enclosing sub-processes. The iteration reaches those that it adds.
  activatedIds.forEach(id => nodes.has(id) && activatedIds.add(nodes.get(id).parentId));
  const terminatedIds = new Set(modifications.flatMap(modification => modification.terminatedElementIds ?? []));
  /** @type {(id: string) => boolean} */
  const hasCompleted = id => countsById.get(id)?.completed > 0;
  /** @type {(sourceId: string) => boolean} */
  const takesAllFlows = sourceId => flowsBySource.get(sourceId).every(flow => !flow.isConditional)
    && (flowsBySource.get(sourceId).length === 1 || !/^(exclusive|inclusive|eventBased)Gateway$/.test(nodes.get(sourceId)?.type));
  /** @type {(id: string) => boolean} */
  const isEnteredByFlow = id => countsById.has(id) && !activatedIds.has(id);
  /** @type {(isPossible: (flow: Flow) => boolean) => Flow[]} */
  const findProvenFlows = isPossible => flows.filter(flow => isPossible(flow) && ((hasCompleted(flow.sourceId) && takesAllFlows(flow.sourceId))
    || (isEnteredByFlow(flow.targetId) && flowsByTarget.get(flow.targetId).filter(isPossible).length === 1)));
  /** @type {(flow: Flow) => boolean} */
  const hasLeftSource = flow => hasCompleted(flow.sourceId) || terminatedIds.has(flow.sourceId);
  const provenBySource = Map.groupBy(findProvenFlows(hasLeftSource), flow => flow.sourceId);
  /** An exclusive gateway takes one flow each time. @type {(flow: Flow) => boolean} */
  const isExcluded = flow => nodes.get(flow.sourceId)?.type === 'exclusiveGateway' && !terminatedIds.has(flow.sourceId)
    && provenBySource.get(flow.sourceId)?.length >= countsById.get(flow.sourceId)?.completed && !provenBySource.get(flow.sourceId).includes(flow);
  return findProvenFlows(flow => hasLeftSource(flow) && !isExcluded(flow)).map(flow => flow.id);
}
