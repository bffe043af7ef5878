// Process definitions and their models.
import { fetchXml, searchItems, sendRequest, sortDescending } from './api.js';

/**
 * @import { Item } from './api.js'
 * @typedef {{id: string, name: string, type: string, parentId: string}} FlowNode
 * @typedef {{id: string, sourceId: string, targetId: string, isConditional: boolean}} Flow
 * @typedef {{xml: string, hasDiagram: boolean, height: number, nodes: Map<string, FlowNode>, flows: Flow[]}} Model
 * @typedef {{key: string, version: number, runningCount: number, isDeleted: boolean}} Version
 */

const BPMN_NAMESPACE = 'http://www.omg.org/spec/BPMN/20100524/MODEL';
const NODE_TYPE = /^(task|.+Task|.+Event|.+Gateway|.*[sS]ubProcess|callActivity|transaction)$/;
const MAX_LIST_SIZE = 1000;

/** @type {Map<string, Model>} */
const modelByKey = new Map();

/**
 * @param {string} definitionKey
 * @param {string} processId A file can have several processes.
 * @returns {Promise<Model>}
 */
export async function fetchModel(definitionKey, processId) {
  if (!modelByKey.has(definitionKey)) {
    modelByKey.set(definitionKey, parseModel(await fetchXml(`v2/process-definitions/${definitionKey}/xml`), processId));
  }
  return modelByKey.get(definitionKey);
}

/**
 * The automatic layout draws the first process, and follows only the flows that their nodes list.
 * @type {(process: Element, elements: Element[], flows: Flow[]) => void}
 */
function prepareLayout(process, elements, flows) {
  const document = process.ownerDocument;
  for (const other of document.querySelectorAll('process, collaboration, BPMNDiagram, incoming, outgoing')) {
    if (other !== process) other.remove();
  }
  const elementById = new Map(elements.map(element => [element.id, element]));
  for (const { id, sourceId, targetId } of flows) {
    for (const [nodeId, name] of [[sourceId, 'outgoing'], [targetId, 'incoming']]) {
      elementById.get(nodeId).appendChild(document.createElementNS(BPMN_NAMESPACE, name)).append(id);
    }
  }
}

/** @type {(document: Document, processId: string) => Model} */
function parseModel(document, processId) {
  const process = [...document.getElementsByTagNameNS(BPMN_NAMESPACE, 'process')].find(({ id }) => id === processId);
  const elements = [...process.getElementsByTagNameNS(BPMN_NAMESPACE, '*')];
  const nodes = new Map(elements.filter(element => NODE_TYPE.test(element.localName)).map(element =>
    [element.id, { id: element.id, name: element.getAttribute('name') || element.id, type: element.localName, parentId: element.parentElement.id }]));
  const flows = elements.filter(element => element.localName === 'sequenceFlow').map(flow => ({
    id: flow.id,
    sourceId: flow.getAttribute('sourceRef'),
    targetId: flow.getAttribute('targetRef'),
    isConditional: flow.querySelector('conditionExpression') !== null,
  }));
  const plane = [...document.querySelectorAll('BPMNShape')].find(shape => nodes.has(shape.getAttribute('bpmnElement')))?.parentElement;
  const hasDiagram = !!plane;
  const ordinates = [...plane?.querySelectorAll('Bounds') ?? []]
    .flatMap(bounds => [0, Number(bounds.getAttribute('height'))].map(offset => Number(bounds.getAttribute('y')) + offset))
    .sort((first, second) => first - second);
  const height = ordinates.at(-1) - ordinates[0] || 0;
  if (!hasDiagram) prepareLayout(process, elements, flows);
  return { xml: new XMLSerializer().serializeToString(document.documentElement), hasDiagram, height, nodes, flows };
}

/** @type {(model: Model | null, elementId: string) => string} */
export const getElementName = (model, elementId) => model?.nodes.get(elementId)?.name ?? elementId;

/** @type {(model: Model) => string[][]} */
export const listElementOptions = model =>
  [...model.nodes.values()].map(({ id, name }) => [id, name === id ? id : `${name} (${id})`]);

/** @type {(filter?: object, page?: object) => Promise<import('./api.js').Page>} */
export const searchProcesses = (filter = {}, page = { limit: MAX_LIST_SIZE }) =>
  searchItems('process-definitions', { filter: { isLatestVersion: true, ...filter }, sort: [{ field: 'processDefinitionId' }], page });

/** @type {(counts: Item | undefined) => number} */
export const sumRunning = counts => counts ? counts.activeInstancesWithIncidentCount + counts.activeInstancesWithoutIncidentCount : 0;

/**
 * Returns the undeleted versions and those with running instances, the newest first.
 * @param {string} processDefinitionId
 * @returns {Promise<Version[]>}
 */
export async function fetchVersions(processDefinitionId) {
  const request = { filter: { processDefinitionId }, page: { limit: MAX_LIST_SIZE } };
  const [deployed, running] = await Promise.all([
    searchItems('process-definitions', { ...request, sort: sortDescending('version') }),
    // The searches that need these counts report the index's failure.
    sendRequest('POST', 'v2/process-definitions/statistics/process-instances-by-version', request).catch(() => ({ items: [] })),
  ]);
  const versions = new Map(deployed.items.map(({ processDefinitionKey: key, version }) =>
    [key, { key, version, runningCount: 0, isDeleted: false }]));
  for (const counts of running.items) {
    const key = counts.processDefinitionKey;
    versions.set(key, { key, version: counts.processDefinitionVersion, runningCount: sumRunning(counts), isDeleted: !versions.has(key) });
  }
  return [...versions.values()].sort((first, second) => second.version - first.version);
}
