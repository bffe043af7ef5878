// Shows the view that the URL names. Without one, that is the cluster's.
import { createBatchesView, createBatchView } from './batches.js';
import { getElement } from './dom.js';
import { createIncidentsView } from './incidents.js';
import { createInstanceView } from './instance.js';
import { createInstancesView } from './instances.js';
import { createProcessesView } from './processes.js';
import { readRoute } from './router.js';
import { createSearchView } from './search.js';

/** @type {Map<string, (argument: string) => import('./router.js').View>} */
const FACTORY_BY_NAME = new Map([
  ['processes', createProcessesView],
  ['instances', key => key ? createInstanceView(key) : createInstancesView()],
  ['incidents', createIncidentsView],
  ['batches', key => key ? createBatchView(key) : createBatchesView()],
  ['search', createSearchView],
]);

/** A view stays while only its query changes, so its diagram keeps its zoom and its inputs the focus. */
let current = null;

export function hideViews() {
  current = null;
  getElement('view').replaceChildren();
  getElement('dashboard').hidden = true;
}

export function showView() {
  const { path, name, argument, query } = readRoute();
  if (current?.path !== path) {
    current = { path, view: FACTORY_BY_NAME.get(name)?.(argument) };
    document.querySelector('dialog')?.close();
    getElement('view').replaceChildren(current.view?.element ?? '');
    scrollTo(0, 0);
  }
  getElement('dashboard').hidden = !!current.view;
  document.title = current.view ? `${current.view.title} · Tierflow` : 'Tierflow';
  for (const link of getElement('navigation').children) link.ariaCurrent = String(link.getAttribute('href') === `#/${name}`);
  if (name === 'search') getElement('search-text').value = query.text ?? '';
  current.view?.showQuery(query);
}
