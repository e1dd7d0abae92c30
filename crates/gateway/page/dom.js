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

export function fillTable(table, header, rows, caption) {
  const row = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  table.replaceChildren(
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
