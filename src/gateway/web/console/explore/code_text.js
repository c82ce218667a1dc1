// Writes a query as a Python program and as a shell command.

import { BUILTIN_FILTERS } from "./filter_catalog.js";

const PYTHON_CONSTANTS = new Map([
  [true, "True"],
  [false, "False"],
  [null, "None"],
]);

/** Returns one line of JSON, with the replacements in `constants`. */
function formatLiteral(value, constants = new Map()) {
  const formatItem = (item) => formatLiteral(item, constants);
  if (Array.isArray(value)) {
    return `[${value.map(formatItem).join(", ")}]`;
  }
  if (value instanceof Object) {
    const members = Object.entries(value).map((entry) => entry.map(formatItem).join(": "));
    return `{${members.join(", ")}}`;
  }
  return constants.get(value) ?? JSON.stringify(value);
}

function formatPythonValue(value) {
  return formatLiteral(value, PYTHON_CONSTANTS);
}

function formatCall(method, positionalValues, keywordEntries = []) {
  const keywords = keywordEntries.map(([name, value]) => `${name}=${formatPythonValue(value)}`);
  return `.${method}(${[...positionalValues.map(formatPythonValue), ...keywords].join(", ")})`;
}

function formatFilterCall({ name, ...parameters }) {
  if (!Object.hasOwn(BUILTIN_FILTERS, name)) {
    return `.filter(${formatPythonValue(name)}, **${formatPythonValue(parameters)})`;
  }
  const entries = Object.entries(parameters);
  const variadicEntry = entries.find(([key]) => BUILTIN_FILTERS[name][key]?.isVariadic);
  const keywordEntries = entries
    .filter((entry) => entry !== variadicEntry)
    .map(([key, value]) => [BUILTIN_FILTERS[name][key]?.pythonName ?? key, value]);
  return formatCall(name, variadicEntry?.[1] ?? [], keywordEntries);
}

export function formatPythonProgram({ dataset, variables, box, inputs, filters }) {
  const calls = [
    `client${formatCall("dataset", [dataset])}`,
    formatCall("select", variables, Object.entries(box)),
    ...(inputs ? [`.with_inputs(**${formatPythonValue(inputs)})`] : []),
    ...filters.map(formatFilterCall),
  ];
  return `import nearcut

client = nearcut.connect()
query = (
    ${calls.join("\n    ")}
)
result = query.to_xarray()`;
}

/** The quoted delimiter stops all shell expansion, and no line of JSON can equal it. */
export function formatShellCommand(query) {
  return `cat > query.json <<'EOF'
${formatQueryDocument(query)}
EOF
nearcut query query.json -o result.nc`;
}

/** Returns JSON with one line for each member and each filter. */
export function formatQueryDocument(query) {
  const formatFilter = (filter) =>
    formatLiteral(filter?.name ? { name: filter.name, ...filter } : filter);
  const formatMember = ([key, value]) =>
    key === "filters" && Array.isArray(value) && value.length > 0
      ? `"filters": [\n    ${value.map(formatFilter).join(",\n    ")}\n  ]`
      : `${formatLiteral(key)}: ${formatLiteral(value)}`;
  return `{\n  ${Object.entries(query).map(formatMember).join(",\n  ")}\n}`;
}
