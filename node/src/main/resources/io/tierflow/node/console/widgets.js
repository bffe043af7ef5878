// The parts that the views of processes, instances, incidents and batches share.
import { createBadge, createElement, createSpan, formatCount, formatTime } from './dom.js';
import { changeQuery, createHref, openHref, refreshView } from './router.js';

/**
 * @import { Item, Page } from './api.js'
 * @import { Query } from './router.js'
 * @typedef {Node | string | false | null | undefined | Child[]} Child
 */

const PAGE_SIZE = 50;

/** An idle cluster's index advances every 5 s, and the browser's clock may differ. */
const MAX_INDEX_LAG_MILLIS = 30_000;

const TONE_BY_STATE = {
  ACTIVE: 'good', INCIDENT: 'bad', TERMINATED: 'warn', CANCELED: 'warn', SUSPENDED: 'warn', PARTIALLY_COMPLETED: 'bad',
};

/** @type {(state: string) => HTMLElement} */
export const createState = state => createBadge(TONE_BY_STATE[state] ?? 'muted', state.replace('_', ' '));

/** @type {(tone: string, text: Child) => HTMLElement} */
export const createNote = (tone, text) => createElement('p', { class: `note ${tone}` }, text);

/** @type {(text: Child) => HTMLElement} */
export const createCode = text => createElement('code', {}, text);

/** @type {(href: string, text: Child) => HTMLElement} */
export const createLink = (href, text) => createElement('a', { href }, text);

/** @type {(key: string) => HTMLElement} */
export const createInstanceLink = key => createElement('a', { href: createHref(`instances/${key}`), class: 'key' }, key);

/** @type {(item: Item) => Child} */
export const createProcessLink = item => [
  createLink(createHref('instances', { process: item.processDefinitionId }), item.processDefinitionName ?? item.processDefinitionId),
  createSpan('muted', ` v${item.processDefinitionVersion}`),
];

/** @type {(text: string, action: () => unknown, className?: string) => HTMLButtonElement} */
export function createButton(text, action, className = 'secondary') {
  return Object.assign(createElement('button', { type: 'button', class: className }, text), { onclick: action });
}

/** @type {(time: string | null) => Child} */
export const createTime = time => time
  ? createElement('time', { datetime: time, title: time }, new Date(time).toLocaleString('sv-SE'))
  : createSpan('muted', '–');

/** @type {(start: string | null, end: string | null) => string} */
export function formatDuration(start, end) {
  if (!start) return '';
  const millis = Math.max(0, (end ? Date.parse(end) : Date.now()) - Date.parse(start));
  const [unit, size] = Object.entries({ d: 86_400_000, h: 3_600_000, min: 60_000, s: 1000 }).find(([, size]) => millis >= size) ?? ['ms', 1];
  return `${Number((millis / size).toFixed(1))} ${unit}`;
}

/** @type {(count: number, noun: string) => string} */
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? '' : 's'}`;

/** @type {(title: Child, ...tools: Child[]) => HTMLElement} */
export const createHeading = (title, ...tools) => createElement('h2', {}, title, createSpan('tools', tools));

/**
 * Returns a container, and the function that fills it with the result of `load` or with its error.
 * The earlier content is dimmed meanwhile, and a later call supersedes this one.
 * @param {string} id
 * @param {string} [className]
 */
export function createPanel(id, className = 'card') {
  const element = createElement('section', { id, class: className }, createNote('muted', 'Loading…'));
  let latestLoad = null;
  /** @type {(load: () => Promise<Child>) => Promise<void>} */
  const showResult = async load => {
    latestLoad = load;
    element.ariaBusy = 'true';
    const content = await load().catch(error =>
      createNote('bad', [error.message, ' ', createButton('Retry', refreshView, 'link')]));
    if (latestLoad !== load) return;
    element.replaceChildren(...createElement('div', {}, content).childNodes);
    element.ariaBusy = 'false';
  };
  return { element, showResult };
}

export const createRefresh = () =>
  [createSpan('muted', `As of ${formatTime()}`), createButton('Refresh', refreshView, 'link refresh')];

/**
 * Says what an answer of the index lacks.
 * @param {Item | undefined} index
 * @param {boolean} includesEnded Whether the search asks for what retention or a gap can remove.
 */
export function describeCoverage(index, includesEnded) {
  if (!index) return [];
  return [
    Date.now() - Date.parse(index.completeUntil) > MAX_INDEX_LAG_MILLIS
      && ['The index lags. It may lack the changes since ', createTime(index.completeUntil)],
    includesEnded && index.truncatedUntil && ['What ended before ', createTime(index.truncatedUntil), ' has been deleted'],
    includesEnded && index.hasGap && 'The index has missed events, so it lacks some of what has ended',
    index.omittedProcessDefinitionIds.length > 0
      && `Instances with too low a history level are omitted: ${index.omittedProcessDefinitionIds.join(', ')}`,
  ].filter(Boolean).map(text => createNote('warn', text));
}

/**
 * Returns whether items follow or precede those of `answer`. Neither a full page nor a cursor proves that.
 * @type {(answer: Page, search: (page: object) => Promise<Page>, direction?: 'after' | 'before') => Promise<boolean>}
 */
export async function hasAdjacentPage({ items, page }, search, direction = 'after') {
  const cursor = direction === 'after' ? page.endCursor : page.startCursor;
  return !!cursor && page.totalItems > items.length && (await search({ limit: 1, [direction]: cursor })).items.length > 0;
}

/**
 * Reads the page that `query` names, and returns its items and the links to its neighbours.
 * @param {Query} query
 * @param {(page: object) => Promise<Page>} search
 */
export async function fetchPage({ after, before }, search) {
  const answer = await search({ limit: PAGE_SIZE, after, before });
  const { startCursor, endCursor, totalItems } = answer.page;
  const hasPrevious = before ? await hasAdjacentPage(answer, search, 'before') : after;
  const hasNext = after ? await hasAdjacentPage(answer, search) : totalItems > answer.items.length;
  const pager = createElement('nav', { class: 'pager' },
    (after || before) && createLink(changeQuery({}), 'First page'),
    startCursor && hasPrevious && createLink(changeQuery({ before: startCursor }), 'Previous'),
    endCursor && hasNext && createLink(changeQuery({ after: endCursor }), 'Next'));
  return { ...answer, pager };
}

/** @type {(label: string, ...controls: Child[]) => HTMLElement} */
export const createField = (label, ...controls) =>
  createElement('label', { class: 'field' }, createSpan('muted', label), createSpan('controls', controls));

/**
 * `value` is an option even if `options` lack it, so that a link's filter is always visible.
 * @param {HTMLSelectElement} select
 * @param {string[][]} options Values with their labels.
 * @param {string | null} [value]
 */
export function setOptions(select, options, value) {
  const all = !value || options.some(([other]) => other === value) ? options : [...options, [value, value]];
  select.replaceChildren(...all.map(([value, label]) => createElement('option', { value }, label)));
  select.value = value || all[0]?.[0];
  return select;
}

/**
 * Returns a control that writes its value to the query's parameter `name`.
 * @param {'input' | 'select'} tag
 * @param {string} name
 * @param {Record<string, string>} [attributes]
 * @param {(value: string) => Query} [getChanges]
 */
export function createFilter(tag, name, attributes = {}, getChanges = value => ({ [name]: value })) {
  const control = createElement(tag, { name, ...attributes });
  control.onchange = () => openHref(changeQuery(getChanges(control.value)));
  return control;
}
