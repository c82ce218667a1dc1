#pragma once

#include "catalog/records/membership.h"
#include "executor/planning_pool.h"
#include "plan/query_plan.h"

namespace nearcut {

struct PlanningOptions {
  std::string user_name;
  /// Ends the wait for memory, and the planning.
  InterruptionCheck check_interruption;
  /// What PlanCatalog::resolve_dataset allocates outside other pools.
  std::size_t dataset_bytes = 0;
};

/// Reserves the memory of unfinished plans. Only planning holds this memory, and never while it
/// waits for more, so it cannot deadlock. One per process. Thread-safe.
class PlanningMemory {
 public:
  explicit PlanningMemory(const NodeRecord& node);

  /// Calls plan_query() with memory reserved for its next stage. Returns
  /// ErrorCode::resource_exhausted if the plan can never fit.
  [[nodiscard]] Result<std::shared_ptr<const QueryPlan>> run_planner(
      const std::string& query_text, const PlanCatalog& catalog,
      const PinnedVersions& pinned_versions, const PlanningOptions& options = {});

  [[nodiscard]] std::size_t get_used_bytes() const { return pool_.get_used_bytes(); }

 private:
  class Attempt;

  const NodeId node_id_;
  PlanningPool pool_;
  const std::size_t max_plan_bytes_;
};

}  // namespace nearcut
