// The changes to one instance. Each function returns nothing for a token that may only read.
import { fetchJson, identity, sendRequest } from './api.js';
import { openDialog } from './dialog.js';
import { createElement, createSpan } from './dom.js';
import { fetchVersions, getElementName } from './models.js';
import { createMigrationForm, createTargetSelect } from './repair-forms.js';
import { createButton, createCode, createField, createNote } from './widgets.js';

/**
 * @import { Item } from './api.js'
 * @import { Model } from './models.js'
 * @import { Child } from './widgets.js'
 */

/** @type {(instance: Item, action: string, body?: object) => Promise<unknown>} */
const changeInstance = (instance, action, body = {}) =>
  sendRequest('POST', `v2/process-instances/${instance.processInstanceKey}/${action}`, body);

/** @type {(instance: Item, model: Model | null) => Promise<void>} */
async function openMigration(instance, model) {
  const versions = await fetchVersions(instance.processDefinitionId).catch(() => []);
  const form = createMigrationForm(
    instance.processDefinitionId,
    instance.processDefinitionVersion,
    versions.filter(({ key, isDeleted }) => !isDeleted && key !== instance.processDefinitionKey),
    model,
    instance.activeElements.filter(({ type }) => type !== 'process').map(({ elementId }) => elementId));
  openDialog({ title: `Migrate from v${instance.processDefinitionVersion}`, content: form.content, label: 'Migrate' },
    () => changeInstance(instance, 'migration', form.getPlan()));
}

/** @type {(instance: Item, model: Model | null) => Child} */
export const createInstanceActions = (instance, model) => identity.mayChangeInstances && [
  createButton('Migrate…', () => openMigration(instance, model)),
  !instance.parentProcessInstanceKey && createButton('Cancel…', () => openDialog({
    title: 'Cancel this instance?',
    content: createNote('', `Instance ${instance.processInstanceKey} and those that it has called end at once. This cannot be undone.`),
    label: 'Cancel the instance',
    isDestructive: true,
  }, () => changeInstance(instance, 'cancellation')), 'secondary bad'),
];

/** @type {(instance: Item, element: Item, model: Model | null) => Child} */
export function createElementActions(instance, { elementId, elementInstanceKey }, model) {
  const name = getElementName(model, elementId);
  const openSkip = () => openDialog(
    { title: `Skip ${name}?`, content: createNote('', 'The element is terminated, and the instance takes its outgoing flows.'), label: 'Skip' },
    () => changeInstance(instance, 'modification', { skipInstructions: [{ elementInstanceKey }] }));
  const openMove = () => {
    const target = createTargetSelect(model);
    openDialog({ title: `Move from ${name}`, content: createField('Continue at', target), label: 'Move' },
      () => changeInstance(instance, 'modification', {
        moveInstructions: [{
          sourceElementInstruction: { sourceType: 'byKey', sourceElementInstanceKey: elementInstanceKey },
          targetElementId: target.value,
          ancestorScopeInstruction: { ancestorScopeType: 'inferred' },
        }],
      }));
  };
  return identity.mayChangeInstances
    && createSpan('tools', [createButton('Skip…', openSkip, 'link'), model && createButton('Move…', openMove, 'link')]);
}

/** @type {(incident: Item) => Child} */
export const createRetryButton = ({ incidentKey, jobKey, errorMessage }) => identity.mayChangeInstances && createButton('Retry…', () => openDialog({
  title: 'Retry this step?',
  content: [createCode(errorMessage), createNote('muted', 'The step gets one more attempt. If the cause remains, a new incident follows.')],
  label: 'Retry',
}, async () => {
  const resolveIncident = () => sendRequest('POST', `v2/incidents/${incidentKey}/resolution`, {});
  // The page may be outdated, so the job is changed only once the engine has said that it has no retries.
  await resolveIncident().catch(async error => {
    if (error.status !== 409 || !jobKey) throw error;
    await sendRequest('PATCH', `v2/jobs/${jobKey}`, { changeset: { retries: 1 } });
    await resolveIncident();
  });
}), 'link');

/**
 * Edits the variable `name` of a scope, or adds one to the scope of an instance.
 * @type {(scopeKey: string, name?: string, value?: unknown) => Child}
 */
export const createVariableButton = (scopeKey, name, value) => identity.mayChangeInstances && createButton(name === undefined ? 'Add…' : 'Edit…', () => {
  const nameInput = Object.assign(createElement('input', { name: 'name', required: '' }), { value: name ?? '', readOnly: name !== undefined });
  const valueInput = Object.assign(createElement('textarea', { name: 'value', rows: '8', required: '', spellcheck: 'false' }),
    { value: name === undefined ? '' : JSON.stringify(value, null, 2) });
  openDialog({ title: 'Set a variable', content: [createField('Name', nameInput), createField('Value, as JSON', valueInput)], label: 'Save' }, async () => {
    JSON.parse(valueInput.value);
    if (name === undefined && Object.hasOwn((await fetchJson(`v2/process-instances/${scopeKey}`)).variables ?? {}, nameInput.value)) {
      throw Object.assign(new Error(`The variable ${nameInput.value} exists. Use Edit to replace its value`), { status: 409 });
    }
    // The text is sent as it was typed, so that no number is rounded.
    await sendRequest('PUT', `v2/element-instances/${scopeKey}/variables`,
      `{"local": true, "variables": {${JSON.stringify(name ?? nameInput.value)}: ${valueInput.value}}}`);
  });
}, 'link');
