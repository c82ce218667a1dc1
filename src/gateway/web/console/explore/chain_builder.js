// The form that edits a query's filters.

import {
  createBlock,
  createButton,
  createCard,
  createField,
  createNote,
  createSelect,
} from "../components.js";
import { createElement } from "../dom.js";
import { BUILTIN_FILTERS } from "./filter_catalog.js";
import { omitUndefinedValues, readValue, writeValue } from "./parameter_values.js";

const PROMPT = "Add a filter…";

const COMMON_PARAMETERS = {
  placement: { type: "text", choices: ["storage", "compute"], isAdvanced: true },
  copies: { type: "number", isAdvanced: true },
};

const REGISTERED_FILTER_PARAMETERS = {
  name: { type: "text" },
  version: { type: "number" },
  parameters: { type: "object", hint: '{"threshold": 2}', isWide: true },
};

function createControl(name, { choices, initial, hint, isWide }) {
  if (choices) {
    return createSelect(["", ...choices], { name });
  }
  const attributes = { name, value: initial, placeholder: hint, class: isWide && "wide" };
  return createElement("input", { ...attributes, spellcheck: "false", autocomplete: "off" });
}

/** Fills the fields from a filter of a query. Throws for a parameter that has no field. */
function writeFilter(fields, filter, isBuiltin) {
  const hasField = ([key]) => fields.some(({ name }) => name === key);
  const { name, ...parameters } = filter;
  const otherEntries = Object.entries(parameters).filter((entry) => !hasField(entry));
  if (isBuiltin && otherEntries.length > 0) {
    throw new Error(`the link's filter ${name} has the unknown parameter '${otherEntries[0][0]}'`);
  }
  const values = isBuiltin
    ? parameters
    : { ...filter, parameters: otherEntries.length ? Object.fromEntries(otherEntries) : undefined };
  fields.forEach((field) => writeValue(field.control, field.type, values[field.name]));
}

/** Without `filter`, the fields have their initial values. */
function createFilterForm(filterName, buttons, filter) {
  const isBuiltin = Object.hasOwn(BUILTIN_FILTERS, filterName);
  const ownParameters = isBuiltin ? BUILTIN_FILTERS[filterName] : REGISTERED_FILTER_PARAMETERS;
  const fields = Object.entries({ ...ownParameters, ...COMMON_PARAMETERS }).map(
    ([name, parameter]) => ({ ...parameter, name, control: createControl(name, parameter) }),
  );
  if (filter) {
    writeFilter(fields, filter, isBuiltin);
  }
  const createFields = (isAdvanced) => {
    const group = fields.filter((field) => Boolean(field.isAdvanced) === isAdvanced);
    return createBlock(
      "fields",
      group.map(({ name, control }) => createField(name, control)),
    );
  };
  const element = createBlock(
    "card filter",
    createBlock("row", createElement("strong", {}, filterName), buttons),
    createFields(false),
    createElement("details", {}, createElement("summary", {}, "More options"), createFields(true)),
  );
  const readFilter = () => {
    const readEntry = ({ name, control, type }) => [
      name,
      readValue(control, type, `${filterName} ${name}`),
    ];
    const { parameters, ...values } = omitUndefinedValues(fields.map(readEntry));
    return { name: filterName, ...parameters, ...values };
  };
  return { element, readFilter };
}

/** Returns the `element`, and `readFilters`, which throws for a malformed field. */
export function createChainBuilder(filters, onChange) {
  const forms = [];
  const list = createElement("div", { class: "stack", oninput: onChange });
  const showForms = () => {
    list.replaceChildren(...forms.map((form) => form.element));
    onChange();
  };
  const moveForm = (form, offset) => {
    const index = forms.indexOf(form);
    forms.splice(Math.max(index + offset, 0), 0, ...forms.splice(index, 1));
    showForms();
  };
  const removeForm = (form) => {
    forms.splice(forms.indexOf(form), 1);
    showForms();
  };
  const addForm = (filterName, filter) => {
    const createIcon = (symbol, title, onclick) =>
      createButton(symbol, onclick, { class: "icon", title, "aria-label": title });
    const buttons = [
      createIcon("↑", "Move up", () => moveForm(form, -1)),
      createIcon("↓", "Move down", () => moveForm(form, 1)),
      createIcon("✕", "Remove", () => removeForm(form)),
    ];
    const form = createFilterForm(filterName, buttons, filter);
    forms.push(form);
    list.append(form.element);
  };
  const addSelectedForm = ({ target }) => {
    addForm(target.value);
    target.value = PROMPT;
    onChange();
  };
  filters.forEach((filter) => addForm(filter.name, filter));
  const choices = [PROMPT, ...Object.keys(BUILTIN_FILTERS), "registered filter"];
  const selector = createSelect(choices, {
    "aria-label": "Add a filter",
    onchange: addSelectedForm,
  });
  return {
    element: createCard(
      ["Filters", selector],
      createNote("They run in order, after decoding."),
      list,
    ),
    readFilters: () => forms.map((form) => form.readFilter()),
  };
}
