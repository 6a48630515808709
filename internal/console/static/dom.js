// Builds elements. Strings only ever become text nodes, never markup.

// Which kind of element an id names is up to index.html, which the type check does not read.
/** @type {(id: string) => any} */
export const byId = (id) => document.getElementById(id);

export const template = (id) => document.importNode(byId(id).content, true);

const flatten = (children) => children.flat(Infinity).filter(Boolean);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...flatten(children));
  return element;
}

export const html = (name, attributes = {}, ...children) => fill(document.createElement(name), attributes, children);

export const svg = (name, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", name), attributes, children);

export const show = (parent, ...children) => parent.replaceChildren(...flatten(children));

const keyOf = (node) => node?.dataset?.key;

// A node with a data-key stays the same node wherever it moves to in its parent, so that it keeps the focus.
function patch(parent, wanted) {
  const keys = new Set(wanted.map(keyOf));
  for (const old of [...parent.childNodes]) if (keyOf(old) && !keys.has(keyOf(old))) old.remove();
  const keyed = new Map([...parent.childNodes].filter(keyOf).map((old) => [keyOf(old), old]));
  let old = parent.firstChild;
  for (const next of wanted) {
    const same = keyed.get(keyOf(next));
    keyed.delete(keyOf(next));
    while (same && old !== same) {
      keyed.delete(keyOf(old));
      old = old.nextSibling;
      old.previousSibling.remove();
    }
    if (!old || (!same && (keyOf(old) || keyOf(next)))) {
      parent.insertBefore(next, old);
      continue;
    }
    const kept = old;
    old = old.nextSibling;
    if (same) for (const { name, value } of next.attributes) if (same.getAttribute(name) !== value) same.setAttribute(name, value);
    if (kept.cloneNode().isEqualNode(next.cloneNode())) patch(kept, [...next.childNodes]);
    else kept.replaceWith(next);
  }
  while (old?.nextSibling) old.nextSibling.remove();
  old?.remove();
}

// refresh is show for what is redrawn every second. It touches only what differs, so that
// a selection lasts and a screen reader isn't told the same thing again. A kept element keeps its
// old listeners, so one whose listener depends on its row must name that row in an attribute.
//
// What has the class "being-read" keeps its place on the screen, unless somebody is filling in a form.
export function refresh(parent, ...children) {
  const read = document.activeElement?.closest("main form:not(dialog *)") ? null : document.querySelector(".being-read"), before = read?.getBoundingClientRect();
  patch(parent, flatten(children).map((child) => (typeof child === "string" ? new Text(child) : child)));
  if (!read?.isConnected || !read.matches(".being-read") || before.bottom < 0 || before.top > innerHeight) return;
  const moved = read.getBoundingClientRect().top - before.top;
  if (moved) scrollBy(0, moved);
}

export const tag = (tone, text) => html("span", { class: `tag ${tone}` }, text);

export const note = (tone, headline, ...rest) =>
  html("p", { class: `note ${tone}` }, html("strong", {}, headline), " ", rest);

// foreign holds a user's text, so that its writing direction can't reorder what is around it.
export const foreign = (text) => html("bdi", {}, text);

// A column is {title, cell(row), kind}, and its kind is "number", "prose" or unset.
export const table = (columns, rows) =>
  html("table", {},
    html("thead", {}, html("tr", {}, columns.map((c) => html("th", { scope: "col", class: c.kind ?? "" }, c.title)))),
    html("tbody", {}, rows.map((row) => html("tr", {}, columns.map((c) => html("td", { class: c.kind ?? "" }, c.cell(row)))))));

// facts lists the pairs of a title and a value that have a value.
export const facts = (pairs) => html("dl", { class: "facts" },
  pairs.filter(([, value]) => value).map(([title, value]) => html("div", {}, html("dt", {}, title), html("dd", {}, value))));
