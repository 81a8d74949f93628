/**
 * @template {HTMLElement} [T=HTMLElement]
 * @param {string} id @param {new () => T} [elementClass]
 * @returns {T}
 */
export function getElement(id, elementClass) {
  const element = document.getElementById(id);
  if (!(element instanceof (elementClass ?? HTMLElement))) throw new Error(`element #${id} is missing or has the wrong class`);
  return /** @type {T} */ (element);
}

/** Strings among `children` become text nodes. @param {string} tag @param {string} className @param {(Node | string)[]} children */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/** Replaces only the children that differ, so that focus, selection and scroll positions survive. @param {Element} parent @param {Element[]} children */
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const previous = parent.children[index];
    if (!previous) {
      parent.append(child);
    } else if (!previous.isEqualNode(child)) {
      const { scrollLeft, scrollTop } = previous;
      previous.replaceWith(child);
      if (scrollLeft || scrollTop) child.scrollTo(scrollLeft, scrollTop);
    }
  });
  while (parent.children.length > children.length) parent.lastElementChild?.remove();
}

/** @param {Element} list @param {Record<string, string | undefined>} valuesByLabel */
export function showMetrics(list, valuesByLabel) {
  updateChildren(list, Object.entries(valuesByLabel).map(([label, value]) =>
    createElement('div', '', createElement('dt', '', label), createElement('dd', '', value || '–'))));
}
