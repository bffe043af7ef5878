import { getToken } from './login.js';

/**
 * @typedef {Record<string, any>} Item An entity of the REST API.
 * @typedef {{items: Item[], page: Item, index?: Item}} Page
 */

const TIMEOUT_MILLIS = 10_000;

/** What the tab's token allows. The node checks each call itself. */
export const identity = { name: '', mayChangeInstances: false };

/**
 * A failed answer throws an Error with its `status`.
 * @param {string} method
 * @param {string} path
 * @param {object | string} [body] An object, or JSON text.
 * @param {(key: string, value: any, context?: any) => any} [reviver]
 */
export async function sendRequest(method, path, body, reviver) {
  const token = await getToken();
  const response = await fetch(path, {
    method,
    body: typeof body === 'string' ? body : body && JSON.stringify(body),
    headers: { 'content-type': 'application/json', ...(token && { authorization: `Bearer ${token}` }) },
    cache: 'no-store',
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  });
  const json = response.status === 204 ? null : JSON.parse(await response.text(), reviver);
  // The views show what the property `index` of such an answer says. A node of 0.4.0 lacks the option.
  if (response.status === 400 && typeof body === 'object' && !('allowPartialResults' in body) && json.detail?.includes('"allowPartialResults"')) {
    return sendRequest(method, path, { ...body, allowPartialResults: true }, reviver);
  }
  if (!response.ok) {
    throw Object.assign(new Error(json.detail), { status: response.status, hasSentToken: !!token });
  }
  return json;
}

/** @type {(path: string, reviver?: (key: string, value: any, context?: any) => any) => Promise<Item>} */
export const fetchJson = (path, reviver) => sendRequest('GET', path, undefined, reviver);

/** @type {(entities: string, request: object) => Promise<Page>} */
export const searchItems = (entities, request) => sendRequest('POST', `v2/${entities}/search`, request);

/** @type {(field: string) => object[]} */
export const sortDescending = field => [{ field, order: 'DESC' }];

/**
 * Unlike fetch, XMLHttpRequest decodes a document as its declaration says, and parses it inertly.
 * @param {string} path
 * @returns {Promise<Document>}
 */
export async function fetchXml(path) {
  const token = await getToken();
  return new Promise((resolve, reject) => {
    const request = Object.assign(new XMLHttpRequest(), { timeout: TIMEOUT_MILLIS });
    request.open('GET', path);
    if (token) request.setRequestHeader('authorization', `Bearer ${token}`);
    request.onloadend = () => request.responseXML
      ? resolve(request.responseXML)
      : reject(new Error(request.status >= 400 ? JSON.parse(request.responseText).detail : 'The model cannot be loaded'));
    request.send();
  });
}
