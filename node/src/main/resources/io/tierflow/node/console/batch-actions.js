// Starts a batch over a filter. The user confirms it after a dry run has counted its instances.
import { fetchJson, identity, sendRequest } from './api.js';
import { createProgress, isFinished, loadFailures } from './batches.js';
import { openDialog } from './dialog.js';
import { createElement, formatCount } from './dom.js';
import { fetchModel, fetchVersions, getElementName } from './models.js';
import { createMigrationForm, createTargetSelect } from './repair-forms.js';
import { createHref, openHref } from './router.js';
import { createButton, createCode, createField, createNote, formatQuantity } from './widgets.js';

/**
 * @import { Item } from './api.js'
 * @import { Child } from './widgets.js'
 */

const POLL_INTERVAL_MILLIS = 300;
const MAX_SHOWN_FAILURES = 5;

/** @type {(filter: Item) => HTMLElement} */
const describeFilter = filter => createNote('muted', ['All running instances with ',
  createCode(Object.entries(filter).filter(([name, value]) => value && name !== 'state').map(([name, value]) => `${name}: ${JSON.stringify(value)}`).join(', ') || 'any properties')]);

/**
 * @param {{verb: string, action: string, filter: Item, content?: Child, isDestructive?: boolean, noun?: string}} batch
 * @param {() => object} [getInstructions]
 */
function openBatch({ verb, action, filter, content, isDestructive, noun = 'instance' }, getInstructions = () => ({})) {
  const outcome = createElement('div', { id: 'dry-run' });
  let isCounted = false;
  /** @type {(options: object) => Promise<string>} */
  const startBatch = async options =>
    (await sendRequest('POST', `v2/process-instances/${action}`, { filter, ...getInstructions(), ...options })).batchOperationKey;

  async function runDryRun() {
    const key = await startBatch({ dryRun: true });
    let batch;
    do {
      await new Promise(resolve => setTimeout(resolve, POLL_INTERVAL_MILLIS));
      if (!dialog.open) return sendRequest('POST', `v2/batch-operations/${key}/cancellation`, {});
      batch = await fetchJson(`v2/batch-operations/${key}`);
      outcome.replaceChildren(createProgress(batch));
    } while (!isFinished(batch));
    const { operationsCompletedCount: count, operationsFailedCount: failedCount } = batch;
    isCounted = batch.state !== 'CANCELED' && count > 0;
    outcome.replaceChildren(createElement('div', {},
      createNote('strong', `${formatQuantity(count, noun)} would change${failedCount > 0 ? `, and ${formatCount(failedCount)} would fail` : ''}`),
      failedCount > 0 && (await loadFailures(key, { limit: MAX_SHOWN_FAILURES })).table));
    if (isCounted) Object.assign(confirmation, { textContent: `${verb} ${formatQuantity(count, noun)}`, className: isDestructive ? 'danger' : '' });
    // Otherwise dry runs would displace the batches that the cluster keeps.
    await sendRequest('POST', `v2/batch-operations/${key}/deletion`, {});
  }

  const { dialog, confirmation } = openDialog({ title: `${verb} in a batch`, content: [describeFilter(filter), content, outcome], label: 'Count in a dry run' },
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

/** @param {Item} filter */
async function openMove(filter) {
  const { model } = await fetchSources(filter);
  const target = createTargetSelect(model);
  openBatch({ verb: 'Move', action: 'modification', filter, content: createField(`From ${getElementName(model, filter.elementId)} to`, target) },
    () => ({ moveInstructions: [{ sourceElementId: filter.elementId, targetElementId: target.value }] }));
}

/** @param {Item} filter */
async function openMigration(filter) {
  const { versions, sources: [source], model } = await fetchSources(filter);
  const { items } = await sendRequest('POST', `v2/process-definitions/${source.key}/statistics/element-instances`, { filter: { state: 'ACTIVE' } });
  const form = createMigrationForm(filter.processDefinitionId, versions.filter(version => !version.isDeleted && version !== source),
    model, items.filter(({ active }) => active > 0).map(({ elementId }) => elementId));
  openBatch({ verb: 'Migrate', action: 'migration', filter, content: form.content }, () => ({ migrationPlan: form.getPlan() }));
}

/** @type {(filter: Item) => Child} */
export const createBatchRetryButton = filter => identity.mayChangeInstances
  && createButton('Retry all…', () => openBatch({ verb: 'Retry', action: 'incident-resolution', filter, noun: 'incident' }));

/** A move or a skip needs an element, and a migration a version. @type {(filter: Item) => Child} */
export function createBatchActions(filter) {
  /** @type {(label: string, open: (filter: Item) => unknown, missing: string | false) => HTMLElement} */
  const createAction = (label, open, missing) => Object.assign(
    createButton(label, async () => {
      try {
        await open(filter);
      } catch (error) {
        openDialog({ title: label, content: createNote('bad', error.message), label: 'Refresh' }, async () => true);
      }
    }), { disabled: !!missing, title: missing ? `Choose ${missing} first` : '' });
  const openSkip = () => openBatch({ verb: 'Advance', action: 'modification', filter, content: createNote('', `They skip ${filter.elementId}.`) },
    () => ({ skipInstructions: [{ elementId: filter.elementId }] }));
  return identity.mayChangeInstances && [
    createBatchRetryButton(filter),
    createAction('Skip…', openSkip, !filter.elementId && 'an element'),
    createAction('Move…', openMove, !filter.elementId && 'an element'),
    createAction('Migrate…', openMigration, !filter.processDefinitionVersion && 'a version'),
    createButton('Cancel all…', () => openBatch({ verb: 'Cancel', action: 'cancellation', filter, isDestructive: true }), 'secondary bad'),
  ];
}
