// The page on which a query of one dataset is built and run.

import { requestJson } from "../api.js";
import {
  createBlock,
  createButton,
  createCard,
  createNote,
  createPageTitle,
  createTable,
} from "../components.js";
import { createElement } from "../dom.js";
import { createChainBuilder } from "../explore/chain_builder.js";
import { createCodePanel } from "../explore/code_panel.js";
import { createEstimate, findRefusalReason } from "../explore/estimate.js";
import { createInputForm } from "../explore/input_form.js";
import { openPageLink } from "../explore/page_link.js";
import { createPreview, fetchMapAxes } from "../explore/preview.js";
import { createRunPanel } from "../explore/run_panel.js";
import { createSelectionForm } from "../explore/selection_form.js";
import { formatBytes } from "../format.js";
import { createRenderer, waitMilliseconds } from "../tasks.js";
import { PIXEL_POSITION_NAMES, formatDatasetShape } from "./dataset_list.js";

const DEBOUNCE_MILLISECONDS = 200;

function createAttributeCard(dataset) {
  const columns = { Name: ([name]) => name, Value: ([, value]) => [value].flat().join(", ") };
  const createSection = ([title, { attributes }]) => {
    const table = createTable(Object.entries(attributes), columns, "No attributes.");
    return createElement("details", {}, createElement("summary", {}, title), table);
  };
  const owners = [["Global", dataset], ...Object.entries(dataset.variables)];
  return createCard("Attributes", owners.map(createSection));
}

/** A box selects by latitude and longitude also on a native grid and in a swath. */
function listBoxAxes(dataset, mapAxes) {
  if (!mapAxes) {
    return dataset.axes;
  }
  const [west, south, east, north] = mapAxes.bounds;
  return { lat: { first: south, last: north }, lon: { first: west, last: east }, ...dataset.axes };
}

/** Returns the quantities before the flags, and omits the positions of a swath's pixels. */
function listVariableNames({ variables, variable_names, swath }) {
  return variable_names
    .filter((name) => !swath || !PIXEL_POSITION_NAMES.includes(name))
    .sort((left, right) => variables[left].is_flag - variables[right].is_flag);
}

function createQueryEditor(dataset, axes, pageSignal) {
  const variableNames = listVariableNames(dataset);
  const boxAxes = listBoxAxes(dataset, axes);
  const link = openPageLink(dataset, Object.keys(boxAxes), pageSignal);
  const selection = createSelectionForm(boxAxes, variableNames, link.query, updateQuery);
  const defaultFilters = dataset.swath ? [{ name: "regrid", resolution: 0.25 }] : [];
  const chain = createChainBuilder(link.query.filters ?? defaultFilters, updateQuery);
  const inputForm = createInputForm(link.query.inputs, updateQuery);
  const callbacks = { onSelect: selection.setBounds, onChange: link.update };
  const preview = createPreview(
    { dataset, axes, variableNames, state: link.state, ...callbacks },
    pageSignal,
  );
  const runPanel = createRunPanel(pageSignal);
  const codePanel = createCodePanel();
  const runButton = createButton("Run", () => runPanel.startQuery(readQuery()), {
    class: "primary",
  });
  const estimate = createBlock("stack");
  const renderEstimate = createRenderer(estimate, pageSignal);

  function readQuery() {
    const [variables, box] = [selection.readVariables(), selection.readBox()];
    const [inputs, filters] = [inputForm.readInputs(), chain.readFilters()];
    return { dataset: dataset.name, variables, box, ...(inputs && { inputs }), filters };
  }

  function updateQuery() {
    runButton.disabled = true;
    runPanel.markOutdated();
    codePanel.showQuery(null);
    renderEstimate(async (signal) => {
      preview.showBox(selection.readBox());
      const query = readQuery();
      codePanel.showQuery(query);
      link.update({ query: JSON.stringify({ ...query, dataset: undefined }) });
      await waitMilliseconds(DEBOUNCE_MILLISECONDS);
      const explanation = await requestJson("explain", { method: "POST", body: query, signal });
      runButton.disabled = signal.aborted || Boolean(findRefusalReason(explanation));
      return createEstimate(explanation);
    });
  }

  updateQuery();
  const forms = [selection.element, chain.element, inputForm.element];
  const estimateCard = createCard(["Estimated cost", runButton], estimate);
  return createBlock(
    "columns",
    createBlock("stack", forms, createAttributeCard(dataset)),
    createBlock("stack", preview.element, estimateCard, runPanel.element, codePanel.element),
  );
}

export async function createDatasetPage(signal, name) {
  const dataset = await requestJson(`datasets/${encodeURIComponent(name)}`, { signal });
  const size = formatBytes(dataset.uncompressed_bytes);
  const summary = `version ${dataset.version} · ${formatDatasetShape(dataset)} · ${size}`;
  const editor = createQueryEditor(dataset, await fetchMapAxes(dataset, signal), signal);
  const copyButton = createButton("Copy link", () => navigator.clipboard.writeText(location.href));
  return [createPageTitle(dataset.name, createNote(summary), copyButton), editor];
}
