// Runs a query, and shows its progress and then its result.

import { requestJson } from "../api.js";
import {
  createBlock,
  createButton,
  createCard,
  createNote,
  createPageLink,
} from "../components.js";
import { createElement } from "../dom.js";
import { formatBytes, formatDuration } from "../format.js";
import { runQuery } from "../result_stream.js";
import { createRenderer } from "../tasks.js";
import { createDownloadControls } from "./download.js";
import { createResultView } from "./result_view.js";

function generateJobId() {
  return crypto.getRandomValues(new BigUint64Array(1))[0].toString(16).padStart(16, "0");
}

/** Opens a new tab, which inherits the token, because leaving the page ends its query. */
function createJobLink(jobId) {
  return Object.assign(createPageLink("jobs", jobId), { target: "_blank", rel: "opener" });
}

function createSummary({ job_id, selected_bytes, result_bytes, elapsed_seconds }) {
  const sizes = `${formatBytes(selected_bytes)} and returned ${formatBytes(result_bytes)}`;
  const duration = formatDuration(elapsed_seconds);
  return createNote("Job ", createJobLink(job_id), ` selected ${sizes} in ${duration}.`);
}

/** Returns the `element`, and the functions `startQuery` and `markOutdated`. */
export function createRunPanel(pageSignal) {
  const content = createBlock("stack");
  const outdatedNote = createNote("The query has changed since this run");
  const element = createCard(["Result", outdatedNote], content);
  const renderContent = createRenderer(content, pageSignal);
  const cancelJob = async (jobId) => {
    await requestJson(`jobs/${jobId}`, { method: "DELETE" });
    return [createNote("Job ", createJobLink(jobId), " was cancelled.")];
  };
  const runJob = async (query, signal) => {
    const jobId = generateJobId();
    const bar = createElement("progress");
    const state = createElement("span", {}, "has started");
    const note = createNote("Job ", createJobLink(jobId), " ", state);
    const cancelButton = createButton("Cancel", () => renderContent(() => cancelJob(jobId)));
    content.replaceChildren(bar, createBlock("row", note, cancelButton));
    const result = await runQuery({ query, job_id: jobId }, signal, (progress) => {
      const position = progress.queue_position;
      bar.value = progress.completed_fraction;
      state.textContent = position > 0 ? `is queued at position ${position}` : "is running";
    });
    return [
      ...createResultView(result),
      createSummary(result.statistics),
      ...createDownloadControls(query, result.dataset.version, signal),
    ];
  };
  const startQuery = async (query) => {
    element.hidden = false;
    outdatedNote.hidden = true;
    await renderContent((signal) => runJob(query, signal));
    element.scrollIntoView({ block: "nearest" });
  };
  element.hidden = true;
  return { element, startQuery, markOutdated: () => (outdatedNote.hidden = false) };
}
