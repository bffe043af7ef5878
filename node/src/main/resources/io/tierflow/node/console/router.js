// The URL's fragment holds the whole state of a view, so every view can be shared as a link.

/**
 * @typedef {Record<string, string | null | undefined>} Query
 * @typedef {{element: HTMLElement, title: string, showQuery: (query: Query) => void}} View
 */

/** @returns {{path: string, name: string, argument: string, query: Query}} */
export function readRoute() {
  const [path, search] = location.hash.replace(/^#\/?/, '').split(/\?(.*)/s);
  const [name, argument = ''] = path.split('/');
  return { path, name, argument, query: Object.fromEntries([...new URLSearchParams(search)].filter(([, value]) => value)) };
}

/** @type {(query: Query) => boolean} */
export const isCurrentQuery = query => JSON.stringify(query) === JSON.stringify(readRoute().query);

/**
 * Omits the empty parameters.
 * @param {string} path
 * @param {Query} [query]
 */
export function createHref(path, query = {}) {
  const search = new URLSearchParams(Object.entries(query).filter(([, value]) => value)).toString();
  return `#/${path}${search && '?'}${search}`;
}

/**
 * Returns the link to the first page of the current view, with `changes`.
 * @param {Query} changes
 */
export function changeQuery(changes) {
  const { path, query } = readRoute();
  return createHref(path, { ...query, after: null, before: null, ...changes });
}

export const refreshView = () => dispatchEvent(new HashChangeEvent('hashchange'));

/** @param {string} href */
export const openHref = href => location.hash === href ? refreshView() : location.assign(href);
