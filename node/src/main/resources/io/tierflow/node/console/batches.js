// The batches, with their progress and failures.
import { fetchJson, identity, searchItems, sendRequest } from './api.js';
import { openDialog } from './dialog.js';
import { createBadge, createElement, createRow, createSpan, createTable, formatCount } from './dom.js';
import { changeQuery, createHref, refreshView } from './router.js';
import {
  createButton, createCode, createHeading, createInstanceLink, createLink, createNote, createPanel, createState, createTime,
  formatDuration, formatQuantity, hasAdjacentPage,
} from './widgets.js';

/**
 * @import { Item } from './api.js'
 * @import { Query, View } from './router.js'
 * @import { Child } from './widgets.js'
 */

const REFRESH_INTERVAL_MILLIS = 1000;
const PAGE_SIZE = 50;

const TITLE_BY_TYPE = {
  CANCEL_PROCESS_INSTANCE: 'Cancellation',
  RESOLVE_INCIDENT: 'Retry of incidents',
  MIGRATE_PROCESS_INSTANCE: 'Migration',
  MODIFY_PROCESS_INSTANCE: 'Modification',
};

/** @type {(batch: Item) => boolean} */
export const isFinished = batch => !['ACTIVE', 'SUSPENDED'].includes(batch.state);

/** @type {(batch: Item) => HTMLElement} */
export const createProgress = ({ state, progress, operationsCompletedCount, operationsFailedCount }) => createElement('div', { class: 'progress' },
  !isFinished({ state }) && [createElement('progress', { value: progress }), createSpan('muted', `${Math.floor(100 * progress)}% searched`)],
  `${formatCount(operationsCompletedCount)} done`,
  operationsFailedCount > 0 && createBadge('bad', `${formatCount(operationsFailedCount)} failed`));

/** @type {(batch: Item) => Child} */
const describeBatch = batch => [TITLE_BY_TYPE[batch.batchOperationType], ' ', batch.dryRun && createBadge('muted', 'dry run')];

/**
 * @param {string} batchOperationKey
 * @param {{limit: number, after?: string}} page
 */
export async function loadFailures(batchOperationKey, page) {
  /** @type {(page: object) => Promise<import('./api.js').Page>} */
  const search = page => searchItems('batch-operation-items', { filter: { batchOperationKey, state: 'FAILED' }, page });
  const answer = await search(page);
  return {
    nextCursor: await hasAdjacentPage(answer, search) && answer.page.endCursor,
    table: createTable(['Instance', 'Cause'], answer.items.map(item => createRow(createInstanceLink(item.processInstanceKey), createCode(item.errorMessage)))),
  };
}

/** @type {(batch: Item) => Child} */
function createControls(batch) {
  /** @type {(verb: string, action: string, text: string) => HTMLElement} */
  const createControl = (verb, action, text) => createButton(`${verb}…`, () =>
    openDialog({ title: `${verb} this batch?`, content: createNote('', text), label: verb },
      () => sendRequest('POST', `v2/batch-operations/${batch.batchOperationKey}/${action}`, {})));
  return identity.mayChangeInstances && !isFinished(batch) && [
    batch.state === 'ACTIVE' ? createControl('Pause', 'suspension', 'It can be resumed later.') : createControl('Resume', 'resumption', 'It continues where it paused.'),
    createControl('Stop', 'cancellation', 'The instances that it has changed stay changed.'),
  ];
}

/**
 * Returns a view that loads itself again while a batch is active, or its node does not answer.
 * @type {(title: string, load: (query: Query) => Promise<{batches: Item[], content: Child}>) => View}
 */
function createLiveView(title, load) {
  const panel = createPanel('batches', 'card live');
  let timer;
  function scheduleRefresh() {
    clearTimeout(timer);
    timer = setTimeout(() => panel.element.isConnected && refreshView(), REFRESH_INTERVAL_MILLIS);
  }
  return {
    title,
    element: panel.element,
    showQuery: query => panel.showResult(async () => {
      const { batches, content } = await load(query).catch(error => {
        if (!(error.status < 500)) scheduleRefresh();
        throw error;
      });
      if (!batches.every(isFinished)) scheduleRefresh();
      return content;
    }),
  };
}

export const createBatchesView = () => createLiveView('Batches', async () => {
  const { items } = await searchItems('batch-operations', {});
  const table = createTable(['Batch', 'Operation', 'State', 'Progress', 'Started', 'Duration'], items.map(batch => createRow(
    createLink(createHref(`batches/${batch.batchOperationKey}`), batch.batchOperationKey), describeBatch(batch), createState(batch.state),
    createProgress(batch), createTime(batch.startDate), formatDuration(batch.startDate, batch.endDate))));
  return {
    batches: items,
    content: [createHeading('Batches'), items.length > 0 ? table : createNote('muted', 'None. Start one from a list of instances or incidents')],
  };
});

/** @param {string} key */
export const createBatchView = key => createLiveView(`Batch ${key}`, async ({ after }) => {
  const batch = await fetchJson(`v2/batch-operations/${encodeURIComponent(key)}`);
  const failures = batch.operationsFailedCount > 0 && await loadFailures(key, { limit: PAGE_SIZE, after });
  return {
    batches: [batch],
    content: [
      createHeading([createSpan('title', describeBatch(batch)), createState(batch.state)], createControls(batch)),
      createNote('muted', [`Batch ${key}, started at `, createTime(batch.startDate), `, ${formatDuration(batch.startDate, batch.endDate)}`]),
      createProgress(batch),
      failures && [
        createElement('h3', {}, formatQuantity(batch.operationsFailedCount, 'failure')),
        failures.table,
        createElement('nav', { class: 'pager' },
          after && createLink(changeQuery({}), 'First page'), failures.nextCursor && createLink(changeQuery({ after: failures.nextCursor }), 'Next')),
      ],
    ],
  };
});
