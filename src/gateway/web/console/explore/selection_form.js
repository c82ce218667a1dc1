// The form that edits a query's variables and box.

import { createBlock, createButton, createCard, createField } from "../components.js";
import { createElement } from "../dom.js";
import { formatNumber } from "../format.js";
import { omitUndefinedValues, readValue } from "./parameter_values.js";

const BOUND_LABELS = {
  time: ["From", "To"],
  level: ["First level", "Last level"],
  lat: ["South", "North"],
  lon: ["West", "East"],
};
export const AXIS_NAMES = Object.keys(BOUND_LABELS);

function createBoundFields(axisName, { first, last }) {
  return [first, last].map((limit, index) => {
    const label = BOUND_LABELS[axisName][index];
    const isTime = axisName === "time";
    const placeholder = isTime ? limit.split("T")[0] : formatNumber(limit);
    const control = createElement("input", { name: label, placeholder, autocomplete: "off" });
    // An open bound, because beside a plain date a step's label may not select that step.
    return { label, limit: isTime ? "" : limit, control, type: isTime ? "text" : "number" };
  });
}

/** A blank bound is the end of the axis. Returns undefined if both are blank. */
function readBounds(fields) {
  const bounds = fields.map(({ control, type, label }) => readValue(control, type, label));
  const isBlank = bounds.every((bound) => bound === undefined);
  return isBlank ? undefined : bounds.map((bound, index) => bound ?? fields[index].limit);
}

/** Selects the first of `variableNames`. The read functions throw for a malformed field. */
export function createSelectionForm(dataset, variableNames, onChange) {
  const checkboxes = variableNames.map((value, index) =>
    createElement("input", { type: "checkbox", value, checked: index === 0 }),
  );
  const axes = AXIS_NAMES.filter((name) => dataset.axes[name]).map((name) => ({
    name,
    fields: createBoundFields(name, dataset.axes[name]),
  }));
  const setBounds = (box) => {
    for (const { name, fields } of axes.filter((axis) => axis.name in box)) {
      fields.forEach(({ control }, index) => (control.value = box[name][index] ?? ""));
    }
    onChange();
  };
  const allFields = axes.flatMap((axis) => axis.fields);
  const element = createCard(
    ["Selection", createButton("Whole area", () => setBounds({ lat: [], lon: [] }))],
    createBlock(
      "row",
      checkboxes.map((box) => createElement("label", {}, box, " ", box.value)),
    ),
    createBlock(
      "fields",
      allFields.map(({ label, control }) => createField(label, control)),
    ),
  );
  element.addEventListener("input", onChange);
  return {
    element,
    setBounds,
    readBox: () => omitUndefinedValues(axes.map(({ name, fields }) => [name, readBounds(fields)])),
    readVariables: () => checkboxes.filter((box) => box.checked).map((box) => box.value),
  };
}
