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
import { readFormState, restoreFormState } from "./draft.js";
import { BUILTIN_FILTERS } from "./filter_catalog.js";
import { omitUndefinedValues, readValue } from "./parameter_values.js";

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

function createFilterForm(filterName, buttons) {
  const ownParameters = BUILTIN_FILTERS[filterName] ?? REGISTERED_FILTER_PARAMETERS;
  const fields = Object.entries({ ...ownParameters, ...COMMON_PARAMETERS }).map(
    ([name, parameter]) => ({ ...parameter, name, control: createControl(name, parameter) }),
  );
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
  return { element, readFilter, readDraft: () => [filterName, readFormState(element)] };
}

/** Returns the `element`, `readDraft`, and `readFilters`, which throws for a malformed field. */
export function createChainBuilder(draft, onChange) {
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
  const addForm = (filterName, state = []) => {
    const createIcon = (symbol, title, onclick) =>
      createButton(symbol, onclick, { class: "icon", title, "aria-label": title });
    const form = createFilterForm(filterName, [
      createIcon("↑", "Move up", () => moveForm(form, -1)),
      createIcon("↓", "Move down", () => moveForm(form, 1)),
      createIcon("✕", "Remove", () => removeForm(form)),
    ]);
    restoreFormState(form.element, state);
    forms.push(form);
    list.append(form.element);
  };
  const addSelectedForm = ({ target }) => {
    addForm(target.value);
    target.value = PROMPT;
    onChange();
  };
  draft.forEach(([filterName, state]) => addForm(filterName, state));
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
    readDraft: () => forms.map((form) => form.readDraft()),
    readFilters: () => forms.map((form) => form.readFilter()),
  };
}
