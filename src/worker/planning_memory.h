#pragma once

#include <mutex>

#include "catalog/membership.h"
#include "plan/query_plan.h"
#include "stream/memory_budget.h"

namespace nearcut {

/// Reserves the memory of unfinished plans. It shares its part of the node's budget with the cache
/// of free blocks, which shrinks by each reservation. Only planning holds this memory, and never
/// while it waits for more, so it cannot deadlock. One per process. Thread-safe.
class PlanningMemory {
 public:
  explicit PlanningMemory(const NodeRecord& node);

  /// Calls plan_query() with memory reserved for its next stage. Returns
  /// ErrorCode::resource_exhausted if the plan can never fit, and unavailable after a timeout.
  [[nodiscard]] Result<std::shared_ptr<const QueryPlan>> run_planner(
      const std::string& query_text, PlanCatalog catalog, const PinnedVersions& pinned_versions);

  [[nodiscard]] std::size_t get_used_bytes() const {
    return budget_.get_limit_bytes() - budget_.get_available_bytes();
  }

 private:
  class GrowingReservation;

  void resize_block_cache();

  const NodeId node_id_;
  MemoryBudget budget_;
  const std::size_t max_plan_bytes_;
  std::mutex resize_mutex_;
};

}  // namespace nearcut
