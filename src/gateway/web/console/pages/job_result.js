// The stored result of a detached job: a plot, and the ways to download it.

import { createBlock, createCard, createNote, createPageLink } from "../components.js";
import { createElement } from "../dom.js";
import { createDownloadControls } from "../explore/download.js";
import { createResultView } from "../explore/result_view.js";
import { formatBytes } from "../format.js";
import { runQuery } from "../result_stream.js";
import { createRenderer } from "../tasks.js";

const MAX_SHOWN_BYTES = 64 * 2 ** 20;

export function createJobResultCard(job, pageSignal) {
  const { job_id, result, result_bytes, saved_as, expires_at } = job;
  if (!result) {
    return createCard("Result", createNote("The result has expired or was deleted."));
  }
  const view = createBlock("stack", createNote("Loading…"));
  createRenderer(view, pageSignal)(async (signal) =>
    result_bytes <= MAX_SHOWN_BYTES
      ? createResultView(await runQuery(result, signal))
      : [createNote(`Only results of up to ${formatBytes(MAX_SHOWN_BYTES)} are plotted.`)],
  );
  const summary = createNote(
    formatBytes(result_bytes),
    saved_as ? [" · saved as ", createPageLink("datasets", saved_as)] : [],
    expires_at ? ` · kept until ${expires_at.replace(/[TZ]/g, " ")}UTC` : "",
  );
  return createCard(
    ["Result", summary],
    view,
    createDownloadControls(result, result.version, pageSignal),
    createElement("pre", {}, `nearcut job fetch ${job_id} -o result.nc`),
  );
}
