// Starts a batch over a list. The user confirms it after a dry run has counted its instances.
import { fetchJson, identity, searchItems, sendRequest } from './api.js';
import { createProgress, isFinished, loadFailures } from './batches.js';
import { openDialog } from './dialog.js';
import { createElement, formatCount } from './dom.js';
import { fetchModel, fetchVersions, getElementName } from './models.js';
import { createMigrationForm, createTargetSelect } from './repair-forms.js';
import { createHref, isCurrentQuery, openHref } from './router.js';
import { createButton, createCode, createField, createNote, formatQuantity } from './widgets.js';

/**
 * @import { Item } from './api.js'
 * @import { Query } from './router.js'
 * @import { Child } from './widgets.js'
 * @typedef {{entities: string, filter: Item, query: Query}} List The search that the page shows for `query`.
 */

const POLL_INTERVAL_MILLIS = 300;
const MAX_SHOWN_FAILURES = 5;

/** The limit of a page, and of the values of one condition. */
const MAX_KEY_COUNT = 1000;

/** @type {(filter: Item) => HTMLElement} */
const describeFilter = filter => createNote('muted', ['The listed running instances, with ',
  createCode(Object.entries(filter).filter(([name, value]) => value && name !== 'state').map(([name, value]) => `${name}: ${JSON.stringify(value)}`).join(', ') || 'any properties')]);

/** @type {(items: Item[]) => string[]} */
const listInstanceKeys = items => [...new Set(items.map(item => item.processInstanceKey))];

/**
 * A batch evaluates its filter in the engine, and later than the list. Only keys confine it to what the user has seen.
 * Returns null if there are too many.
 * @type {(list: List) => Promise<string[] | null>}
 */
async function fetchListedKeys({ entities, filter }) {
  const sort = [{ field: 'processInstanceKey' }];
  const { items, page, index } = await searchItems(entities, { filter: { ...filter, state: 'ACTIVE' }, sort, page: { limit: MAX_KEY_COUNT } });
  if (page.totalItems <= items.length) return listInstanceKeys(items);
  if (index.omittedProcessDefinitionIds.some(id => id === (filter.processDefinitionId ?? id))) {
    throw Object.assign(new Error(
      `The list omits instances that a batch would include. Narrow it to ${formatCount(MAX_KEY_COUNT)}, or use 'tierflow batch create'`), { status: 409 });
  }
  return null;
}

/** @type {(batchOperationKey: string) => Promise<string[]>} */
async function fetchCompletedKeys(batchOperationKey) {
  const items = [];
  let after;
  do {
    const answer = await searchItems('batch-operation-items', { filter: { batchOperationKey, state: 'COMPLETED' }, page: { limit: MAX_KEY_COUNT, after } });
    items.push(...answer.items);
    after = answer.page.endCursor;
  } while (after);
  return listInstanceKeys(items);
}

/**
 * @param {{verb: string, action: string, list: List, content?: Child, isDestructive?: boolean, noun?: string}} batch
 * @param {() => object} [getInstructions]
 */
function openBatch({ verb, action, list, content, isDestructive, noun = 'instance' }, getInstructions = () => ({})) {
  // The click that ends the input of a condition still reaches the buttons of the earlier list.
  if (!isCurrentQuery(list.query)) return;
  const outcome = createElement('div', { id: 'dry-run' });
  let isCounted = false;
  /** @type {string[] | null} */
  let keys = null;
  /** @type {(options: object) => Promise<string>} */
  const startBatch = async options => (await sendRequest('POST', `v2/process-instances/${action}`,
    { filter: { ...list.filter, ...(keys && { processInstanceKey: { $in: keys } }) }, ...getInstructions(), ...options })).batchOperationKey;

  async function runDryRun() {
    keys = await fetchListedKeys(list);
    if (keys?.length === 0) return outcome.replaceChildren(createNote('strong', `No ${noun} matches any more`));
    const key = await startBatch({ dryRun: true });
    let batch;
    do {
      await new Promise(resolve => setTimeout(resolve, POLL_INTERVAL_MILLIS));
      if (!dialog.open) return sendRequest('POST', `v2/batch-operations/${key}/cancellation`, {});
      batch = await fetchJson(`v2/batch-operations/${key}`);
      outcome.replaceChildren(createProgress(batch));
    } while (!isFinished(batch));
    const { operationsCompletedCount: count, operationsFailedCount: failedCount } = batch;
    const omittedCount = keys && action !== 'incident-resolution' ? keys.length - count - failedCount : 0;
    keys &&= await fetchCompletedKeys(key);
    isCounted = batch.state !== 'CANCELED' && count > 0;
    outcome.replaceChildren(createElement('div', {},
      createNote('strong', `${formatQuantity(count, noun)} would change${failedCount > 0 ? `, and ${formatCount(failedCount)} would fail` : ''}`),
      omittedCount > 0 && createNote('warn', `It omits ${formatCount(omittedCount)} of the list: those that no longer match${
        action === 'cancellation' ? ', and called instances, which are cancelled only with their root instance' : ''}`),
      !keys && createNote('warn', `With over ${formatCount(MAX_KEY_COUNT)}, the batch changes all that match when it reaches them. That can be more`),
      failedCount > 0 && (await loadFailures(key, { limit: MAX_SHOWN_FAILURES })).table));
    if (isCounted) {
      Object.assign(confirmation, { textContent: `${verb} ${keys ? formatQuantity(count, noun) : 'all that match'}`, className: isDestructive ? 'danger' : '' });
    }
    // Otherwise dry runs would displace the batches that the cluster keeps.
    await sendRequest('POST', `v2/batch-operations/${key}/deletion`, {});
  }

  const { dialog, confirmation } = openDialog({ title: `${verb} in a batch`, content: [describeFilter(list.filter), content, outcome], label: 'Count in a dry run' },
    async () => {
      if (isCounted) return openHref(createHref(`batches/${await startBatch({})}`));
      await runDryRun();
      return false;
    });
  dialog.addEventListener('change', () => {
    isCounted = false;
    outcome.replaceChildren();
    Object.assign(confirmation, { textContent: 'Count in a dry run', className: '' });
  });
}

