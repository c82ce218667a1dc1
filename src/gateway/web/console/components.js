// The elements that several pages share.

import { createElement } from "./dom.js";

const STATES_BY_SEVERITY = {
  good: ["ready", "healthy", "complete", "completed"],
  active: ["planning", "running", "moving", "draining"],
  warning: ["queued", "waiting", "disconnected", "starting", "repairing", "degraded", "low memory"],
  bad: ["failed", "refused", "unreachable", "down", "excluded"],
};

export function getSeverity(state) {
  const entry = Object.entries(STATES_BY_SEVERITY).find(([, states]) => states.includes(state));
  return entry?.[0] ?? "neutral";
}

export function createBadge(state, text = state) {
  return createElement("span", { class: `badge ${getSeverity(state)}` }, text);
}

export function createBlock(className, ...children) {
  return createElement("div", { class: className }, ...children);
}

export function createNote(...children) {
  return createElement("p", { class: "muted" }, ...children);
}

/** The element is invisible while it is empty. */
export function createErrorMessage(text) {
  return createElement("p", { class: "message", role: "alert" }, text);
}

export function createPageTitle(title, ...actions) {
  return createBlock("row", createElement("h1", {}, title), ...actions);
}

/** `heading` is a title, or an array of a title and the controls beside it. */
export function createCard(heading, ...children) {
  const [title, ...controls] = [heading].flat();
  return createElement(
    "section",
    { class: "card", "aria-label": title },
    createBlock("row", createElement("h2", {}, title), controls),
    ...children,
  );
}

export function createButton(text, onclick, attributes = {}) {
  return createElement("button", { type: "button", onclick, ...attributes }, text);
}

export function createField(label, control) {
  return createElement("label", { class: "field" }, label, control);
}

export function createSelect(choices, attributes) {
  const options = choices.map((value) => createElement("option", { value }, value || "default"));
  return createElement("select", attributes, options);
}

export function createPageLink(section, name) {
  return createElement("a", { href: `#/${section}/${encodeURIComponent(name)}` }, name);
}

export function createFigures(valuesByLabel) {
  const createFigure = ([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value));
  return createElement("dl", { class: "figures" }, Object.entries(valuesByLabel).map(createFigure));
}

/** `columns` maps each heading to a function from an item to the content of its cell. */
export function createTable(items, columns, emptyText) {
  if (items.length === 0) {
    return createNote(emptyText);
  }
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      {},
      cells.map((cell) => createElement(tag, {}, cell)),
    );
  const getCells = (item) => Object.values(columns).map((getCell) => getCell(item));
  const head = createElement("thead", {}, createRow("th", Object.keys(columns)));
  const body = createElement(
    "tbody",
    {},
    items.map((item) => createRow("td", getCells(item))),
  );
  return createBlock("table", createElement("table", {}, head, body));
}
