// The inputs of a move and of a migration, which one instance and a batch share.
import { createElement, createRow, createTable } from './dom.js';
import { fetchModel, getElementName, listElementOptions } from './models.js';
import { createField, createNote, createPanel, setOptions } from './widgets.js';

/** @import { Model, Version } from './models.js' */

/** A token cannot begin at these. */
const PASSIVE_TYPES = ['startEvent', 'boundaryEvent'];

/** @type {(model: Model) => HTMLSelectElement} */
export const createTargetSelect = model => setOptions(createElement('select', { name: 'target', required: '' }),
  [['', 'Choose…'], ...listElementOptions(model).filter(([id]) => !PASSIVE_TYPES.includes(model.nodes.get(id).type))]);

/**
 * Elements with equal ids map to each other, so the form asks only for those that the target lacks.
 * @param {string} processId
 * @param {number} sourceVersion
 * @param {Version[]} targets The newest first.
 * @param {Model | null} source
 * @param {string[]} activeIds The elements that need a mapping.
 */
export function createMigrationForm(processId, sourceVersion, targets, source, activeIds) {
  const version = setOptions(createElement('select', { name: 'target-version', required: '' }), [
    ...(targets[0]?.version < sourceVersion ? [['', 'Choose…']] : []),
    ...targets.map(({ key, version }) => [key, `v${version}${version < sourceVersion ? ', older' : ''}`]),
  ]);
  const mappings = createPanel('mappings', '');
  /** @type {[string, HTMLSelectElement][]} */
  let selects = [];
  const showMappings = () => mappings.showResult(async () => {
    selects = [];
    if (targets.length === 0) return createNote('warn', 'No other version is deployed');
    if (!version.value) return createNote('warn', 'No newer version is deployed');
    const target = await fetchModel(version.value, processId);
    selects = [...new Set(activeIds)].filter(id => !target.nodes.has(id)).map(id =>
      [id, setOptions(createElement('select', { name: 'mapping', required: '' }), [['', 'Choose…'], ...listElementOptions(target)])]);
    return selects.length === 0 ? createNote('muted', 'That version has every active element, under the same id')
      : createTable(['Element', 'Becomes'], selects.map(([id, select]) => createRow(getElementName(source, id), select)));
  });
  version.onchange = showMappings;
  showMappings();
  return {
    content: [createField('Target version', version), mappings.element],
    getPlan: () => ({
      targetProcessDefinitionKey: version.value,
      mapEqualIds: true,
      mappingInstructions: selects.map(([sourceElementId, select]) => ({ sourceElementId, targetElementId: select.value })),
    }),
  };
}
