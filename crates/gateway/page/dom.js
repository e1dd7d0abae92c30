// Building elements. Strings only ever become text nodes, so names can't turn into markup.

export const $ = (selector) => document.querySelector(selector);

export const number = (value) => value.toLocaleString("en");

export const counted = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;

export const naturally = new Intl.Collator("en", { numeric: true }).compare;

export function element(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children);
  return node;
}

export function shape(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

/** Nodes that are about the same thing have the same key. */
const key = (node) => `${node.nodeName} ${node.subject ?? node.querySelector?.(".link")?.subject ?? ""}`;

function copyAttributes(node, model) {
  for (const name of node.getAttributeNames()) if (!model.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of model.attributes) {
    if (node.getAttribute(name) === value) continue;
    // The page's policy forbids setting a style as an attribute.
    if (name === "style") node.style.cssText = value;
    else node.setAttribute(name, value);
  }
}

function morph(parent, models) {
  const unused = Map.groupBy(parent.childNodes, key);
  const nodes = models.map((model) => {
    const node = unused.get(key(model))?.shift();
    if (!node) return model;
    if (node instanceof Element) {
      copyAttributes(node, model);
      morph(node, [...model.childNodes]);
    } else if (node.data !== model.data) {
      node.data = model.data;
    }
    return node;
  });
  for (const node of [...unused.values()].flat()) node.remove();
  let next = parent.firstChild;
  for (const node of nodes) {
    if (node === next) next = next.nextSibling;
    else parent.insertBefore(node, next);
  }
}

/** As `replaceChildren`, but keeps the nodes that stay, and with them the focus, a selection and a click under way. */
export function update(parent, ...children) {
  const focused = document.activeElement;
  morph(parent, children.filter(Boolean).map((child) => (child instanceof Node ? child : new Text(child))));
  // A node that moves loses the focus.
  if (document.activeElement !== focused) focused.focus({ preventScroll: true });
}

export function fillTable(table, header, rows, caption) {
  const row = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  update(
    table,
    element("caption", {}, caption),
    element("thead", {}, row("th", header)),
    element("tbody", {}, ...rows.map((cells) => row("td", cells))),
  );
}

export function figure(name, value, className = "") {
  return element("div", {}, element("dt", {}, name), element("dd", { className }, value));
}

export function size(bytes) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${number(Number((bytes / 1024 ** power).toPrecision(3)))} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

/** What `save` gave when this tab last left the page. Signing out forgets it. */
export function recall(key, save) {
  addEventListener("pagehide", () => {
    if (sessionStorage.token) sessionStorage[key] = JSON.stringify(save());
  });
  return JSON.parse(sessionStorage[key] ?? "[]");
}
