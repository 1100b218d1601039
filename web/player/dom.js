// Typed access to a document or a shadow tree, for the player and the dashboard. Text is always set
// as text, never parsed as HTML.

/**
 * @template {Element} T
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
 * @param {Document | ShadowRoot} root
 * @param {string} id
 * @param {string} text
 */
export function setText(root, id, text) {
  updateChildren(getElement(root, id, HTMLElement), text ? [text] : []);
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(string | Node)} children
 */
export function createElement(tag, attributes = {}, ...children) {
  const element = ["svg", "line", "path", "rect", "text"].includes(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, String(value)));
  element.append(...children);
  return element;
}

/**
 * @param {"td" | "th"} cellTag
 * @param {(string | Node)[]} cells
 */
export function createRow(cellTag, cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement(cellTag, {}, cell)));
}

/**
 * Replaces only the children that differ, so that a selection lasts and no alert is read out twice.
 * @param {Element} parent
 * @param {(string | Node)[]} children
 */
export function updateChildren(parent, children) {
  const previous = [...parent.childNodes];
  previous.slice(children.length).forEach((node) => node.remove());
  children.forEach((child, index) => {
    const node = typeof child === "string" ? new Text(child) : child;
    if (!previous[index]) parent.append(node);
    else if (!previous[index].isEqualNode(node)) previous[index].replaceWith(node);
  });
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
