import { getToken } from './login.js';

const TIMEOUT_MILLIS = 10_000;

/** Sends a GET, or a POST if `body` is given. A failed answer throws an Error with its `status`. */
export async function fetchJson(path, body, reviver) {
  const token = await getToken();
  const response = await fetch(path, {
    method: body ? 'POST' : 'GET',
    body: body && JSON.stringify(body),
    headers: { 'content-type': 'application/json', ...(token && { authorization: `Bearer ${token}` }) },
    cache: 'no-store',
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  });
  const json = JSON.parse(await response.text(), reviver);
  if (!response.ok) {
    throw Object.assign(new Error(json.detail), { status: response.status, hasSentToken: !!token });
  }
  return json;
}
