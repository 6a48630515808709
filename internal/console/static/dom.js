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

// refresh is show for what is redrawn every second. It touches only what differs, so that
// a selection lasts and a screen reader isn't told the same thing again. A kept element keeps its
// old listeners, so one whose listener depends on its row must name that row in an attribute.
export function refresh(parent, ...children) {
  const wanted = flatten(children).map((child) => (typeof child === "string" ? new Text(child) : child));
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
  wanted.forEach((next, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(next);
    else if (old.cloneNode().isEqualNode(next.cloneNode())) refresh(old, [...next.childNodes]);
    else old.replaceWith(next);
  });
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
