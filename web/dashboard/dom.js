// Builds elements. Strings always become text nodes.

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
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
