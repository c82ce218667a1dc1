// One job: its progress, where each filter runs, and the bytes on each stream.

import { requestJson } from "../api.js";
import {
  createBlock,
  createButton,
  createCard,
  createErrorMessage,
  createFigures,
  createNote,
  createPageTitle,
  createTable,
} from "../components.js";
import { createElement } from "../dom.js";
import { formatQueryDocument } from "../explore/code_text.js";
import { formatBytes, formatCount, formatDuration } from "../format.js";
import { createPipelineDiagram } from "../plot/pipeline.js";
import { startPolling } from "../tasks.js";
import { createJobBadge } from "./job_list.js";
import { createJobResultCard } from "./job_result.js";

const POLL_INTERVAL_MILLISECONDS = 1000;
const FINAL_STATES = ["completed", "failed", "refused", "cancelled"];
const STAGE_COLUMNS = {
  Filter: (stage) => stage.name,
  "Tasks on storage": (stage) => formatCount(stage.storage_work_count),
  "Tasks on compute": (stage) => formatCount(stage.compute_work_count),
  Input: (stage) => formatBytes(stage.input_bytes),
  "Estimated input": (stage) => formatBytes(stage.estimated_input_bytes),
  Busy: (stage) => formatDuration(stage.busy_seconds),
  "Blocked on input": (stage) => formatDuration(stage.input_blocked_seconds),
  "Blocked on output": (stage) => formatDuration(stage.output_blocked_seconds),
};

function describeStage({ name, placement, input_bytes, storage_work_count, compute_work_count }) {
  const taskCount = storage_work_count + compute_work_count;
  const detail =
    placement === "both"
      ? `${Math.round((100 * storage_work_count) / taskCount)}% storage`
      : `${formatCount(taskCount)} ${taskCount === 1 ? "task" : "tasks"}`;
  return { name, detail, placement: placement ?? "both", inputBytes: input_bytes };
}

function createStatisticsCards(statistics) {
  const figures = createFigures({
    Selected: formatBytes(statistics.selected_bytes),
    "Read from storage": formatBytes(statistics.read_bytes),
    "Between nodes": formatBytes(statistics.network_bytes),
    Returned: formatBytes(statistics.result_bytes),
    Segments: formatCount(statistics.segment_count),
    Elapsed: formatDuration(statistics.elapsed_seconds),
    Queued: formatDuration(statistics.queued_seconds),
    "Retried / hedged tasks": `${statistics.retried_task_count} / ${statistics.hedged_task_count}`,
  });
  const { stages, result_bytes } = statistics;
  const diagram = createPipelineDiagram(stages.map(describeStage), result_bytes);
  return [
    createCard("Totals", figures),
    createCard("Placement and streams", diagram, createTable(stages, STAGE_COLUMNS)),
  ];
}

export function createJobPage(signal, jobId) {
  const path = `jobs/${encodeURIComponent(jobId)}`;
  const [summary, cards, failure] = [
    createBlock("row"),
    createBlock("stack"),
    createErrorMessage(),
  ];
  const cancelJob = () =>
    requestJson(path, { method: "DELETE" }).catch((error) => (failure.textContent = error.message));
  const cancelButton = createButton("Cancel job", cancelJob, { hidden: true });
  const refreshJob = async () => {
    const job = await requestJson(path, { signal });
    const gateway = job.gateway && `gateway ${job.gateway}`;
    const origin = [job.dataset, `user ${job.user}`, gateway].filter(Boolean);
    const query = job.query ? formatQueryDocument(job.query) : "Queries above 4 KiB are not kept.";
    summary.replaceChildren(createNote(origin.join(" · ")), createJobBadge(job));
    failure.textContent = job.error ?? (job.waiting_reason && `Waiting: ${job.waiting_reason}`);
    cards.replaceChildren(
      ...(job.is_detached && job.state === "completed" ? [createJobResultCard(job, signal)] : []),
      ...(job.statistics ? createStatisticsCards(job.statistics) : []),
      createCard("Query", createElement("pre", {}, query)),
    );
    const isFinal = FINAL_STATES.includes(job.state);
    cancelButton.hidden = isFinal;
    return isFinal;
  };
  const message = startPolling(refreshJob, POLL_INTERVAL_MILLISECONDS, signal);
  return [createPageTitle(`Job ${jobId}`, summary, cancelButton), message, failure, cards];
}
