// The deployed processes, with their running instances.
import { sendRequest } from './api.js';
import { createBadge, createElement, createRow, createSpan, createTable, formatCount } from './dom.js';
import { searchProcesses, sumRunning } from './models.js';
import { createHref } from './router.js';
import {
  createFilter, createHeading, createLink, createNote, createPanel, createRefresh, describeCoverage, fetchPage,
} from './widgets.js';

/**
 * @import { Item } from './api.js'
 * @import { Query, View } from './router.js'
 */

/** @type {(definition: Item, counts: Item | undefined, hasCounts: boolean) => HTMLElement} */
function createProcessRow({ processDefinitionId: process, name, version, versionTag }, counts, hasCounts) {
  const failedCount = counts?.activeInstancesWithIncidentCount ?? 0;
  return createRow(
    createLink(createHref('instances', { process }), createElement('strong', {}, name ?? process)),
    createSpan('muted', process),
    [`v${version} `, versionTag && createBadge('muted', versionTag)],
    hasCounts ? createLink(createHref('instances', { process }), formatCount(sumRunning(counts))) : '–',
    failedCount > 0
      ? createLink(createHref('instances', { process, state: 'incident' }), createBadge('bad', formatCount(failedCount)))
      : createSpan('muted', hasCounts ? '0' : '–'));
}

/** @param {Query} query */
async function loadProcesses(query) {
  const filter = query.id ? { processDefinitionId: { $like: `*${query.id}*` } } : {};
  const { items, page, pager } = await fetchPage(query, page => searchProcesses(filter, page));
  const heading = createHeading(`${formatCount(page.totalItems)} ${page.totalItems === 1 ? 'process' : 'processes'}`, createRefresh());
  if (items.length === 0) return [heading, createNote('muted', query.id ? 'No id has this text' : 'Deploy one with \'tierflow deploy FILE\'')];
  const statistics = await sendRequest('POST', 'v2/process-definitions/statistics/process-instances',
    { filter: { processDefinitionId: { $in: items.map(item => item.processDefinitionId) } } })
    .catch(error => ({ items: [], error }));
  const countsById = new Map(statistics.items.map(counts => [counts.processDefinitionId, counts]));
  return [
    heading,
    statistics.error && createNote('warn', `The counts are missing. ${statistics.error.message}`),
    describeCoverage(statistics.index, false),
    createTable(['Process', 'Id', 'Latest version', 'Running', 'With an incident'],
      items.map(item => createProcessRow(item, countsById.get(item.processDefinitionId), !statistics.error))),
    pager,
  ];
}

/** @returns {View} */
export function createProcessesView() {
  const filter = createFilter('input', 'id', { type: 'search', placeholder: 'Filter by id', 'aria-label': 'Filter by id' });
  const list = createPanel('processes');
  return {
    title: 'Processes',
    element: createElement('div', { class: 'view' }, createElement('div', { class: 'filters' }, filter), list.element),
    showQuery(query) {
      filter.value = query.id ?? '';
      list.showResult(() => loadProcesses(query));
    },
  };
}
