#include "job/job_coordination.h"

#include "base/hash.h"
#include "executor/capacity.h"
#include "job/stored_sizes.h"
#include "plan/inputs/planned_input.h"
#include "plan/reuse/work_reuse.h"

namespace nearcut {
namespace {

std::size_t find_min_combine_pool_bytes(const Membership& membership) {
  std::size_t byte_count = SIZE_MAX;
  const auto members = membership.get_members();
  for (const Member& member : *members) {
    byte_count = std::min(byte_count, compute_query_pools(member).combine_bytes);
  }
  return byte_count;
}

std::string make_reuse_id(const QueryPlan& plan) {
  const auto can_reuse = [](const QueryPlan* part) { return can_reuse_work(*part, {}); };
  return std::ranges::all_of(list_all_plans(plan), can_reuse)
             ? compute_sha256(as_byte_span(plan.computation_id + plan.query_text))
             : std::string();
}

}  // namespace

JobRequest make_job_request(JobServices& services, const JobKey& key,
                            std::optional<std::int64_t> partition_index, bool is_small,
                            std::shared_ptr<const PreparedJob> job) {
  // Clients choose job ids, so the suffix keeps the partials of users, computations and partitions
  // apart.
  const std::string scope = fmt::format("{} {} {}", job->get_plan().computation_id,
                                        partition_index.value_or(-1), key.user_name);
  const Membership& membership = services.context.membership;
  return {
      .coordinator_id = std::stoull(generate_random_hex(sizeof(CoordinatorId)), nullptr, 16) | 1U,
      .identity = {fmt::format("{}.{:.32}", key.job_id, compute_sha256(as_byte_span(scope))),
                   key.user_name, is_small, job->specification, /*group_id=*/key.job_id,
                   is_small ? std::string() : make_reuse_id(job->get_plan())},
      .description = job,
      .stored_ratios = fetch_stored_ratios(services.context.rpc, *job),
      .storage_node_ids = list_node_ids(membership, NodeRole::storage),
      .compute_node_ids = list_node_ids(membership, NodeRole::compute),
      .min_combine_pool_bytes = find_min_combine_pool_bytes(membership)};
}

Status check_job_outcome(JobServices& services, const QueryPlan& plan,
                         const PlacementCheck& placement_check, const JobOutcome& outcome,
                         QueryFailure& failure) {
  if (outcome.status || outcome.unreadable_segment_ids.empty()) {
    return outcome.status;
  }
  NEARCUT_RETURN_IF_ERROR(services.plans.check_files_retained(plan));
  const std::vector<Source> sources = list_task_sources(plan);
  failure = describe_unreadable_segments(sources, outcome.unreadable_segment_ids,
                                         outcome.status.error().message);
  failure.is_segment_list_complete &= outcome.unchecked_task_count == 0;
  // An `unavailable` error keeps the list, which tells the client that its try was no progress.
  NEARCUT_RETURN_IF_ERROR(
      placement_check.confirm_failure(sources, outcome.unreadable_segment_ids, failure.error));
  return tl::make_unexpected(failure.error);
}

}  // namespace nearcut
