// One instance. Its current state comes from the engine, so it shows even while the index is down.
import { fetchJson, searchItems } from './api.js';
import { createDiagram, findTakenFlows } from './diagram.js';
import { createBadge, createElement, createRow, createSpan, createTable } from './dom.js';
import { createIncidentCells } from './incidents.js';
import { createElementActions, createInstanceActions, createRetryButton, createVariableButton } from './instance-actions.js';
import { fetchModel, getElementName } from './models.js';
import { changeQuery, openHref, readRoute } from './router.js';
import { loadTimeline } from './timeline.js';
import {
  createCode, createHeading, createInstanceLink, createNote, createPanel, createProcessLink, createRefresh, createState,
  createTime, formatDuration,
} from './widgets.js';

/**
 * @import { Item } from './api.js'
 * @import { ElementCounts } from './diagram.js'
 * @import { Model } from './models.js'
 * @import { Query, View } from './router.js'
 * @import { Child } from './widgets.js'
 */

const MAX_ITEM_COUNT = 1000;
const MAX_INLINE_CHARACTERS = 160;

/** Keeps the digits of numbers that a double cannot hold. */
const keepNumberText = (_, value, context) =>
  typeof value === 'number' && JSON.rawJSON ? JSON.rawJSON(context.source) : value;

/** A called instance is listed as an element, without its own elements and their incidents. @type {(element: Item) => boolean} */
const isCalledInstance = element => element.type === 'process';

/** @type {(key: string) => Promise<Item>} */
export async function fetchInstance(key) {
  const instance = await fetchJson(`v2/process-instances/${encodeURIComponent(key)}`, keepNumberText);
  return { ...instance, processDefinitionVersion: Number(JSON.stringify(instance.processDefinitionVersion)) };
}

/** @type {(instance: Item, indexed: Item | undefined, model: Model | null) => Child} */
function createSummary(instance, indexed, model) {
  const mayHideIncidents = instance.activeElements?.some(isCalledInstance);
  const facts = {
    Process: createProcessLink(instance),
    Key: createSpan('key', instance.processInstanceKey),
    'Correlation key': indexed?.correlationKey,
    'Business id': instance.businessId,
    Started: createTime(instance.startDate),
    Ended: instance.endDate && createTime(instance.endDate),
    Duration: formatDuration(instance.startDate, instance.endDate),
    'Called by': instance.parentProcessInstanceKey && createInstanceLink(instance.parentProcessInstanceKey),
    Tags: instance.tags?.length > 0 && instance.tags.map(tag => createBadge('muted', tag)),
  };
  const state = instance.hasIncident ? createState('INCIDENT') : mayHideIncidents ? createBadge('muted', instance.state) : createState(instance.state);
  return [
    createHeading(
      [createSpan('title', instance.businessId ?? indexed?.correlationKey ?? instance.processInstanceKey), state],
      !instance.endDate && createInstanceActions(instance, model), createRefresh()),
    createElement('dl', { class: 'facts' }, Object.entries(facts).filter(([, value]) => value).map(([name, value]) =>
      createElement('div', {}, createElement('dt', {}, name), createElement('dd', {}, value)))),
    instance.hasIncident && createTable(['Incident at', 'Error', 'Since', ''], instance.incidents.map(incident =>
      createRow(getElementName(model, incident.elementId), ...createIncidentCells(incident), createRetryButton(incident)))),
  ];
}

/** @type {(instance: Item, model: Model | null) => Child} */
const createActiveElements = (instance, model) => !instance.endDate && [
  createHeading('Now at'),
  instance.activeElements.some(isCalledInstance) && createNote('warn', 'Called instances may have incidents. Follow their keys to see them'),
  instance.mayOmitElements && createNote('warn', `Only the first ${instance.activeElements.length} active elements are shown`),
  createElement('div', { class: 'scroll' }, createTable(['Element', 'Type', ''], instance.activeElements.map(element => isCalledInstance(element)
    ? createRow([element.elementId, ' ', createInstanceLink(element.elementInstanceKey)], createSpan('muted', 'called instance'), '')
    : createRow(createElement('span', { title: element.elementId }, getElementName(model, element.elementId)),
      createSpan('muted', element.type.replaceAll(/[A-Z]/g, ' $&').toLowerCase()), createElementActions(instance, element, model))))),
];

/** A long value is laid out only when it is opened. @type {(json: string) => HTMLElement} */
function createValue(json) {
  if (json.length <= MAX_INLINE_CHARACTERS) return createCode(json);
  const details = createElement('details', {}, createElement('summary', {}, createCode(`${json.slice(0, MAX_INLINE_CHARACTERS)}…`)));
  details.addEventListener('toggle', () => details.append(createCode(json)), { once: true });
  return details;
}

