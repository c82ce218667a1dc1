#pragma once

#include <functional>
#include <memory>
#include <string>

#include "executor/plan_service.h"
#include "job/job_client.h"

namespace nearcut {

/// Plans the query of one job, any number of times. In between, its text is in a spool and
/// needs no reservation.
class RequestPlanner {
 public:
  /// `plans` and `client` must outlive the planner.
  [[nodiscard]] static Result<RequestPlanner> create(PlanService& plans, JobClient& client,
                                                     std::string query_text);

  /// Returns a job that the plan pool or, if it is temporary, the client's reservation covers.
  /// A plan that exceeds the request pool waits for the plan pool. While it
  /// waits, it calls `check_interruption`, whose error it returns.
  [[nodiscard]] PlanService::PlanResult create_plan(
      const PinnedVersions& pinned_versions, const std::function<Status()>& check_interruption);

  /// Like create_plan(), but returns a null job instead of waiting for the plan pool.
  [[nodiscard]] PlanService::PlanResult try_create_plan(
      const PinnedVersions& pinned_versions, const std::function<Status()>& check_interruption);

  /// Like create_plan(), but the job is null instead of temporary.
  [[nodiscard]] PlanService::PlanResult try_create_pooled_plan(
      const PinnedVersions& pinned_versions, const std::function<Status()>& check_interruption);

  [[nodiscard]] Result<std::string> read_query_text() const { return query_text_.read_text(); }

  /// Sets the client's reservation without waiting. After an error it may hold nothing.
  [[nodiscard]] Status try_reserve_memory(std::size_t byte_count);

 private:
  RequestPlanner(PlanService& plans, JobClient& client, Spool query_text)
      : plans_(&plans), client_(&client), query_text_(std::move(query_text)) {}

  [[nodiscard]] PlanService::PlanResult run_planner(
      const PinnedVersions& pinned_versions, const std::function<Status()>& check_interruption);

  PlanService* plans_;
  JobClient* client_;
  Spool query_text_;
  /// The size of the plan for which try_create_plan() last returned a null job.
  std::size_t dropped_plan_bytes_ = 0;
};

/// Returns the error for a null job of RequestPlanner::try_create_plan().
[[nodiscard]] tl::unexpected<Error> make_plan_pool_error(const NodeId& node_id);

}  // namespace nearcut
