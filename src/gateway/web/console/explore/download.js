// Saves a result as a file, which the gateway computes again from the same dataset version.

import { sendRequest } from "../api.js";
import { createBlock, createButton, createErrorMessage } from "../components.js";
import { createElement } from "../dom.js";

const EXTENSIONS = { NetCDF: "nc", CSV: "csv", GeoTIFF: "tif" };

async function saveFile(query, extension, signal) {
  const options = { method: "POST", body: query, signal };
  const response = await sendRequest(`query?format=${extension}`, options);
  const href = URL.createObjectURL(await response.blob());
  createElement("a", { href, download: `${query.dataset}.${extension}` }).click();
  URL.revokeObjectURL(href);
}

export function createDownloadControls(query, version, signal) {
  const message = createErrorMessage();
  const createDownloadButton = ([formatName, extension]) =>
    createButton(`Save as ${formatName}`, async ({ target }) => {
      target.disabled = true;
      message.textContent = "";
      await saveFile({ ...query, version }, extension, signal).catch(
        (error) => (message.textContent = error.message),
      );
      target.disabled = false;
    });
  return [createBlock("row", Object.entries(EXTENSIONS).map(createDownloadButton)), message];
}
