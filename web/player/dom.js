// Typed access to the document. Text is always set as text, never parsed as HTML.

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} elementType
 * @returns {T}
 */
export function getElement(id, elementType) {
  const element = document.getElementById(id);
  if (!(element instanceof elementType)) throw new Error(`#${id} is not an ${elementType.name}`);
  return element;
}

/**
 * Leaves equal text untouched, so that a selection stays and a screen reader does not repeat it.
 * @param {string} id
 * @param {string} text
 */
export function setText(id, text) {
  const element = getElement(id, HTMLElement);
  if (element.textContent !== text) element.textContent = text;
}

/**
 * @param {string} tagName
 * @param {(string | Node)[]} children
 */
export function createElement(tagName, ...children) {
  const element = document.createElement(tagName);
  element.append(...children);
  return element;
}
