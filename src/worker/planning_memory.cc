#include "worker/planning_memory.h"

#include "base/json_memory.h"
#include "stream/mapping_pool.h"
#include "worker/capacity.h"

namespace nearcut {
namespace {

/// More than the whole plan of a typical query (journal/plan-memory.md).
constexpr std::size_t kMinHeadroomBytes = kMebibyte;
/// A planner waits in order of arrival, for at most one plan of each other thread. That wait always
/// ends, but grows with the CPU load, so the timeout must not be reached on a working node.
constexpr std::chrono::hours kReservationTimeout{1};

}  // namespace

class PlanningMemory::GrowingReservation {
 public:
  /// `document_bytes` is the size of the parsed query.
  GrowingReservation(PlanningMemory& memory, std::size_t document_bytes)
      : memory_(memory), document_bytes_(document_bytes) {}
  GrowingReservation(const GrowingReservation&) = delete;
  GrowingReservation& operator=(const GrowingReservation&) = delete;
  ~GrowingReservation() {
    parts_.clear();
    memory_.resize_block_cache();
  }

  /// Covers a plan of `plan_bytes` and, as far as the pool permits, a stage that doubles it.
  Status cover_plan(std::size_t plan_bytes, std::chrono::milliseconds timeout) {
    const std::size_t required_bytes =
        std::min(document_bytes_ + plan_bytes + std::max(plan_bytes, kMinHeadroomBytes),
                 memory_.budget_.get_limit_bytes());
    if (required_bytes > reserved_bytes_) {
      NEARCUT_ASSIGN_OR_RETURN(
          parts_.emplace_back(),
          memory_.budget_.reserve_bytes(required_bytes - reserved_bytes_, timeout));
      reserved_bytes_ = required_bytes;
      memory_.resize_block_cache();
    }
    return {};
  }

 private:
  PlanningMemory& memory_;
  const std::size_t document_bytes_;
  std::vector<Reservation> parts_;
  std::size_t reserved_bytes_ = 0;
};

PlanningMemory::PlanningMemory(const NodeRecord& node)
    : node_id_(node.id),
      budget_("planning", compute_query_pools(node).planning_bytes),
      max_plan_bytes_(std::min(budget_.get_limit_bytes(), compute_query_pools(node).plan_bytes)) {}

Result<std::shared_ptr<const QueryPlan>> PlanningMemory::run_planner(
    const std::string& query_text, PlanCatalog catalog, const PinnedVersions& pinned_versions) {
  const std::size_t document_bytes = estimate_parsed_json_bytes(query_text);
  NEARCUT_RETURN_IF_ERROR(
      check_memory_demand({"planning", document_bytes, budget_.get_limit_bytes(), node_id_}));
  std::size_t plan_bytes = estimate_query_memory_bytes(query_text);
  while (true) {
    GrowingReservation reservation(*this, document_bytes);
    if (Status status = reservation.cover_plan(plan_bytes, kReservationTimeout); !status) {
      return make_error(ErrorCode::unavailable, "{}", status.error().message);
    }
    bool must_restart = false;
    catalog.check_memory = [&](const QueryPlan& plan) -> Status {
      plan_bytes = estimate_plan_memory_bytes(plan);
      NEARCUT_RETURN_IF_ERROR(check_memory_demand({"plan", plan_bytes, max_plan_bytes_, node_id_}));
      Status status = reservation.cover_plan(plan_bytes, /*timeout=*/{});
      must_restart = !status;
      return status;
    };
    auto plan = plan_query(query_text, catalog, pinned_versions);
    if (!must_restart) {
      return plan;
    }
    // Doubling bounds the number of restarts.
    plan_bytes = 2 * std::max(plan_bytes, kMinHeadroomBytes);
  }
}

void PlanningMemory::resize_block_cache() {
  const std::scoped_lock lock(resize_mutex_);
  get_mapping_pool().set_cache_limit(budget_.get_available_bytes());
}

}  // namespace nearcut
