#include "job/request_planner.h"

#include <thread>

#include "executor/capacity.h"

namespace nearcut {

tl::unexpected<Error> make_plan_pool_error(const NodeId& node_id) {
  return make_error(ErrorCode::unavailable,
                    "other queries fill the plan pool of gateway '{}'; retry later", node_id);
}

Result<RequestPlanner> RequestPlanner::create(PlanService& plans, JobClient& client,
                                              std::string query_text) {
  const std::string text = std::move(query_text);
  NEARCUT_ASSIGN_OR_RETURN(Spool spool, client.spool_bytes(as_byte_span(text)));
  return RequestPlanner(plans, client, std::move(spool));
}

PlanService::PlanResult RequestPlanner::create_plan(
    const PinnedVersions& pinned_versions, const std::function<Status()>& check_interruption) {
  constexpr std::chrono::milliseconds kPollInterval{50};
  while (true) {
    if (auto job = try_create_plan(pinned_versions, check_interruption); !job || *job) {
      return job;
    }
    NEARCUT_RETURN_IF_ERROR(client_->release_memory());
    do {
      std::this_thread::sleep_for(kPollInterval);
      NEARCUT_RETURN_IF_ERROR(check_interruption());
    } while (!plans_->has_room_for_plan(dropped_plan_bytes_, /*is_small=*/false));
  }
}

PlanService::PlanResult RequestPlanner::try_create_plan(
    const PinnedVersions& pinned_versions, const std::function<Status()>& check_interruption) {
  std::size_t required_bytes = query_text_.size();
  while (true) {
    NEARCUT_RETURN_IF_ERROR(client_->reserve_memory(required_bytes, check_interruption));
    NEARCUT_ASSIGN_OR_RETURN(auto job, run_planner(pinned_versions, check_interruption));
    required_bytes = job->is_temporary ? estimate_plan_memory_bytes(job->get_plan()) : 0;
    const Status status = try_reserve_memory(required_bytes);
    if (status) {
      return job;
    }
    if (status.error().code == ErrorCode::resource_exhausted) {
      dropped_plan_bytes_ = required_bytes;
      return nullptr;
    }
  }
}

PlanService::PlanResult RequestPlanner::try_create_pooled_plan(
    const PinnedVersions& pinned_versions, const std::function<Status()>& check_interruption) {
  NEARCUT_RETURN_IF_ERROR(client_->reserve_memory(query_text_.size(), check_interruption));
  NEARCUT_ASSIGN_OR_RETURN(auto job, run_planner(pinned_versions, check_interruption));
  if (job->is_temporary) {
    job.reset();
  }
  NEARCUT_RETURN_IF_ERROR(client_->release_memory());
  return job;
}

Status RequestPlanner::try_reserve_memory(std::size_t byte_count) {
  return client_->reserve_memory(byte_count, [byte_count]() -> Status {
    return make_error(ErrorCode::unavailable, "requested_bytes={} are not free", byte_count);
  });
}

PlanService::PlanResult RequestPlanner::run_planner(
    const PinnedVersions& pinned_versions, const std::function<Status()>& check_interruption) {
  NEARCUT_ASSIGN_OR_RETURN(std::string text, query_text_.read_text());
  return plans_->create_plan(client_->get_user(), std::move(text), pinned_versions,
                             check_interruption);
}

}  // namespace nearcut
