// The dialog in which a user confirms a change.
import { createElement } from './dom.js';
import { refreshView } from './router.js';
import { createButton, createNote } from './widgets.js';

/** @import { Child } from './widgets.js' */

/** The index shows a change within this time. */
const INDEX_DELAY_MILLIS = 1500;

export function refreshAfterChange() {
  const { hash } = location;
  refreshView();
  setTimeout(() => location.hash === hash && refreshView(), INDEX_DELAY_MILLIS);
}

/**
 * The dialog stays open with the cause if `submit` throws, and also if it returns false.
 * @param {{title: string, content: Child, label: string, isDestructive?: boolean}} texts
 * @param {() => Promise<unknown>} submit
 */
export function openDialog({ title, content, label, isDestructive }, submit) {
  const failure = createNote('bad', '');
  const confirmation = createElement('button', { id: 'confirm', class: isDestructive ? 'danger' : '' }, label);
  const fields = createElement('fieldset', {}, content);
  const form = createElement('form', {}, createElement('h2', {}, title), fields, failure,
    createElement('div', { class: 'buttons' }, createButton('Close', () => dialog.close()), confirmation));
  const dialog = createElement('dialog', { class: 'card' }, form);
  form.onsubmit = async event => {
    event.preventDefault();
    failure.textContent = '';
    confirmation.disabled = fields.disabled = true;
    try {
      if (await submit() !== false) {
        dialog.close();
        refreshAfterChange();
      }
    } catch (error) {
      failure.textContent = error.status ? error.message : `${error.message}${error.name === 'SyntaxError' ? '' : '. The change may have been applied'}`;
    }
    confirmation.disabled = fields.disabled = false;
  };
  // A dialog belongs to the page that has opened it.
  const { hash } = location;
  const closeAfterNavigation = () => location.hash !== hash && dialog.close();
  addEventListener('hashchange', closeAfterNavigation);
  dialog.onclose = () => {
    removeEventListener('hashchange', closeAfterNavigation);
    dialog.remove();
  };
  document.body.append(dialog);
  dialog.showModal();
  return { dialog, confirmation };
}
