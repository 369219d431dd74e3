// Building elements and writing figures. Text only ever enters the page as text nodes.

export const byId = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  if (className) made.className = className;
  made.append(...children);
  return made;
}

// Gives `parent` these children, but keeps every node and every letter that is there already. So a refresh leaves a
// selection of text, the focus and an open <details> as they were.
export function update(parent, ...children) {
  const wanted = [...element("div", "", ...children).childNodes];
  wanted.forEach((node, i) => (parent.childNodes[i] ? change(parent.childNodes[i], node) : parent.append(node)));
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function change(old, node) {
  if (old.nodeName !== node.nodeName || node.nodeName === "IMG") return old.replaceWith(node);
  if (node.nodeType === Node.TEXT_NODE) return changeText(old, node.data);
  for (const name of new Set([...old.getAttributeNames(), ...node.getAttributeNames()])) {
    if (name === "open" || old.getAttribute(name) === node.getAttribute(name)) continue;
    if (node.hasAttribute(name)) old.setAttribute(name, node.getAttribute(name));
    else old.removeAttribute(name);
  }
  update(old, ...node.childNodes);
}

function changeText(old, text) {
  if (old.data === text) return;
  const most = Math.min(old.length, text.length);
  let [head, tail] = [0, 0];
  while (head < most && old.data[head] === text[head]) head++;
  while (head + tail < most && old.data.at(-1 - tail) === text.at(-1 - tail)) tail++;
  old.replaceData(head, old.length - head - tail, text.slice(head, text.length - tail));
}

export function fact(name, value, className) {
  return element("div", "", element("dt", "", name), element("dd", className, value));
}

export function bars(values, places = values.length) {
  const svg = (tag) => document.createElementNS("http://www.w3.org/2000/svg", tag);
  const [picture, path] = [svg("svg"), svg("path")];
  const top = Math.max(...values) || 1;
  picture.setAttribute("class", "bars");
  picture.setAttribute("viewBox", `0 0 ${places} 1`);
  picture.setAttribute("preserveAspectRatio", "none");
  path.setAttribute("d", values.map((value, i) => `M${i} 1v${-value / top}h.8V1z`).join(""));
  picture.append(path);
  return picture;
}

export function figure(value, digits = 4) {
  if (typeof value !== "number") return value ?? "–";
  const rounded = Number(value.toPrecision(digits));
  const plain = rounded === 0 || (Math.abs(rounded) >= 1e-4 && Math.abs(rounded) < 1e6);
  return plain ? String(rounded) : rounded.toExponential();
}

// How many digits tell apart the values from `low` to `high`.
export function digitsFor(low, high) {
  const power = (value) => Math.floor(Math.log10(value));
  const more = power(Math.max(Math.abs(low), Math.abs(high))) - power(high - low);
  return Number.isFinite(more) ? Math.min(Math.max(more + 3, 4), 17) : 8;
}

export function bytes(count) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(count, 1)) / 3));
  return `${figure(count / 1000 ** power, 3)} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

export function seconds(time) {
  if (typeof time !== "number") return "–";
  if (time === 0) return "0";
  if (time < 1) return `${Math.round(time * 1000)} ms`;
  return time < 120 ? `${figure(time, time < 100 ? 2 : 3)} s` : `${figure(time / 60, 3)} min`;
}

// What the viewer has chosen, kept for this tab through a reload.
export const recall = (name) => JSON.parse(sessionStorage.getItem(`chosen ${name}`));
export const remember = (name, value) => sessionStorage.setItem(`chosen ${name}`, JSON.stringify(value));

export const ratio = (raw, stored) => (stored > 0 ? `${(raw / stored).toFixed(1)}×` : "–");
export const clock = (unixMs) => new Date(unixMs).toLocaleTimeString("en-GB");
