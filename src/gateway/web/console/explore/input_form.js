// The form that edits a query's named inputs, as JSON.

import { createCard, createField } from "../components.js";
import { createElement } from "../dom.js";
import { readValue } from "./parameter_values.js";

const EXAMPLE = '{"normal": {"dataset": "sst_normal"}}';

/** `readInputs` returns undefined for a blank field, and throws for a malformed one. */
export function createInputForm(inputs, onChange) {
  const control = createElement("input", {
    name: "inputs",
    placeholder: EXAMPLE,
    autocomplete: "off",
    value: inputs ? JSON.stringify(inputs) : "",
    oninput: onChange,
  });
  const label = "Queries and series, which filters mention as NAME:VARIABLE";
  return {
    element: createCard("Named inputs", createField(label, control)),
    readInputs: () => readValue(control, "object", "Named inputs"),
  };
}
