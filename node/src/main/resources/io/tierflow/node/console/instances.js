// The list of instances, with its filters and the counts on the diagram of their process.
import { searchItems, sendRequest } from './api.js';
import { createBatchActions } from './batch-actions.js';
import { createDiagram } from './diagram.js';
import { createBadge, createElement, createRow, createSpan, createTable, formatCount } from './dom.js';
import { fetchModel, fetchVersions, getElementName, listElementOptions, searchProcesses } from './models.js';
import { changeQuery, openHref, readRoute } from './router.js';
import {
  createField, createFilter, createHeading, createInstanceLink, createNote, createPanel, createProcessLink, createRefresh,
  createState, createTime, describeCoverage, fetchPage, formatDuration, formatQuantity, setOptions,
} from './widgets.js';

/**
 * @import { Item } from './api.js'
 * @import { ElementCounts } from './diagram.js'
 * @import { Model, Version } from './models.js'
 * @import { Query, View } from './router.js'
 */

/** Each version is one query. */
const MAX_COUNTED_VERSIONS = 12;

const STATES = [['', 'Running'], ['incident', 'With an incident'], ['completed', 'Completed'], ['terminated', 'Terminated'], ['all', 'All']];
const FILTER_BY_STATE = {
  '': { state: 'ACTIVE' },
  incident: { state: 'ACTIVE', hasIncident: true },
  completed: { state: 'COMPLETED' },
  terminated: { state: 'TERMINATED' },
};

/** @type {(query: Query) => boolean} */
const isRunningOnly = ({ state }) => !state || state === 'incident';

/** Text that is no JSON stands for a string. @type {(text: string) => string} */
function toJsonText(text) {
  try {
    JSON.parse(text);
    return text;
  } catch {
    return JSON.stringify(text);
  }
}

/** Returns the conditions other than those on the process and the element. @type {(query: Query) => object} */
const createInstanceFilter = ({ state, key, from, to, variable, value }) => ({
  ...FILTER_BY_STATE[state ?? ''],
  ...(key && { correlationKey: key.includes('*') ? { $like: key } : key }),
  ...((from || to) && { startDate: { $gte: from, $lt: to } }),
  ...(variable && { variables: [{ name: variable, value: value ? toJsonText(value) : { $exists: true } }] }),
});

/** A running instance matches the element at which it is, and another one any that it has passed. @type {(query: Query) => object} */
const createSearchFilter = query => ({
  ...createInstanceFilter(query),
  processDefinitionId: query.process,
  processDefinitionVersion: query.version && Number(query.version),
  elementId: query.element,
  ...(query.element && isRunningOnly(query) && (query.state ? { hasElementInstanceIncident: true } : { elementInstanceState: 'ACTIVE' })),
});

/** @type {(instances: Item[]) => HTMLElement} */
export function createInstanceTable(instances) {
  const hasBusinessIds = instances.some(instance => instance.businessId);
  return createTable(['Instance', 'Correlation key', ...(hasBusinessIds ? ['Business id'] : []), 'Process', 'State', 'Started', 'Duration'],
    instances.map(instance => createRow(
      createInstanceLink(instance.processInstanceKey),
      instance.correlationKey,
      ...(hasBusinessIds ? [instance.businessId] : []),
      createProcessLink(instance),
      createState(instance.hasIncident ? 'INCIDENT' : instance.state),
      createTime(instance.startDate),
      formatDuration(instance.startDate, instance.endDate))));
}

/** A condition that is ignored would widen the list, and its batches. @param {Query} query */
function checkQuery({ state, version, variable, value }) {
  if (state && !STATES.some(([name]) => name === state)) throw new Error(`The state ${state} is unknown`);
  if (version && !/^[1-9]\d{0,8}$/.test(version)) throw new Error(`The version must be a positive number, but is ${version}`);
  if (value && !variable) throw new Error("Enter the variable's name too");
}

