// Strings become text nodes, never markup. The page's Content-Security-Policy enforces this.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  // One at a time, because a call takes a limited number of arguments.
  for (const child of children.flat(Infinity)) if (child || child === 0) element.append(child);
  return element;
}

/** @type {(id: string) => any} */
export const getElement = id => document.getElementById(id);

export const createElement = (tag, attributes = {}, ...children) =>
  fillElement(document.createElement(tag), attributes, children);

export const createSvgElement = (tag, attributes = {}, ...children) =>
  fillElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const createSpan = (className, text) => createElement('span', { class: className }, text);

export const createBadge = (tone, text) => createSpan(`badge ${tone}`, text);

export const createRow = (...cells) =>
  createElement('tr', {}, cells.map(cell => createElement('td', {}, cell)));

export const createTable = (headings, rows) =>
  createElement('table', {},
    createElement('tr', {}, headings.map(heading => createElement('th', {}, heading))), rows);

/** Keeps unchanged children, so that a refresh does not clear a selection or swallow a click. */
export function setChildren(id, children) {
  const parent = getElement(id);
  const isUnchanged = parent.childNodes.length === children.length
    && children.every((child, index) => child.isEqualNode(parent.childNodes[index]));
  if (!isUnchanged) parent.replaceChildren(...children);
}

export const formatCount = number => Math.round(number).toLocaleString('en');

export const formatTime = () => new Date().toLocaleTimeString('en-GB');
