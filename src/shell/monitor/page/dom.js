// Text from the API only ever becomes text nodes, never markup.
export const $ = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

export function withData(made, data) {
  Object.assign(made.dataset, data);
  return made;
}

export const shadowMark = (shadow) => (shadow ? [element("span", "pill warn", "shadow")] : []);

// A click on one of these looks the subject up, around the time `at` if that is given.
export const lookUp = (subject, at) => withData(element("button", "link", subject), { subject, ...(at && { at }) });

export function table(name, headings, rows) {
  const row = (tag, [first, ...numbers]) =>
    element("tr", "", element(tag, "", first), ...numbers.map((number) => element(tag, "number", number)));
  return withData(element("table", name, element("thead", "", row("th", headings)),
    element("tbody", "", ...rows.map((cells) => row("td", cells)))), { key: name });
}

export const caption = (title, legend) => element("div", "row", element("h4", "", title),
  element("ul", "legend", ...Object.entries(legend).map(([tone, text]) => element("li", tone, text))));

export function showTile(id, value, note, tone = "") {
  $(id).className = tone;
  patch($(id), value);
  patch($(`${id}-note`), note);
}

function patchNode(node, wanted) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== wanted.data) node.data = wanted.data;
    return;
  }
  for (const { name } of [...node.attributes]) if (!wanted.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of wanted.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  patch(node, ...wanted.childNodes);
}

// Like replaceChildren(), but keeps the nodes that are there, and with them the focus and any selected text.
// Nodes that change places are told apart by `data-key`.
export function patch(parent, ...children) {
  const focused = document.activeElement;
  const kind = (node) => `${node.nodeName} ${node.dataset?.key}`;
  const spare = [...parent.childNodes];
  const nodes = children.map((child) => {
    const wanted = child instanceof Node ? child : new Text(child);
    const index = spare.findIndex((node) => kind(node) === kind(wanted));
    if (index < 0) return wanted;
    const [node] = spare.splice(index, 1);
    patchNode(node, wanted);
    return node;
  });
  for (const node of spare) node.remove();
  nodes.forEach((node, index) => parent.childNodes[index] === node || parent.insertBefore(node, parent.childNodes[index]));
  if (document.activeElement !== focused && focused.isConnected) focused.focus({ preventScroll: true });
}

// Resolves once no button is held down, since a row that moves away between press and release loses the click.
let released = Promise.resolve();
export const pointerAtRest = () => released;
addEventListener("pointerdown", () => {
  released = new Promise((resolve) => {
    for (const type of ["pointerup", "pointercancel"]) addEventListener(type, () => setTimeout(resolve), { once: true });
    setTimeout(resolve, 5000);
  });
});
