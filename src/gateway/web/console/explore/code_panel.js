// Shows the current query as code.

import { createButton, createCard, createSelect } from "../components.js";
import { createElement } from "../dom.js";
import { formatPythonProgram, formatShellCommand } from "./code_text.js";

const FORMATTERS = { Python: formatPythonProgram, "Command line": formatShellCommand };

/** Returns the `element` and the function `showQuery`, which takes null for an invalid query. */
export function createCodePanel() {
  const code = createElement("pre");
  let currentQuery;
  const showQuery = (query) => {
    currentQuery = query;
    code.textContent = query ? FORMATTERS[selector.value](query) : "# The query is not valid.";
  };
  const selector = createSelect(Object.keys(FORMATTERS), {
    "aria-label": "Language",
    onchange: () => showQuery(currentQuery),
  });
  const copyButton = createButton("Copy", () => navigator.clipboard.writeText(code.textContent));
  return { element: createCard(["Code", selector, copyButton], code), showQuery };
}
