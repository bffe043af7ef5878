// The incident list and the lookup of instances, through the REST API.
import { fetchJson } from './api.js';
import { createBadge, createElement, createRow, createSpan, createTable, getElement } from './dom.js';

const INCIDENT_PAGE_SIZE = 25;
const MAX_MATCH_COUNT = 10;

const latestLoadById = new Map();
let nextIncidentCursor = null;

/** Keeps the digits of numbers that a double cannot hold. */
const keepNumberText = (_, value, context) =>
  typeof value === 'number' && JSON.rawJSON ? JSON.rawJSON(context.source) : value;

const createCode = value => createElement('code', {}, JSON.stringify(value));

const createNote = (tone, text) => createElement('p', { class: tone }, text);

/** Shows the elements that `load` yields, or its error, unless a later load has started. */
async function showResult(id, load) {
  latestLoadById.set(id, load);
  const children = await load().catch(error => [createNote('bad', error.message)]);
  if (latestLoadById.get(id) === load) getElement(id).replaceChildren(...children);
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

async function loadInstance(key) {
  const instance = await fetchJson(`v2/process-instances/${encodeURIComponent(key)}`, null, keepNumberText);
  return [
    createElement('h3', {},
      `${instance.processDefinitionId} v${JSON.stringify(instance.processDefinitionVersion)} `,
      createSpan('muted', `${instance.processInstanceKey} `),
      createBadge(instance.hasIncident ? 'bad' : 'good', instance.hasIncident ? 'INCIDENT' : instance.state)),
    createTable(['Active element', 'Type', 'Local variables'], instance.activeElements.map(element =>
      createRow(element.elementId, createSpan('muted', element.type), createCode(element.variables)))),
    createTable(['Variable', 'Value'],
      Object.entries(instance.variables).map(([name, value]) => createRow(name, createCode(value)))),
    ...(instance.hasIncident ? [createIncidentTable(instance.incidents)] : []),
  ];
}

export function lookUpInstances() {
  const text = getElement('lookup-text').value;
  return showResult('instances', async () => {
    if (getElement('lookup-kind').value === 'instanceKey') return loadInstance(text.trim());
    const { items, page } = await fetchJson('v2/process-instances/search',
      { filter: { correlationKey: text }, page: { limit: MAX_MATCH_COUNT } });
    if (items.length === 0) return [createNote('muted', 'No active instance has this correlation key')];
    const views = await Promise.all(items.map(item => loadInstance(item.processInstanceKey)));
    return [...views.flat(), ...(page.hasMoreTotalItems ? [createNote('muted', `Only the first ${MAX_MATCH_COUNT} matches are shown`)] : [])];
  });
}

/** A listing visits every partition, so it runs on request and not with each refresh. */
export function listIncidents(cursor) {
  return showResult('incidents', async () => {
    const { items, page } = await fetchJson('v2/incidents/search',
      { page: { limit: INCIDENT_PAGE_SIZE, ...(cursor && { after: cursor }) } });
    nextIncidentCursor = page.endCursor;
    getElement('more-incidents').hidden = !page.hasMoreTotalItems;
    return [items.length > 0 ? createIncidentTable(items)
      : createNote('muted', `No ${cursor ? 'further' : 'open'} incidents at ${new Date().toLocaleTimeString('en-GB')}`)];
  });
}

export const listNextIncidents = () => listIncidents(nextIncidentCursor);
