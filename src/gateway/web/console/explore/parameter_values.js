// Converts the text of form fields to the values of a query.

function parseNumber(text) {
  const value = Number(text.replace("−", "-"));
  if (!Number.isFinite(value)) {
    throw new Error(`'${text}' is not a number such as -0.5`);
  }
  return value;
}

function parseNames(text) {
  return text
    .split(",")
    .map((item) => item.trim())
    .filter(Boolean);
}

function parseObject(text) {
  if (!text.startsWith("{")) {
    throw new Error("expected a JSON object");
  }
  return JSON.parse(text);
}

const PARSERS = {
  text: String,
  number: parseNumber,
  names: parseNames,
  numbers: (text) => parseNames(text).map(parseNumber),
  json: JSON.parse,
  object: parseObject,
};

/** Returns undefined for a blank `control`. An error starts with `label`. */
export function readValue(control, type, label) {
  const text = control.value.trim();
  try {
    return text === "" ? undefined : PARSERS[type](text);
  } catch (error) {
    throw new Error(`${label}: ${error.message}`);
  }
}

/** The inverse of readValue(). */
export function writeValue(control, type, value) {
  const isJson = value !== undefined && (type === "json" || type === "object");
  const text = isJson ? JSON.stringify(value) : [value ?? []].flat().join(", ");
  if (control.options && ![...control.options].some((option) => option.value === text)) {
    control.add(new Option(text));
  }
  control.value = text;
}

export function omitUndefinedValues(entries) {
  return Object.fromEntries(entries.filter(([, value]) => value !== undefined));
}
