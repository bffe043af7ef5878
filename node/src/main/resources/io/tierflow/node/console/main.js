import { fetchJson, storeToken } from './api.js';
import { createConsoleLink, renderCluster } from './cluster.js';
import { createElement, getElement, setChildren } from './dom.js';
import { listIncidents, listNextIncidents, lookUpInstances } from './instances.js';
import { recordTraffic, renderPlots } from './traffic.js';

const REFRESH_INTERVAL_MILLIS = 1000;

let knownNodes = [];

function showHealth(tone, text, problems) {
  Object.assign(getElement('health'), { className: `badge ${tone}`, textContent: text });
  setChildren('problems', problems.map(problem => createElement('li', {}, problem)));
}

function showStatus(status) {
  if (getElement('dashboard').hidden) listIncidents();
  Object.assign(getElement('dashboard'), { hidden: false, className: '' });
  knownNodes = status.nodes;
  const problems = [
    ...status.nodes.filter(node => ['DOWN', 'UNREACHABLE'].includes(node.state))
      .map(node => `Node ${node.id} does not answer`),
    ...status.problems,
  ];
  showHealth(problems.length > 0 ? 'warn' : 'good', problems.length > 0 ? 'Degraded' : 'Healthy', problems);
  renderCluster(status, recordTraffic(status));
  renderPlots();
}

function showSignIn(error) {
  getElement('dashboard').hidden = true;
  getElement('sign-in').hidden = false;
  if (error.hasSentToken) {
    Object.assign(getElement('sign-in-reason'), { className: 'bad', textContent: error.message });
  }
  showHealth('muted', 'Signed out', []);
  getElement('token').focus();
}

/** Repeats itself, except while the sign-in form is shown. */
async function refreshStatus() {
  try {
    if (!document.hidden) showStatus(await fetchJson('status'));
  } catch (error) {
    if (error.status === 401 || error.status === 403) return showSignIn(error);
    getElement('dashboard').className = 'stale';
    const links = knownNodes.flatMap(node => [' ', createConsoleLink(node)]);
    showHealth('bad', 'Disconnected', [[`This node does not answer (${error.message}). Every node serves the console:`, ...links]]);
  }
  setTimeout(refreshStatus, REFRESH_INTERVAL_MILLIS);
}

function handleSubmit(formId, action) {
  getElement(formId).addEventListener('submit', event => {
    event.preventDefault();
    action();
  });
}

handleSubmit('lookup', lookUpInstances);
handleSubmit('sign-in', () => {
  storeToken(getElement('token').value.trim());
  getElement('sign-in').reset();
  getElement('sign-in').hidden = true;
  refreshStatus();
});
getElement('refresh-incidents').addEventListener('click', () => listIncidents());
getElement('more-incidents').addEventListener('click', listNextIncidents);
refreshStatus();
