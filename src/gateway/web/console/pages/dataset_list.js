// The list of the datasets that the user may read.

import { requestJson } from "../api.js";
import { createBlock, createPageLink, createPageTitle, createTable } from "../components.js";
import { AXIS_NAMES } from "../explore/selection_form.js";
import { formatBytes, formatShape } from "../format.js";

export function formatDatasetShape({ shape }) {
  const names = AXIS_NAMES.filter((name) => name in shape);
  return formatShape(names.map((name) => ({ name, size: shape[name] })));
}

const COLUMNS = {
  Name: (dataset) => createPageLink("datasets", dataset.name),
  Variables: (dataset) => dataset.variable_names.join(", "),
  Shape: formatDatasetShape,
  "Uncompressed size": (dataset) => formatBytes(dataset.uncompressed_bytes),
  Version: (dataset) => dataset.version,
  "Committed (UTC)": (dataset) => dataset.commit_time.replace("T", " "),
};

export async function createDatasetListPage(signal) {
  const datasets = await requestJson("datasets", { signal });
  const table = createTable(datasets, COLUMNS, "No datasets. Add one with `nearcut ingest`.");
  return [createPageTitle("Datasets"), createBlock("card", table)];
}
