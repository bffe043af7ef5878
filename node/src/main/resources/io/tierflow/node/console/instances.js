// The incident list and the lookup of instances, through the REST API.
import { fetchJson } from './api.js';
import { createBadge, createElement, createRow, createSpan, createTable, formatTime, getElement } from './dom.js';

const INCIDENT_PAGE_SIZE = 25;
const MAX_MATCH_COUNT = 10;

const latestLoadById = new Map();
let nextIncidentCursor = null;

/** Keeps the digits of numbers that a double cannot hold. */
const keepNumberText = (_, value, context) =>
  typeof value === 'number' && JSON.rawJSON ? JSON.rawJSON(context.source) : value;

const createCode = value => createElement('code', {}, JSON.stringify(value));

const createNote = (tone, text) => createElement('p', { class: tone }, text);

/** Shows the elements that `load` yields, or its error, unless a later load has started. Neither is refreshed, so both have a time. */
async function showResult(id, load) {
  latestLoadById.set(id, load);
  getElement(id).replaceChildren(createNote('muted', 'Loading…'));
  const children = await load().catch(error => [createNote('bad', error.message)]);
  if (latestLoadById.get(id) === load) getElement(id).replaceChildren(...children, createNote('muted', `As of ${formatTime()}`));
}

function createInstanceLink(key) {
  const link = createElement('button', { class: 'link' }, key);
  link.addEventListener('click', () => {
    getElement('lookup-kind').value = 'instanceKey';
    getElement('lookup-text').value = key;
    lookUpInstances();
  });
  return link;
}

const createIncidentTable = incidents => createTable(['Instance', 'Element', 'Error'], incidents.map(incident =>
  createRow(createInstanceLink(incident.processInstanceKey), incident.elementId,
    [createBadge('bad', incident.errorType), createElement('code', {}, incident.errorMessage)])));

async function loadInstance(key, endedText = 'has ended') {
  const instance = await fetchJson(`v2/process-instances/${encodeURIComponent(key)}`, null, keepNumberText);
  if (instance.endDate) {
    return [createNote('muted', `Instance ${key} ${endedText}: ${instance.state} at ${instance.endDate}`)];
  }
  // A called instance is listed as an element, without its own elements and their incidents.
  const isCalledInstance = element => element.type === 'process';
  const hasCalledInstance = instance.activeElements.some(isCalledInstance);
  const notes = [
    hasCalledInstance && 'Called instances may have incidents. Follow their keys to see them',
    instance.mayOmitElements && `Only the first ${instance.activeElements.length} active elements are shown`,
    instance.omitsVariables && 'Variables beyond 4 MiB in total are omitted',
    !JSON.rawJSON && 'This browser rounds numbers of more than 15 digits',
  ];
  return [
    createElement('h3', {},
      `${instance.processDefinitionId} v${JSON.stringify(instance.processDefinitionVersion)} `,
      createSpan('muted', `${instance.processInstanceKey} `),
      instance.hasIncident ? createBadge('bad', 'INCIDENT') : createBadge(hasCalledInstance ? 'muted' : 'good', instance.state)),
    ...notes.filter(Boolean).map(note => createNote('warn', note)),
    createTable(['Active element', 'Type', 'Local variables'], instance.activeElements.map(element =>
      createRow([element.elementId, ...(isCalledInstance(element) ? [' ', createInstanceLink(element.elementInstanceKey)] : [])],
        createSpan('muted', element.type), createCode(element.variables)))),
    createTable(['Variable', 'Value'],
      Object.entries(instance.variables).map(([name, value]) => createRow(name, createCode(value)))),
    ...(instance.hasIncident ? [createIncidentTable(instance.incidents)] : []),
  ];
}

/** A match may end between the search and this request. */
const loadMatch = ({ processInstanceKey }) => loadInstance(processInstanceKey, 'has just ended').catch(error => [error.status === 404
  ? createNote('muted', `Instance ${processInstanceKey} has just ended`)
  : createNote('bad', `Instance ${processInstanceKey}: ${error.message}`)]);

export function lookUpInstances() {
  const text = getElement('lookup-text').value;
  return showResult('instances', async () => {
    if (getElement('lookup-kind').value === 'instanceKey') return loadInstance(text.trim());
    const { items } = await fetchJson('v2/process-instances/search',
      { filter: { correlationKey: text }, page: { limit: MAX_MATCH_COUNT + 1 } });
    if (items.length === 0) return [createNote('muted', ['No active instance has the correlation key ', createCode(text)])];
    const views = await Promise.all(items.slice(0, MAX_MATCH_COUNT).map(loadMatch));
    return [...views.flat(), ...(items.length > MAX_MATCH_COUNT ? [createNote('muted', `Only the first ${MAX_MATCH_COUNT} matches are shown`)] : [])];
  });
}

/** Returns a page and, if it exists, the first incident of the next. An end cursor does not prove that one exists. */
async function fetchIncidents(startCursor) {
  const incidents = [];
  let cursor = startCursor;
  do {
    const { items, page } = await fetchJson('v2/incidents/search',
      { page: { limit: INCIDENT_PAGE_SIZE + 1 - incidents.length, ...(cursor && { after: cursor }) } });
    incidents.push(...items);
    cursor = page.endCursor;
  } while (cursor && incidents.length <= INCIDENT_PAGE_SIZE);
  return incidents;
}

/** A listing visits every partition, so it runs on request and not with each refresh. */
export function listIncidents(cursor) {
  getElement('more-incidents').hidden = true;
  const load = async () => {
    const incidents = await fetchIncidents(cursor);
    if (latestLoadById.get('incidents') === load) {
      // A cursor is the first key of its page.
      nextIncidentCursor = incidents[INCIDENT_PAGE_SIZE]?.incidentKey;
      getElement('more-incidents').hidden = !nextIncidentCursor;
    }
    return [incidents.length > 0 ? createIncidentTable(incidents.slice(0, INCIDENT_PAGE_SIZE))
      : createNote('muted', `No ${cursor ? 'further' : 'open'} incidents`)];
  };
  return showResult('incidents', load);
}

export const listNextIncidents = () => listIncidents(nextIncidentCursor);