/** @param {Query} query */
async function loadInstances(query) {
  checkQuery(query);
  const filter = createSearchFilter(query);
  const sort = [{ field: 'startDate', order: query.order === 'oldest' ? 'ASC' : 'DESC' }];
  const { items, page, index, pager } = await fetchPage(query, page => searchItems('process-instances', { filter, sort, page }));
  const hasActions = isRunningOnly(query) && query.process && page.totalItems > 0;
  return [
    createHeading(formatQuantity(page.totalItems, 'instance'), hasActions && createBatchActions({ entities: 'process-instances', filter, query }), createRefresh()),
    describeCoverage(index, !isRunningOnly(query)),
    items.length > 0 ? createInstanceTable(items) : createNote('muted', 'No instance matches'),
    pager,
  ];
}

/**
 * Sums the counts of `versions`. Those of ended elements are shown only for ended instances.
 * @type {(query: Query, versions: Version[]) => Promise<{counts: ElementCounts[], index?: Item, error?: Error}>}
 */
async function fetchCounts(query, versions) {
  const answers = await Promise.all(versions.map(({ key }) =>
    sendRequest('POST', `v2/process-definitions/${key}/statistics/element-instances`, { filter: createInstanceFilter(query) })));
  const names = isRunningOnly(query) ? ['active', 'incidents'] : ['active', 'incidents', 'completed', 'canceled'];
  const counts = [...Map.groupBy(answers.flatMap(answer => answer.items), item => item.elementId)].map(([elementId, items]) => ({
    elementId, active: 0, incidents: 0, completed: 0, canceled: 0,
    ...Object.fromEntries(names.map(name => [name, items.reduce((sum, item) => sum + item[name], 0)])),
  }));
  return { counts: counts.filter(item => names.some(name => item[name] > 0)), index: answers[0]?.index };
}

/** The list also has the elements that only other versions than the drawn one have. @type {(query: Query, model: Model, counts: ElementCounts[]) => HTMLElement[]} */
const createCountLinks = (query, model, counts) => counts
  .toSorted((first, second) => second.active - first.active || second.completed - first.completed)
  .map(({ elementId, active, incidents, completed, canceled }) => createElement('a',
    { href: changeQuery({ element: query.element === elementId ? null : elementId }), 'aria-current': query.element === elementId, title: elementId },
    createSpan('', getElementName(model, elementId)),
    active > 0 && createBadge('good', formatCount(active)),
    incidents > 0 && createBadge('bad', `! ${formatCount(incidents)}`),
    completed > 0 && createBadge('muted', `✓ ${formatCount(completed)}`),
    canceled > 0 && createBadge('warn', `✕ ${formatCount(canceled)}`)));

function createControls() {
  /** @type {(name: string) => HTMLInputElement} */
  const createTimeFilter = name =>
    createFilter('input', name, { type: 'datetime-local' }, value => ({ [name]: value && new Date(value).toISOString() }));
  return {
    process: createFilter('select', 'process', {}, process => ({ process, version: null, element: null })),
    version: createFilter('select', 'version'),
    state: createFilter('select', 'state'),
    element: createFilter('select', 'element'),
    order: createFilter('select', 'order'),
    key: createFilter('input', 'key', { placeholder: '* matches any text' }),
    from: createTimeFilter('from'),
    to: createTimeFilter('to'),
    variable: createFilter('input', 'variable', { placeholder: 'Name', size: '10' }),
    value: createFilter('input', 'value', { placeholder: 'Value', size: '10', 'aria-label': 'Value' }),
  };
}

/** @type {(controls: ReturnType<typeof createControls>) => HTMLElement} */
const createFilterBar = controls => createElement('div', { class: 'card filters' },
  createField('Process', controls.process),
  createField('Version', controls.version),
  createField('State', controls.state),
  createField('Element', controls.element),
  createField('Correlation key', controls.key),
  createField('Order', controls.order),
  createElement('details', {}, createElement('summary', {}, 'Start time and variable'), createElement('div', { class: 'filters' },
    createField('Started from', controls.from),
    createField('Started before', controls.to),
    createField('Variable', controls.variable, controls.value))));

