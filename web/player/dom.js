// Typed access to a document or a shadow tree. Text is always set as text, never parsed as HTML.

/**
 * @template {HTMLElement} T
 * @param {Document | ShadowRoot} root
 * @param {string} id
 * @param {new () => T} elementType
 * @returns {T}
 */
export function getElement(root, id, elementType) {
  const element = root.getElementById(id);
  if (!(element instanceof elementType)) throw new Error(`#${id} is not an ${elementType.name}`);
  return element;
}

/**
 * Leaves equal text untouched, so that a selection stays and a screen reader does not repeat it.
 * @param {Document | ShadowRoot} root
 * @param {string} id
 * @param {string} text
 */
export function setText(root, id, text) {
  const element = getElement(root, id, HTMLElement);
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

/**
 * Passes the focus of a hidden element to the stage, so that the player keeps receiving keys.
 * @param {ShadowRoot} root
 * @param {string} id
 * @param {boolean} isHidden
 */
export function setHidden(root, id, isHidden) {
  const element = getElement(root, id, HTMLElement);
  if (isHidden && element.contains(root.activeElement)) {
    getElement(root, "stage", HTMLElement).focus({ preventScroll: true });
  }
  element.toggleAttribute("hidden", isHidden);
}