/** Returns the versions of the filter's process, those that it can match, and the newest model of these. @param {Item} filter */
async function fetchSources({ processDefinitionId, processDefinitionVersion }) {
  const versions = await fetchVersions(processDefinitionId);
  const sources = versions.filter(({ version, runningCount }) => processDefinitionVersion ? version === processDefinitionVersion : runningCount > 0);
  const drawn = [...sources, ...versions].find(version => !version.isDeleted);
  return { versions, sources, model: await fetchModel(drawn.key, processDefinitionId) };
}

/** @param {List} list */
async function openMove(list) {
  const { filter } = list;
  const { model } = await fetchSources(filter);
  const target = createTargetSelect(model);
  openBatch({ verb: 'Move', action: 'modification', list, content: createField(`From ${getElementName(model, filter.elementId)} to`, target) },
    () => ({ moveInstructions: [{ sourceElementId: filter.elementId, targetElementId: target.value }] }));
}

/** @param {List} list */
async function openMigration(list) {
  const { filter } = list;
  const keys = await fetchListedKeys(list);
  const { versions, sources: [source], model } = await fetchSources(filter);
  const { items } = await sendRequest('POST', `v2/process-definitions/${source.key}/statistics/element-instances`,
    { filter: { state: 'ACTIVE', ...(keys?.length > 0 && { processInstanceKey: { $in: keys } }) } });
  const form = createMigrationForm(filter.processDefinitionId, source.version, versions.filter(version => !version.isDeleted && version !== source),
    model, items.filter(({ active }) => active > 0).map(({ elementId }) => elementId));
  openBatch({ verb: 'Migrate', action: 'migration', list, content: form.content }, () => ({ migrationPlan: form.getPlan() }));
}

/** @type {(list: List) => Child} */
export const createBatchRetryButton = list => identity.mayChangeInstances
  && createButton('Retry all…', () => openBatch({ verb: 'Retry', action: 'incident-resolution', list, noun: 'incident' }));

/** A move or a skip needs an element, and a migration a version. @type {(list: List) => Child} */
export function createBatchActions(list) {
  const { filter } = list;
  /** @type {(label: string, open: (list: List) => unknown, missing: string | false) => HTMLElement} */
  const createAction = (label, open, missing) => Object.assign(
    createButton(label, async () => {
      try {
        await open(list);
      } catch (error) {
        openDialog({ title: label, content: createNote('bad', error.message), label: 'Refresh' }, async () => true);
      }
    }), { disabled: !!missing, title: missing ? `Choose ${missing} first` : '' });
  const openSkip = () => openBatch({ verb: 'Advance', action: 'modification', list, content: createNote('', `They skip ${filter.elementId}.`) },
    () => ({ skipInstructions: [{ elementId: filter.elementId }] }));
  return identity.mayChangeInstances && [
    createBatchRetryButton(list),
    createAction('Skip…', openSkip, !filter.elementId && 'an element'),
    createAction('Move…', openMove, !filter.elementId && 'an element'),
    createAction('Migrate…', openMigration, !filter.processDefinitionVersion && 'a version'),
    createButton('Cancel all…', () => openBatch({ verb: 'Cancel', action: 'cancellation', list, isDestructive: true }), 'secondary bad'),
  ];
}
