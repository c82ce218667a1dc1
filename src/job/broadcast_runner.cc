#include "job/broadcast_runner.h"

#include "job/job_coordination.h"
#include "job/query_reports.h"
#include "plan/inputs/named_input.h"
#include "plan/reuse/work_reuse.h"

namespace nearcut {
namespace {

constexpr std::chrono::milliseconds kInterruptionCheckInterval{20};

}  // namespace

void add_resource_usage(const JobStatistics& part, JobStatistics& total) {
  total.read_bytes += part.read_bytes;
  total.decompressed_bytes += part.decompressed_bytes;
  total.shared_bytes += part.shared_bytes;
  total.network_bytes += part.network_bytes;
  for (const auto& [node_id, copy] : part.copies_by_node_id) {
    total.copies_by_node_id[node_id].cpu_nanoseconds += copy.cpu_nanoseconds;
  }
}

Status BroadcastRunner::compute_tables(const PreparedJob& job) {
  for (const PlannedInput* input : list_broadcast_inputs(job.get_plan())) {
    // Jobs with the same text share their plan, and with it the tables.
    if (can_reuse_work(*input->plan, Work()) && input->table->find_values()) {
      statistics_.cached_bytes += sum_with_inputs(*input->plan, &QueryPlan::selected_bytes);
      continue;
    }
    NEARCUT_RETURN_IF_ERROR(
        compute_table(job, *input).map_error(std::bind_front(add_input_name, input->name)));
  }
  return {};
}

Status BroadcastRunner::compute_table(const PreparedJob& job, const PlannedInput& input) {
  const auto input_job = services_.plans.prepare_input_job(job, input.plan);
  NEARCUT_RETURN_IF_ERROR(compute_tables(*input_job));
  JobRequest request = make_job_request(services_, options_.key, /*partition_index=*/std::nullopt,
                                        options_.is_small, input_job);
  request.is_resumed = options_.is_resumed;
  request.can_reconnect = options_.can_reconnect;
  const CoordinatorId coordinator_id = request.coordinator_id;
  const PlacementCheck placement_check(services_.context.catalog);
  const auto channel = std::make_shared<JobChannel>();
  services_.scheduler.start_job(std::move(request), channel);
  const Result<JobOutcome> outcome = receive_frames(coordinator_id, *channel, *input.table);
  const JobStatistics statistics =
      outcome ? outcome->statistics : services_.scheduler.get_job_statistics(coordinator_id);
  const bool is_complete = outcome && outcome->status;
  services_.scheduler.stop_job(coordinator_id, is_complete || !options_.can_reconnect
                                                   ? StopMode::discard_partials
                                                   : StopMode::keep_partials);
  add_resource_usage(statistics, statistics_.totals);
  statistics_.cached_bytes += get_cached_bytes(*input.plan, statistics);

  NEARCUT_RETURN_IF_ERROR(outcome);
  NEARCUT_RETURN_IF_ERROR(
      check_job_outcome(services_, *input.plan, placement_check, *outcome, failure_));
  input.table->mark_complete();
  return {};
}

Result<JobOutcome> BroadcastRunner::receive_frames(CoordinatorId coordinator_id,
                                                   JobChannel& channel, InputTable& table) {
  while (true) {
    NEARCUT_RETURN_IF_ERROR(options_.check_interruption());
    NEARCUT_ASSIGN_OR_RETURN(
        std::optional<JobEvent> event,
        channel.wait_for_event(std::chrono::steady_clock::now() + kInterruptionCheckInterval));
    if (!event) {
      continue;
    }
    if (auto* outcome = std::get_if<JobOutcome>(&*event)) {
      return std::move(*outcome);
    }
    NEARCUT_RETURN_IF_ERROR(table.write_frame(std::get<Block>(*event).get_bytes()));
    event.reset();
    services_.scheduler.release_result_frame(coordinator_id);
  }
}

}  // namespace nearcut