/** @type {(instance: Item, model: Model | null) => Child} */
function createCurrentVariables(instance, model) {
  const scopes = [
    { key: instance.processInstanceKey, variables: instance.variables },
    ...instance.activeElements.map(({ elementInstanceKey: key, elementId, variables }) => ({ key, variables, label: getElementName(model, elementId) })),
  ];
  const rows = scopes.flatMap(({ key, variables, label }) => Object.entries(variables).map(([name, value]) =>
    createRow([name, label && createSpan('muted', ` in ${label}`)], createValue(JSON.stringify(value)), createVariableButton(key, name, value))));
  return [
    createHeading('Variables', createVariableButton(instance.processInstanceKey)),
    instance.omitsVariables && createNote('warn', 'Variables beyond 4 MiB in total are omitted'),
    !JSON.rawJSON && createNote('warn', 'This browser rounds numbers of more than 15 digits'),
    rows.length > 0 ? createTable(['Name', 'Value', ''], rows) : createNote('muted', 'None'),
  ];
}

/** @param {Item} instance */
async function loadFinalVariables({ processInstanceKey, historyLevel }) {
  if (historyLevel !== 'VARIABLES') {
    return [createHeading('Variables'), createNote('muted', 'Only the history level "variables" keeps them after the end')];
  }
  const { items, page } = await searchItems('variables',
    { filter: { processInstanceKey, scopeKey: processInstanceKey }, sort: [{ field: 'name' }], page: { limit: MAX_ITEM_COUNT } });
  return [
    createHeading('Variables'),
    page.totalItems > items.length && createNote('warn', `Only the first ${items.length} are shown`),
    createTable(['Name', 'Value', ''], items.map(variable =>
      createRow(variable.name, createValue(variable.value), variable.isTruncated && createBadge('warn', 'truncated')))),
  ];
}

/** The engine's elements replace the index's, unless it has omitted some. @type {(instance: Item, indexed: ElementCounts[]) => ElementCounts[]} */
function mergeCounts({ activeElements = [], incidents = [], mayOmitElements }, indexed) {
  if (mayOmitElements && indexed.length > 0) return indexed;
  const countsById = new Map(indexed.map(counts => [counts.elementId, { ...counts, active: 0, incidents: 0 }]));
  /** @type {(name: string) => (item: Item) => void} */
  const incrementCount = name => ({ elementId }) => {
    if (!countsById.has(elementId)) countsById.set(elementId, { elementId, active: 0, incidents: 0, completed: 0, canceled: 0 });
    countsById.get(elementId)[name]++;
  };
  activeElements.filter(element => !isCalledInstance(element) && element.type !== 'multiInstanceBody').forEach(incrementCount('active'));
  incidents.forEach(incrementCount('incidents'));
  return [...countsById.values()];
}

/**
 * @param {string} key
 * @returns {View}
 */
export function createInstanceView(key) {
  const diagram = createDiagram(element => openHref(changeQuery({ element: element === readRoute().query.element ? null : element })));
  const [summary, elements, variables, timeline] = ['summary', 'elements', 'variables', 'timeline'].map(id => createPanel(id));
  const details = createElement('div', { class: 'columns' },
    timeline.element, createElement('div', { class: 'view' }, elements.element, variables.element));
  let currentQuery = {};

  /** @param {Query} query */
  async function loadSummary(query) {
    const instance = await fetchInstance(key).catch(error => {
      details.hidden = true;
      diagram.showModel(null);
      throw error;
    });
    // The lookup of an ended instance has brought the index up to its end.
    const indexing = searchItems('process-instances', { filter: { processInstanceKey: key } });
    const counting = fetchJson(`v2/process-instances/${encodeURIComponent(key)}/statistics/element-instances`).catch(() => ({ items: [] }));
    const indexed = indexing.then(({ items }) => items[0], () => undefined);
    let modelFailure = null;
    const model = await fetchModel(instance.processDefinitionKey, instance.processDefinitionId).catch(error => {
      modelFailure = createNote('warn', `The diagram is missing. ${error.message}`);
      return null;
    });
    if (query !== currentQuery) return null;
    details.hidden = false;
    elements.showResult(async () => createActiveElements(instance, model));
    variables.showResult(async () => instance.endDate ? loadFinalVariables(instance) : createCurrentVariables(instance, model));
    timeline.showResult(async () => loadTimeline(await indexing, model, query));
    const operations = searchItems('operations', { filter: { processInstanceKey: key }, page: { limit: MAX_ITEM_COUNT } }).catch(() => null);
    Promise.all([counting, operations]).then(([{ items }, modifications]) => {
      const counts = mergeCounts(instance, items);
      if (query !== currentQuery) return;
      const isProvable = model && modifications && modifications.page.totalItems <= modifications.items.length;
      const flowIds = isProvable ? findTakenFlows(model, counts, modifications.items) : [];
      diagram.showModel(model, { counts, flowIds, showsPath: true, selectedId: query.element });
    });
    return [createSummary(instance, await indexed, model), modelFailure];
  }

  details.hidden = true;
  return {
    title: `Instance ${key}`,
    element: createElement('div', { id: 'instance', class: 'view' }, summary.element, diagram.element, details),
    showQuery(query) {
      currentQuery = query;
      summary.showResult(() => loadSummary(query));
    },
  };
}
