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
 * flow counts if its source has no alternative to it, or no other flow can have led to its target.
 * @param {Model} model
 * @param {ElementCounts[]} counts
 */
export function findTakenFlows({ nodes, flows }, counts) {
  const countsById = new Map(counts.map(item => [item.elementId, item]));
  const flowsBySource = Map.groupBy(flows, flow => flow.sourceId);
  const flowsByTarget = Map.groupBy(flows, flow => flow.targetId);
  /** @type {(sourceId: string) => boolean} */
  const takesAllFlows = sourceId => flowsBySource.get(sourceId).every(flow => !flow.isConditional)
    && (flowsBySource.get(sourceId).length === 1 || !/^(exclusive|inclusive|eventBased)Gateway$/.test(nodes.get(sourceId)?.type));
  /** @type {(flow: Flow) => boolean} */
  const isPossible = flow => countsById.get(flow.sourceId)?.completed > 0;
  return flows
    .filter(flow => isPossible(flow) && (takesAllFlows(flow.sourceId)
      || (countsById.has(flow.targetId) && flowsByTarget.get(flow.targetId).filter(isPossible).length === 1)))
    .map(flow => flow.id);
}
