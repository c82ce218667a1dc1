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
import { loadDraft, readFormState, restoreFormState, saveDraft } from "../explore/draft.js";
import { createEstimate, findRefusalReason } from "../explore/estimate.js";
import { createPreview } from "../explore/preview.js";
import { createRunPanel } from "../explore/run_panel.js";
import { createSelectionForm } from "../explore/selection_form.js";
import { formatBytes } from "../format.js";
import { createRenderer, waitMilliseconds } from "../tasks.js";
import { formatDatasetShape } from "./dataset_list.js";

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

function createQueryEditor(dataset, pageSignal) {
  const isFlag = (name) => dataset.variables[name].is_flag;
  const names = Object.keys(dataset.variables).sort((left, right) => isFlag(left) - isFlag(right));
  const selection = createSelectionForm(dataset, names, updateQuery);
  const draft = loadDraft(dataset);
  restoreFormState(selection.element, draft.selection);
  const chain = createChainBuilder(draft.filters, updateQuery);
  const preview = createPreview(dataset, names, selection.setBounds, pageSignal);
  const runPanel = createRunPanel(pageSignal);
  const codePanel = createCodePanel();
  const runButton = createButton("Run", () => runPanel.startQuery(readQuery()), {
    class: "primary",
  });
  const estimate = createBlock("stack");
  const renderEstimate = createRenderer(estimate, pageSignal);

  function readQuery() {
    const [variables, box] = [selection.readVariables(), selection.readBox()];
    return { dataset: dataset.name, variables, box, filters: chain.readFilters() };
  }

  function updateQuery() {
    runButton.disabled = true;
    runPanel.markOutdated();
    codePanel.showQuery(null);
    renderEstimate(async (signal) => {
      preview.showBox(selection.readBox());
      const query = readQuery();
      codePanel.showQuery(query);
      await waitMilliseconds(DEBOUNCE_MILLISECONDS);
      const explanation = await requestJson("explain", { method: "POST", body: query, signal });
      runButton.disabled = signal.aborted || Boolean(findRefusalReason(explanation));
      return createEstimate(explanation);
    });
    saveDraft(dataset, { selection: readFormState(selection.element), filters: chain.readDraft() });
  }

  updateQuery();
  const estimateCard = createCard(["Estimated cost", runButton], estimate);
  return createBlock(
    "columns",
    createBlock("stack", selection.element, chain.element, createAttributeCard(dataset)),
    createBlock("stack", preview.element, estimateCard, runPanel.element, codePanel.element),
  );
}

export async function createDatasetPage(signal, name) {
  const dataset = await requestJson(`datasets/${encodeURIComponent(name)}`, { signal });
  const size = formatBytes(dataset.uncompressed_bytes);
  const summary = `version ${dataset.version} · ${formatDatasetShape(dataset)} · ${size}`;
  return [createPageTitle(dataset.name, createNote(summary)), createQueryEditor(dataset, signal)];
}
