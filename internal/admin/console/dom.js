// Builds and updates elements. All text goes through text nodes and attributes, never through HTML.

const SVG_TAGS = new Set(["svg", "path"]);

/**
 * @param {string} tag
 * @param {Record<string, string|number>} attributes
 * @param {...(Node|string|number)} children
 */
export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const createText = (className, text) => createElement("span", { class: className }, text);
export const createLine = (className, ...children) => createElement("div", { class: className }, ...children);
export const createRow = (...cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
export const createPanel = (title, ...children) => createLine("panel", createElement("h2", {}, title), ...children);

/** Returns a table of rows, which says so if totalCount is greater than their number. */
export function createTable(headings, rows, totalCount = rows.length) {
  const table = createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)))),
    createElement("tbody", {}, ...rows));
  const omitted = totalCount > rows.length ? [createLine("muted", `${(totalCount - rows.length).toLocaleString("en-US")} more`)] : [];
  return createLine("scroll", table, ...omitted);
}

/** Makes actual equal to expected. Nodes that are equal already stay, and with them the selection and the scroll position. */
function updateNode(actual, expected) {
  if (actual.nodeName !== expected.nodeName) {
    actual.replaceWith(expected);
  } else if (actual.nodeType === Node.TEXT_NODE) {
    if (actual.data !== expected.data) actual.data = expected.data;
  } else {
    // The reader controls whether a details element is open.
    for (const name of actual.getAttributeNames()) if (name !== "open" && !expected.hasAttribute(name)) actual.removeAttribute(name);
    for (const { name, value } of expected.attributes) if (actual.getAttribute(name) !== value) actual.setAttribute(name, value);
    updateChildren(actual, [...expected.childNodes]);
  }
}

/** Pairs the children by their data-key attributes, and those without one by position. */
function updateChildren(parent, expectedChildren) {
  const getKey = (node) => node.dataset?.key;
  const expectedKeys = new Set(expectedChildren.map(getKey));
  for (const child of [...parent.childNodes]) if (!expectedKeys.has(getKey(child))) child.remove();
  expectedChildren.forEach((expected, index) => {
    const actual = parent.childNodes[index];
    if (actual && getKey(actual) === getKey(expected)) updateNode(actual, expected);
    else parent.insertBefore(expected, actual ?? null);
  });
  while (parent.childNodes.length > expectedChildren.length) parent.lastChild.remove();
}

/** Identifies element among its siblings, so that an update which adds or removes others leaves it in place. */
export function setKey(key, element) {
  element.dataset.key = key;
  return element;
}

export const fillElement = (id, ...children) => updateChildren(document.getElementById(id), [...createLine("", ...children).childNodes]);