/** @returns {View} */
export function createInstancesView() {
  const controls = createControls();
  const filterBar = createFilterBar(controls);
  const diagram = createDiagram(element => openHref(changeQuery({ element: element === readRoute().query.element ? null : element })));
  const countList = createPanel('counts', 'counts');
  const overview = createElement('div', { class: 'card overview' }, diagram.element, countList.element);
  const list = createPanel('instances');
  const processes = searchProcesses().then(({ items }) => items, () => []);
  let currentQuery = {};

  /** @param {Query} query */
  async function loadOverview(query) {
    checkQuery(query);
    const versions = await fetchVersions(query.process);
    const chosen = versions.filter(({ version }) => !query.version || String(version) === query.version);
    const drawn = chosen.find(version => !version.isDeleted);
    const relevant = chosen.filter(version => version === drawn || version.runningCount > 0 || !isRunningOnly(query));
    const model = drawn ? await fetchModel(drawn.key, query.process) : null;
    if (query !== currentQuery) return null;
    setOptions(controls.version, [['', 'All'], ...versions.map(({ version, runningCount }) =>
      [String(version), runningCount > 0 ? `${version} (${formatCount(runningCount)} running)` : String(version)])], query.version);
    setOptions(controls.element, [['', 'Any'], ...(model ? listElementOptions(model) : [])], query.element);
    const { counts, index, error } = await fetchCounts(query, relevant.slice(0, MAX_COUNTED_VERSIONS))
      .catch(error => ({ counts: [], index: null, error }));
    if (query === currentQuery) diagram.showModel(model, { counts, selectedId: query.element });
    return [
      createElement('h2', {}, isRunningOnly(query) ? 'Waiting at' : 'Elements'),
      error ? createNote('bad', error.message) : counts.length === 0 && createNote('muted', 'None'),
      createCountLinks(query, model, counts),
      !drawn && createNote('warn', 'The model is not deployed'),
      drawn && relevant.length > 1 && createNote('muted',
        `The sums of ${relevant.length > MAX_COUNTED_VERSIONS ? `only the newest ${MAX_COUNTED_VERSIONS}` : relevant.length} versions, on the diagram of v${drawn.version}`),
      !isRunningOnly(query) && describeCoverage(index, false),
    ];
  }

  /** @param {Query} query */
  function showQuery(query) {
    if (query.process !== currentQuery.process) diagram.showModel(null);
    currentQuery = query;
    processes.then(items => setOptions(controls.process,
      [['', 'All'], ...items.map(({ processDefinitionId: id, name }) => [id, name && name !== id ? `${name} (${id})` : id])], currentQuery.process));
    setOptions(controls.state, STATES, query.state);
    setOptions(controls.order, [['', 'Newest first'], ['oldest', 'Oldest first']], query.order);
    ['key', 'variable', 'value'].forEach(name => { controls[name].value = query[name] ?? ''; });
    ['from', 'to'].forEach(name => { controls[name].value = query[name] ? new Date(query[name]).toLocaleString('sv-SE').slice(0, 16) : ''; });
    filterBar.querySelector('details').open ||= !!(query.from || query.to || query.variable || query.value);
    overview.hidden = controls.version.disabled = controls.element.disabled = !query.process;
    if (query.process) {
      countList.showResult(() => loadOverview(query));
    } else {
      setOptions(controls.version, [['', 'All']], query.version);
      setOptions(controls.element, [['', 'Any']], query.element);
    }
    list.showResult(() => loadInstances(query));
  }

  return { title: 'Instances', element: createElement('div', { class: 'view' }, filterBar, overview, list.element), showQuery };
}
