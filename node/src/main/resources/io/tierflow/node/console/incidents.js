// The incidents of all instances.
import { searchItems, sortDescending } from './api.js';
import { createBatchRetryButton } from './batch-actions.js';
import { createBadge, createElement, createRow, createTable } from './dom.js';
import { createRetryButton } from './instance-actions.js';
import { searchProcesses } from './models.js';
import { changeQuery } from './router.js';
import {
  createCode, createField, createFilter, createHeading, createInstanceLink, createLink, createNote, createPanel,
  createProcessLink, createRefresh, createState, createTime, describeCoverage, fetchPage, formatQuantity, setOptions,
} from './widgets.js';

/**
 * @import { Item } from './api.js'
 * @import { Query, View } from './router.js'
 * @import { Child } from './widgets.js'
 */

const ENGINE_PAGE_SIZE = 25;

/** @type {(incident: Item) => Child[]} */
export const createIncidentCells = incident => [
  createElement('div', { class: 'error' }, createBadge('bad', incident.errorType), createCode(incident.errorMessage)),
  createTime(incident.creationTime),
];

/** @type {(incidents: Item[]) => HTMLElement} */
const createIncidentTable = incidents => createTable(['Instance', 'Process', 'Element', 'Error', 'Since', ''], incidents.map(incident => createRow(
  createInstanceLink(incident.processInstanceKey),
  createProcessLink(incident),
  createLink(changeQuery({ process: incident.processDefinitionId, element: incident.elementId, type: incident.errorType, start: null }), incident.elementId),
  ...createIncidentCells(incident),
  incident.state === 'ACTIVE' ? createRetryButton(incident) : createState(incident.state))));

/** @type {(query: Query) => Promise<Child>} */
async function loadFromIndex(query) {
  const state = query.state === 'resolved' ? 'RESOLVED' : 'ACTIVE';
  const filter = {
    processDefinitionId: query.process,
    elementId: query.element,
    errorType: query.type,
    errorMessage: query.message && { $like: `*${query.message.replaceAll(/[*?\\]/g, '\\$&')}*` },
  };
  const { items, page, index, pager } = await fetchPage(query, page =>
    searchItems('incidents', { filter: { ...filter, state }, sort: sortDescending('creationTime'), page }));
  return [
    createHeading(formatQuantity(page.totalItems, state === 'ACTIVE' ? 'open incident' : 'resolved incident'),
      state === 'ACTIVE' && page.totalItems > 0 && createBatchRetryButton({ entities: 'incidents', filter, query }), createRefresh()),
    describeCoverage(index, state !== 'ACTIVE'),
    items.length > 0 ? createIncidentTable(items) : createNote('muted', 'No incident matches'),
    pager,
  ];
}

/**
 * Lists the open incidents without the index. It reads one more than a page, because an end cursor
 * does not prove that another exists. A cursor is the first key of its page.
 * @param {string | undefined} startKey
 * @param {Error} indexFailure
 * @returns {Promise<Child>}
 */
async function loadFromEngine(startKey, indexFailure) {
  const incidents = [];
  let after = startKey;
  do {
    const { items, page } = await searchItems('incidents', { page: { limit: ENGINE_PAGE_SIZE + 1 - incidents.length, after } });
    incidents.push(...items);
    after = page.endCursor;
  } while (after && incidents.length <= ENGINE_PAGE_SIZE);
  const next = incidents[ENGINE_PAGE_SIZE];
  return [
    createHeading('Open incidents', createRefresh()),
    createNote('warn', `They are in the order of their keys, and cannot be filtered. ${indexFailure.message}`),
    incidents.length > 0 ? createIncidentTable(incidents.slice(0, ENGINE_PAGE_SIZE)) : createNote('muted', 'No incident matches'),
    createElement('nav', { class: 'pager' }, next && createLink(changeQuery({ start: next.incidentKey }), 'Next')),
  ];
}

/** @returns {View} */
export function createIncidentsView() {
  const [process, state] = ['process', 'state'].map(name => createFilter('select', name));
  const [element, type, message] = ['element', 'type', 'message'].map(name => createFilter('input', name, { type: 'search' }));
  const list = createPanel('incidents');
  const processes = searchProcesses().then(({ items }) => items.map(({ processDefinitionId: id }) => [id, id]), () => []);
  return {
    title: 'Incidents',
    element: createElement('div', { class: 'view' },
      createElement('div', { class: 'card filters' }, createField('Process', process), createField('State', state),
        createField('Element id', element), createField('Error type', type), createField('Message contains', message)),
      list.element),
    showQuery(query) {
      processes.then(options => setOptions(process, [['', 'All'], ...options], query.process));
      setOptions(state, [['', 'Open'], ['resolved', 'Resolved']], query.state);
      [element, type, message].forEach(input => { input.value = query[input.name] ?? ''; });
      const hasFilter = [process, state, element, type, message].some(control => query[control.name]);
      list.showResult(() => loadFromIndex(query).catch(error => hasFilter ? Promise.reject(error) : loadFromEngine(query.start, error)));
    },
  };
}
