// The list of active and recent jobs.

import { requestJson } from "../api.js";
import {
  createBadge,
  createBlock,
  createErrorMessage,
  createPageLink,
  createPageTitle,
  createTable,
} from "../components.js";
import { formatBytes, formatDuration } from "../format.js";
import { startPolling } from "../tasks.js";

const POLL_INTERVAL_MILLISECONDS = 2000;

export function createJobBadge({ state, queue_position, completed_fraction }) {
  const details = {
    queued: queue_position > 0 ? ` #${queue_position}` : "",
    running: ` ${Math.floor(100 * completed_fraction)}%`,
  };
  return createBadge(state, state + (details[state] ?? ""));
}

function describeResult({ is_detached, saved_as, result, result_bytes, state }) {
  if (!is_detached || (state !== "completed" && !saved_as)) {
    return is_detached ? "detached" : "";
  }
  if (state === "completed" && !result) {
    return "expired or deleted";
  }
  if (saved_as) {
    return result ? createPageLink("datasets", saved_as) : saved_as;
  }
  return formatBytes(result_bytes);
}

const COLUMNS = {
  Job: (job) => createPageLink("jobs", job.job_id),
  State: createJobBadge,
  User: (job) => job.user,
  Dataset: (job) => job.dataset,
  Selected: (job) => formatBytes(job.selected_bytes),
  Result: describeResult,
  Elapsed: (job) => formatDuration(job.elapsed_seconds),
  Gateway: (job) => job.gateway,
  "Submitted (UTC)": (job) => job.submitted_at.replace(/[TZ]/g, " "),
};

export function createJobListPage(signal) {
  const card = createBlock("card");
  const warning = createErrorMessage();
  const refreshJobs = async () => {
    const list = await requestJson("jobs?finished=50", { signal });
    const names = list.unreachable_gateways.join(", ");
    warning.textContent = [
      names && `The jobs of these unreachable gateways are missing: ${names}.`,
      list.has_history ? "" : "Finished detached jobs are missing: the catalog is unavailable.",
    ]
      .filter(Boolean)
      .join(" ");
    card.replaceChildren(createTable(list.jobs, COLUMNS, "No active or recent jobs."));
  };
  const message = startPolling(refreshJobs, POLL_INTERVAL_MILLISECONDS, signal);
  return [createPageTitle("Jobs"), message, warning, card];
}
