// The form that edits a query's variables and box.

import { createBlock, createButton, createCard, createField } from "../components.js";
import { createElement } from "../dom.js";
import { formatNumber } from "../format.js";
import { omitUndefinedValues, readValue } from "./parameter_values.js";

const BOUND_LABELS = {
  time: ["From", "To"],
  month: ["First month", "Last month"],
  season: ["First season", "Last season"],
  calendar_day: ["First day", "Last day"],
  lag: ["First lag", "Last lag"],
  level: ["First level", "Last level"],
  lat: ["South", "North"],
  lon: ["West", "East"],
  y: ["First y", "Last y"],
  x: ["First x", "Last x"],
  point: ["First point", "Last point"],
  region: ["First region", "Last region"],
  bin: ["First bin", "Last bin"],
};
const LONGITUDE_TOLERANCE = 1e-4;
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

/** Returns the end `index` of an axis, such that the range to `otherBound` does not pass it. */
function getDefaultBound(axisName, fields, index, otherBound) {
  const { limit } = fields[index];
  if (axisName === "time") {
    return limit;
  }
  const isDescending = fields[1].limit < fields[0].limit;
  const direction = (index === 0) === isDescending ? 1 : -1;
  const span = direction * (limit - otherBound);
  if (axisName === "lon") {
    const excessTurns = Math.max(Math.floor((span - LONGITUDE_TOLERANCE) / 360), 0);
    return limit - direction * 360 * excessTurns;
  }
  // The gateway accepts these bounds in either order.
  return span < 0 ? otherBound : limit;
}

/** A blank bound is the end of the axis. Returns undefined if both are blank. */
function readBounds(axisName, fields) {
  const bounds = fields.map(({ control, type, label }) => readValue(control, type, label));
  const isBlank = bounds.every((bound) => bound === undefined);
  const fillBound = (bound, index) =>
    bound ?? getDefaultBound(axisName, fields, index, bounds[1 - index]);
  return isBlank ? undefined : bounds.map(fillBound);
}

/** Shows `query`, by default with the first of `variableNames`. The read functions throw for a malformed field. */
export function createSelectionForm(datasetAxes, variableNames, query, onChange) {
  const selectedNames = query.variables ?? variableNames.slice(0, 1);
  const checkboxes = variableNames.map((value) =>
    createElement("input", { type: "checkbox", value, checked: selectedNames.includes(value) }),
  );
  const axes = AXIS_NAMES.filter((name) => datasetAxes[name]).map((name) => ({
    name,
    fields: createBoundFields(name, datasetAxes[name]),
  }));
  const writeBounds = (box) => {
    for (const { name, fields } of axes.filter((axis) => axis.name in box)) {
      const bounds = Array.isArray(box[name]) ? box[name] : [box[name], box[name]];
      fields.forEach(({ control }, index) => (control.value = bounds[index] ?? ""));
    }
  };
  const setBounds = (box) => {
    writeBounds(box);
    onChange();
  };
  writeBounds(query.box ?? {});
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
    readBox: () =>
      omitUndefinedValues(axes.map(({ name, fields }) => [name, readBounds(name, fields)])),
    readVariables: () => checkboxes.filter((box) => box.checked).map((box) => box.value),
  };
}
