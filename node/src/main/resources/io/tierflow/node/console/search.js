// Finds instances by their key, correlation key or business id, and opens the only match.
import { searchItems, sortDescending } from './api.js';
import { createElement, createRow, createTable } from './dom.js';
import { fetchInstance } from './instance.js';
import { createInstanceTable } from './instances.js';
import { createHref } from './router.js';
import {
  createCode, createHeading, createNote, createPanel, createRefresh, createState, createTime, describeCoverage, formatQuantity,
} from './widgets.js';

/**
 * @import { Item } from './api.js'
 * @import { View } from './router.js'
 */

const MAX_MATCH_COUNT = 50;

/** @param {string} text */
async function findMatches(text) {
  const failures = new Set();
  const page = { limit: MAX_MATCH_COUNT + 1 };
  /** @type {(entities: string, request: object) => Promise<Item>} */
  const trySearch = (entities, request) => searchItems(entities, { ...request, page }).catch(error => {
    failures.add(error.message);
    return { items: [] };
  });
  /** A key may be none of an instance, and a match may end before it is read. @type {(key: string) => Promise<Item[]>} */
  const tryFetch = key => fetchInstance(key).then(instance => [instance], error => {
    if (error.status !== 404 && error.status !== 400) failures.add(error.message);
    return [];
  });
  const sort = sortDescending('startDate');
  const [byKey, waiting, byCorrelationKey, byBusinessId, messages] = await Promise.all([
    /^\d{1,19}$/.test(text.trim()) ? tryFetch(text.trim()) : [],
    // Without a sort this asks the engine, which also knows every key that an instance waits for.
    trySearch('process-instances', { filter: { correlationKey: text } }),
    trySearch('process-instances', { filter: { correlationKey: text }, sort }),
    trySearch('process-instances', { filter: { businessId: text }, sort }),
    trySearch('messages', { filter: { correlationKey: text } }),
  ]);
  const instances = new Map([...byKey, ...byCorrelationKey.items, ...byBusinessId.items].map(item => [item.processInstanceKey, item]));
  const otherKeys = waiting.items.map(item => item.processInstanceKey).filter(key => !instances.has(key));
  const others = (await Promise.all(otherKeys.map(tryFetch))).flat();
  return {
    instances: [...instances.values(), ...others].sort((first, second) => second.startDate.localeCompare(first.startDate)),
    endedCount: otherKeys.length - others.length,
    messages: messages.items.filter(message => message.consumedBy.length === 0),
    failures: [...failures],
    index: byCorrelationKey.index,
  };
}

/** @type {(messages: Item[]) => import('./widgets.js').Child} */
const createMessageList = messages => messages.length > 0 && [
  createElement('h3', {}, 'Messages with this key that no process has taken'),
  createTable(['Name', 'State', 'Published', 'Expires'], messages.map(message =>
    createRow(message.name, createState(message.state), createTime(message.publishDate), createTime(message.expiryDate)))),
];

/** @returns {View} */
export function createSearchView() {
  const element = createElement('div', { class: 'view' });
  return {
    title: 'Search',
    element,
    showQuery({ text = '' }) {
      // A new panel, so that no earlier answer stands under this text.
      const results = createPanel('matches');
      element.replaceChildren(results.element);
      results.showResult(async () => {
        const { instances, endedCount, messages, failures, index } = await findMatches(text);
        if (instances.length === 1 && messages.length + failures.length + endedCount === 0 && results.element.isConnected) {
          location.replace(createHref(`instances/${instances[0].processInstanceKey}`));
        }
        return [
          createHeading(['Search for ', createCode(JSON.stringify(text))], createRefresh()),
          failures.map(failure => createNote('bad', `Matches may be missing. ${failure}`)),
          describeCoverage(index, true),
          instances.length > MAX_MATCH_COUNT && createNote('warn', `Only ${MAX_MATCH_COUNT} matches are shown`),
          endedCount > 0 && failures.length === 0 && createNote('muted', `${formatQuantity(endedCount, 'further instance')} just ended`),
          instances.length > 0 && createInstanceTable(instances.slice(0, MAX_MATCH_COUNT)),
          instances.length + failures.length === 0 && createNote('muted', [
            'No instance has this key, correlation key or business id',
            index && ['. The index may lack one that began after ', createTime(index.completeUntil)],
          ]),
          createMessageList(messages),
        ];
      });
    },
  };
}
