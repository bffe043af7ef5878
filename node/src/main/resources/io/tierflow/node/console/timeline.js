// The history of one instance, from the index: its elements, incidents, operations and called instances.
import { searchItems, sortDescending } from './api.js';
import { createBadge, createRow, createSpan, createTable, formatCount } from './dom.js';
import { getElementName } from './models.js';
import { changeQuery, createHref } from './router.js';
import {
  createCode, createHeading, createInstanceLink, createLink, createNote, createState, createTime, describeCoverage, formatDuration,
  hasAdjacentPage,
} from './widgets.js';

/**
 * @import { Item, Page } from './api.js'
 * @import { Model } from './models.js'
 * @import { Query } from './router.js'
 * @import { Child } from './widgets.js'
 * @typedef {{time: string | null, rank: number, end?: string, key?: string, cells: Child[]}} Entry
 */

const PAGE_SIZE = 200;

/** Orders the entries of one millisecond. An operation precedes its effects. */
const RANK = { start: 0, operation: 1, element: 2, call: 3, incident: 4, end: 5 };

const TITLE_BY_OPERATION = {
  CANCELLATION: 'Cancelled', INCIDENT_RESOLUTION: 'Retried', MODIFICATION: 'Modified', MIGRATION: 'Migrated',
};

/** @type {(first: Entry, second: Entry) => number} */
const compareEntries = (first, second) => (first.time ?? '').localeCompare(second.time ?? '') || first.rank - second.rank
  || (first.end ?? 'z').localeCompare(second.end ?? 'z') || Number(BigInt(first.key ?? 0) - BigInt(second.key ?? 0));

/** @type {(operation: Item, model: Model | null) => Child} */
function describeOperation({ type, activatedElementIds, terminatedElementIds, renamedElementIds, batchOperationKey }, model) {
  /** @type {(verb: string, ids: string[] | null) => string | false} */
  const listElements = (verb, ids) => ids?.length > 0 && `${verb} ${ids.map(id => getElementName(model, id)).join(', ')}`;
  return [
    createBadge('accent', TITLE_BY_OPERATION[type] ?? type),
    [listElements('ended', terminatedElementIds), listElements('started', activatedElementIds),
      ...Object.entries(renamedElementIds ?? {}).map(ids => ids.join(' → '))].filter(Boolean).join('; '),
    batchOperationKey && [' ', createLink(createHref(`batches/${batchOperationKey}`), 'by a batch')],
  ];
}

/**
 * Returns the newest entries first. `query` can name an element, and a cursor among the elements.
 * @param {Page} indexed The index's answer for the instance.
 * @param {Model | null} model
 * @param {Query} query
 */
export async function loadTimeline({ items: [instance], index }, model, { element: elementId, after }) {
  const heading = createHeading(elementId ? `History of ${getElementName(model, elementId)}` : 'History',
    elementId && createLink(changeQuery({ element: null }), 'All elements'));
  if (!instance) return [heading, createNote('muted', ['The index does not have this instance. It is complete until ', createTime(index.completeUntil)])];
  const { processInstanceKey } = instance;
  const hasPath = instance.historyLevel !== 'INSTANCES';
  /** @type {(entities: string, timeField: string, filter: object, after?: string) => Promise<Page>} */
  const searchNewest = (entities, timeField, filter, after) =>
    searchItems(entities, { filter, sort: sortDescending(timeField), page: { limit: PAGE_SIZE, after } });
  /** @type {Page} */
  const none = { items: [], page: { totalItems: 0 } };
  const [elements, incidents, operations, calls] = await Promise.all([
    hasPath ? searchNewest('element-instances', 'startDate', { processInstanceKey, elementId }, after) : none,
    searchNewest('incidents', 'creationTime', { processInstanceKey, elementId }),
    elementId ? none : searchNewest('operations', 'time', { processInstanceKey }),
    elementId ? none : searchNewest('process-instances', 'startDate', { parentProcessInstanceKey: processInstanceKey }),
  ]);
  const hasOlder = await hasAdjacentPage(elements, page => searchNewest('element-instances', 'startDate', { processInstanceKey, elementId }, page.after));
  const minTime = (hasOlder && elements.items.at(-1).startDate) || '';
  const maxTime = (after && elements.items[0]?.startDate) || 'z';
  /** @type {Entry[]} */
  const others = [
    !elementId && { time: instance.startDate, rank: RANK.start, cells: [createSpan('strong', 'Instance started'), '', ''] },
    !elementId && instance.endDate && { time: instance.endDate, rank: RANK.end, cells: [createSpan('strong', 'Instance ended'), createState(instance.state), ''] },
    ...incidents.items.map(incident => ({
      time: incident.creationTime,
      rank: RANK.incident,
      cells: [
        [createBadge('bad', incident.errorType), `at ${getElementName(model, incident.elementId)} `, createCode(incident.errorMessage)],
        createState(incident.resolutionTime ? 'RESOLVED' : 'INCIDENT'), formatDuration(incident.creationTime, incident.resolutionTime)],
    })),
    ...operations.items.map(operation => ({ time: operation.time, rank: RANK.operation, cells: [describeOperation(operation, model), '', ''] })),
    ...calls.items.map(called => ({
      time: called.startDate,
      rank: RANK.call,
      cells: [[`Called ${called.processDefinitionName ?? called.processDefinitionId} `, createInstanceLink(called.processInstanceKey)],
        createState(called.hasIncident ? 'INCIDENT' : called.state), formatDuration(called.startDate, called.endDate)],
    })),
  ].filter(entry => entry && entry.time >= minTime && entry.time <= maxTime);
  const entries = [...others, ...elements.items.map(element => ({
    time: element.startDate,
    rank: RANK.element,
    end: element.endDate,
    key: element.elementInstanceKey,
    cells: [
      [createLink(changeQuery({ element: element.elementId }), element.elementName ?? element.elementId),
        createSpan('muted', ` ${element.type.toLowerCase().replaceAll('_', ' ')}`)],
      createState(element.state), formatDuration(element.startDate, element.endDate)],
  }))];
  return [
    heading,
    describeCoverage(index, false),
    !hasPath && createNote('muted', 'This instance records no path. \'tierflow history set --level elements\' records that of new ones'),
    instance.isHistoryCut && createNote('warn', 'A part of this history was deleted, or never recorded'),
    Object.entries({ incidents, operations, 'called instances': calls }).map(([name, { page }]) =>
      page.totalItems > PAGE_SIZE && createNote('warn', `Only the last ${PAGE_SIZE} of ${formatCount(page.totalItems)} ${name} are shown`)),
    createTable(['Time', 'Step', 'State', 'Duration'], entries.sort(compareEntries).reverse().map(({ time, cells }) => createRow(createTime(time), ...cells))),
    createSpan('pager', [
      after && createLink(changeQuery({}), 'Newest'),
      hasOlder && createLink(changeQuery({ after: elements.page.endCursor }), 'Older'),
    ]),
  ];
}
