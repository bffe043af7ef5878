// Keeps the tab's token, and gets one from the provider by the authorization code flow with PKCE.

const SESSION_KEY = 'tierflow-session';
const ATTEMPT_KEY = 'tierflow-login';
const TIMEOUT_MILLIS = 10_000;
const RENEWAL_MARGIN_MILLIS = 30_000;
const REDIRECT_URI = location.origin + location.pathname;

let renewal = null;

const readItem = key => JSON.parse(sessionStorage.getItem(key));
const writeItem = (key, value) => sessionStorage.setItem(key, JSON.stringify(value));
const encodeBase64Url = bytes => btoa(String.fromCharCode(...bytes)).replaceAll('+', '-').replaceAll('/', '_').replaceAll('=', '');
const generateSecret = () => encodeBase64Url(crypto.getRandomValues(new Uint8Array(32)));

async function fetchDocument(url, form) {
  const response = await fetch(url, {
    ...(form && { method: 'POST', body: new URLSearchParams(form) }),
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  });
  const json = await response.json();
  if (!response.ok) throw new Error(json.error_description ?? json.error);
  return json;
}

async function requestTokens(client, grant) {
  const tokens = await fetchDocument(client.tokenEndpoint, { client_id: client.clientId, ...grant });
  writeItem(SESSION_KEY, {
    token: tokens.access_token,
    refreshToken: tokens.refresh_token ?? grant.refresh_token,
    renewalTime: Date.now() + tokens.expires_in * 1000 - RENEWAL_MARGIN_MILLIS,
    client,
  });
}

/** Resolves to the node's `issuer` and `clientId`, or to null if it offers no login. */
export const fetchLoginSettings = () => fetchDocument('assets/login.json');

export const storeToken = token => writeItem(SESSION_KEY, { token });

export function signOut() {
  sessionStorage.removeItem(SESSION_KEY);
  location.reload();
}

/** If a renewal fails, the token serves until the node refuses it. */
export async function getToken() {
  const session = readItem(SESSION_KEY);
  if (session?.refreshToken && Date.now() > session.renewalTime) {
    renewal ??= requestTokens(session.client, { grant_type: 'refresh_token', refresh_token: session.refreshToken })
      .catch(error => console.warn('Cannot renew the token', error))
      .finally(() => { renewal = null; });
    await renewal;
  }
  return readItem(SESSION_KEY)?.token;
}

/** Leaves the page for the provider's. */
export async function startLogin() {
  const { issuer, clientId } = await fetchLoginSettings();
  const provider = await fetchDocument(`${issuer.replace(/\/$/, '')}/.well-known/openid-configuration`);
  const attempt = {
    state: generateSecret(), verifier: generateSecret(), hash: location.hash, client: { clientId, tokenEndpoint: provider.token_endpoint },
  };
  writeItem(ATTEMPT_KEY, attempt);
  const digest = await crypto.subtle.digest('SHA-256', new TextEncoder().encode(attempt.verifier));
  const url = new URL(provider.authorization_endpoint);
  Object.entries({
    response_type: 'code',
    scope: 'openid',
    client_id: clientId,
    redirect_uri: REDIRECT_URI,
    state: attempt.state,
    code_challenge: encodeBase64Url(new Uint8Array(digest)),
    code_challenge_method: 'S256',
  }).forEach(([name, value]) => url.searchParams.set(name, value));
  location.assign(url);
}

/** Redeems the code, if the provider has redirected to this page. */
export async function finishLogin() {
  const parameters = new URLSearchParams(location.search);
  if (!parameters.has('state')) return;
  const attempt = readItem(ATTEMPT_KEY);
  sessionStorage.removeItem(ATTEMPT_KEY);
  history.replaceState(null, '', REDIRECT_URI + (attempt?.hash ?? ''));
  if (parameters.get('state') !== attempt?.state) throw new Error('this tab has not started it');
  if (parameters.has('error')) throw new Error(parameters.get('error_description') ?? parameters.get('error'));
  await requestTokens(attempt.client, {
    grant_type: 'authorization_code',
    code: parameters.get('code'),
    code_verifier: attempt.verifier,
    redirect_uri: REDIRECT_URI,
  });
}
