#include "executor/planning_memory.h"

#include "base/json_memory.h"
#include "executor/capacity.h"

namespace nearcut {
namespace {

/// More than the whole plan of a typical query (journal/design/plan-memory.md).
constexpr std::size_t kMinHeadroomBytes = kMebibyte;

}  // namespace

/// One call of plan_query(), which ends early if its lease cannot grow.
class PlanningMemory::Attempt {
 public:
  /// `document_bytes` is the size of the parsed query.
  Attempt(PlanningMemory& memory, const PlanningOptions& options, std::size_t document_bytes)
      : memory_(memory),
        options_(options),
        lease_(memory.pool_, options.user_name),
        document_bytes_(document_bytes) {}

  /// Starts with a lease of at least `min_bytes`.
  Result<std::shared_ptr<const QueryPlan>> run_planner(const std::string& query_text,
                                                       const PlanCatalog& catalog,
                                                       const PinnedVersions& pinned_versions,
                                                       std::size_t min_bytes) {
    plan_bytes_ = estimate_query_memory_bytes(query_text);
    lease_bytes_ = std::max(min_bytes, get_required_bytes(plan_bytes_));
    NEARCUT_RETURN_IF_ERROR(lease_.wait_for_bytes(lease_bytes_, options_.check_interruption));
    PlanCatalog monitored_catalog = catalog;
    monitored_catalog.check_memory = std::bind_front(&Attempt::cover_plan, this);
    monitored_catalog.resolve_dataset =
        [&](const std::string& name,
            std::optional<std::int64_t> version) -> Result<std::shared_ptr<const Dataset>> {
      NEARCUT_ASSIGN_OR_RETURN(auto dataset, catalog.resolve_dataset(name, version));
      // Selecting the box, and each stage, may copy the dataset's axes twice.
      axis_copy_bytes_ = std::max(axis_copy_bytes_, 2 * estimate_metadata_memory_bytes(*dataset));
      NEARCUT_RETURN_IF_ERROR(grow_lease(axis_copy_bytes_));
      return dataset;
    };
    std::shared_ptr<const QueryPlan> plan;
    const PlanningMonitor monitor{options_.check_interruption,
                                  std::bind_front(&Attempt::cover_table, this)};
    NEARCUT_RETURN_IF_ERROR(run_monitored(monitor, [&]() -> Status {
      NEARCUT_ASSIGN_OR_RETURN(plan, plan_query(query_text, monitored_catalog, pinned_versions));
      return {};
    }));
    return plan;
  }

  /// Returns the size to which the lease could not grow, or 0.
  [[nodiscard]] std::size_t get_refused_bytes() const { return refused_bytes_; }

 private:
  [[nodiscard]] std::size_t get_required_bytes(std::size_t headroom_bytes) const {
    return options_.dataset_bytes + document_bytes_ + plan_bytes_ +
           std::max(headroom_bytes, kMinHeadroomBytes);
  }

  /// Covers `plan` and, as far as the pool permits, a stage that doubles it.
  Status cover_plan(const QueryPlan& plan, bool has_all_stages) {
    plan_bytes_ = estimate_plan_memory_bytes(plan);
    NEARCUT_RETURN_IF_ERROR(check_plan_size(plan_bytes_));
    if (has_all_stages) {
      // The tiling may take long, and needs little memory.
      document_bytes_ = 0;
      return resize_lease(get_required_bytes(/*headroom_bytes=*/0));
    }
    return grow_lease(std::max(plan_bytes_, axis_copy_bytes_));
  }

  /// A stage has up to two large tables, one for each horizontal axis.
  Status cover_table(std::size_t table_bytes) {
    NEARCUT_RETURN_IF_ERROR(check_plan_size(plan_bytes_ + table_bytes));
    return grow_lease(2 * table_bytes);
  }

  Status check_plan_size(std::size_t byte_count) const {
    return check_memory_demand({"plan", byte_count, memory_.max_plan_bytes_, memory_.node_id_});
  }

  Status grow_lease(std::size_t headroom_bytes) {
    return resize_lease(std::max(lease_bytes_, get_required_bytes(headroom_bytes)));
  }

  Status resize_lease(std::size_t byte_count) {
    if (!lease_.try_resize(byte_count)) {
      refused_bytes_ = byte_count;
      return make_error(ErrorCode::unavailable, "pool 'planning' lacks requested_bytes={}",
                        byte_count);
    }
    lease_bytes_ = byte_count;
    return {};
  }

  const PlanningMemory& memory_;
  const PlanningOptions& options_;
  PlanningPool::Lease lease_;
  std::size_t lease_bytes_ = 0;
  std::size_t refused_bytes_ = 0;
  std::size_t document_bytes_;
  std::size_t plan_bytes_ = 0;
  std::size_t axis_copy_bytes_ = 0;
};

PlanningMemory::PlanningMemory(const NodeRecord& node)
    : node_id_(node.id),
      pool_(compute_query_pools(node).planning_bytes),
      max_plan_bytes_(std::min(pool_.get_limit_bytes(), compute_query_pools(node).plan_bytes)) {}

Result<std::shared_ptr<const QueryPlan>> PlanningMemory::run_planner(
    const std::string& query_text, const PlanCatalog& catalog,
    const PinnedVersions& pinned_versions, const PlanningOptions& options) {
  const std::size_t document_bytes = estimate_parsed_json_bytes(query_text);
  NEARCUT_RETURN_IF_ERROR(
      check_memory_demand({"planning", document_bytes, pool_.get_limit_bytes(), node_id_}));
  std::size_t min_bytes = 0;
  while (true) {
    Attempt attempt(*this, options, document_bytes);
    auto plan = attempt.run_planner(query_text, catalog, pinned_versions, min_bytes);
    if (attempt.get_refused_bytes() == 0) {
      return plan;
    }
    // Doubling bounds the number of restarts.
    min_bytes = std::max(attempt.get_refused_bytes() + kMinHeadroomBytes, 2 * min_bytes);
  }
}

}  // namespace nearcut
