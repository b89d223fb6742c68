// Creates elements and formats values. Strings only ever become text nodes or attribute values.

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const createElement = (tag, attributes, ...children) =>
  populateElement(document.createElement(tag), attributes, children);

export const createSvgElement = (tag, attributes, ...children) =>
  populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const getElement = (id) => document.getElementById(id);

/** Replaces the children of the element `id` unless they are equal, which keeps a selection or focus in them. */
export function setChildren(id, ...children) {
  const element = getElement(id);
  const replacement = element.cloneNode();
  replacement.append(...children);
  if (!element.isEqualNode(replacement)) element.replaceChildren(...replacement.childNodes);
}

export const createParagraph = (...children) => createElement("p", {}, ...children);
export const createNote = (...children) => createElement("p", { class: "muted" }, ...children);
export const createCode = (text) => createElement("code", {}, text);
export const createButton = (attributes, text) => createElement("button", attributes, text);
export const createBadge = (className, text) => createElement("strong", { class: `badge ${className}` }, text);

/** `list` is the key of the lookup's `limits` that the button raises. */
export const createMoreButton = (list, text) => createParagraph(createButton({ "data-list": list }, text));

/** On a narrow screen each row becomes a list, whose labels are the cells' `data-label`. */
export function createTable(headings, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell, index) => createElement(tag, { "data-label": headings[index] }, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
}

/** Lists the entries of `fields` that have a value. */
export function createFields(fields) {
  const entries = Object.entries(fields).filter(([, value]) => value);
  const createEntry = ([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, ...[value].flat())];
  return createElement("dl", {}, ...entries.flatMap(createEntry));
}

/** Quotes a memo, and escapes the characters that could hide or reorder text. */
export function createMemo(memo) {
  const text = JSON.stringify(memo).replace(
    /[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu,
    (character) => `\\u{${character.codePointAt(0).toString(16)}}`,
  );
  return createElement("bdi", { class: "memo" }, createCode(text));
}

/** A miner can write any number into a block's timestamp. */
export function formatTime(unixMs) {
  const text = new Date(unixMs).toJSON();
  return text ? `${text.slice(0, -5).replace("T", " ")} UTC` : "an invalid time";
}

export const createShortHex = (hex) => createElement("code", { title: hex }, `${hex.slice(0, 10)}…${hex.slice(-4)}`);

/** Formats a number or a decimal string exactly. */
export const formatInteger = (value) => BigInt(value).toLocaleString("en-US");

export function formatDuration(durationMs) {
  const seconds = durationMs / 1000;
  if (seconds >= 7200) return `${(seconds / 3600).toFixed(1)} h`;
  if (seconds >= 600) return `${Math.round(seconds / 60)} min`;
  return `${Number(seconds.toFixed(seconds < 1 ? 2 : seconds < 10 ? 1 : 0))} s`;
}
