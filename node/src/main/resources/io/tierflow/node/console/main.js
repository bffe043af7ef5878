import { fetchJson, identity } from './api.js';
import { createConsoleLink, renderCluster } from './cluster.js';
import { createElement, formatTime, getElement, setChildren } from './dom.js';
import { fetchLoginSettings, finishLogin, signOut, startLogin, storeToken } from './login.js';
import { createHref, openHref } from './router.js';
import { recordTraffic, renderPlots } from './traffic.js';
import { hideViews, showView } from './views.js';

const REFRESH_INTERVAL_MILLIS = 1000;
const MAX_STATUS_AGE_MILLIS = 4000;

let knownNodes = [];
let staleTimer = null;
let isStale = false;
let isSignedIn = false;

function showHealth(tone, text, problems) {
  Object.assign(getElement('health'), { className: `badge ${tone}`, textContent: text });
  setChildren('problems', problems.map(problem => createElement('li', {}, problem)));
}

function showStale(text, reason) {
  clearTimeout(staleTimer);
  isStale = true;
  getElement('dashboard').className = 'stale';
  const links = knownNodes.flatMap(node => [' ', createConsoleLink(node)]);
  showHealth('bad', text, [[`${reason}. Every node serves the console:`, ...links]]);
}

function showStatus(status) {
  const followsGap = isStale;
  isStale = false;
  clearTimeout(staleTimer);
  staleTimer = setTimeout(showStale, MAX_STATUS_AGE_MILLIS, 'Stale', `No status has arrived since ${formatTime()}`);
  getElement('dashboard').className = '';
  knownNodes = status.nodes;
  const problems = [
    ...status.nodes.filter(node => ['DOWN', 'UNREACHABLE'].includes(node.state))
      .map(node => `Node ${node.id} does not answer`),
    ...status.nodes.filter(node => node.health === 'RECOVERING')
      .map(node => `Node ${node.id} was degraded, and its leaderships have not returned yet`),
    ...status.problems,
    ...status.warnings,
  ];
  if (status.partitions.some(partition => partition.slotCount > 0 && partition.engines.length === 0)) {
    showHealth('bad', 'Outage', problems);
  } else {
    showHealth(problems.length > 0 ? 'warn' : 'good', problems.length > 0 ? 'Degraded' : 'Healthy', problems);
  }
  renderCluster(status, recordTraffic(status, followsGap), followsGap);
  if (!getElement('dashboard').hidden) renderPlots();
}

function showSignIn(error) {
  clearTimeout(staleTimer);
  isStale = true;
  isSignedIn = false;
  hideViews();
  getElement('session').hidden = true;
  getElement('sign-in').hidden = false;
  if (error.hasSentToken || error.isLoginFailure) {
    Object.assign(getElement('sign-in-reason'), { className: 'bad', textContent: error.message });
  }
  showHealth('muted', 'Signed out', []);
  getElement('token').focus();
  fetchLoginSettings().then(settings => { getElement('log-in').hidden = !settings; });
}

function showLoginFailure(error) {
  showSignIn({ message: `The login failed: ${error.message}`, isLoginFailure: true });
}

async function beginSession() {
  Object.assign(identity, await fetchJson('identity'));
  isSignedIn = true;
  getElement('session').hidden = false;
  Object.assign(getElement('sign-out'), { hidden: !identity.name, title: `Signed in as ${identity.name}` });
  showView();
}

/** Repeats itself, except while the sign-in form is shown. */
async function refreshStatus() {
  try {
    if (!isSignedIn) await beginSession();
    if (!document.hidden) showStatus(await fetchJson('status'));
  } catch (error) {
    if (error.status === 401 || error.status === 403) return showSignIn(error);
    showStale('Disconnected', `This node does not answer (${error.message})`);
  }
  setTimeout(refreshStatus, REFRESH_INTERVAL_MILLIS);
}

function handleSubmit(formId, action) {
  getElement(formId).addEventListener('submit', event => {
    event.preventDefault();
    action();
  });
}

handleSubmit('search', () => openHref(createHref('search', { text: getElement('search-text').value })));
handleSubmit('sign-in', () => {
  storeToken(getElement('token').value.trim());
  getElement('sign-in').reset();
  getElement('sign-in').hidden = true;
  refreshStatus();
});
addEventListener('hashchange', () => isSignedIn && showView());
addEventListener('keydown', event => {
  if (event.key === '/' && !document.activeElement.matches('input, textarea, select')) {
    event.preventDefault();
    getElement('search-text').select();
  }
});
getElement('sign-out').addEventListener('click', signOut);
getElement('log-in').addEventListener('click', () => startLogin().catch(showLoginFailure));
finishLogin().then(refreshStatus, showLoginFailure);
