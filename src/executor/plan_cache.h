#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "executor/recent_plans.h"
#include "memory/memory_budget.h"
#include "schedule/job_description.h"

namespace nearcut {

/// The reservation of a plan's own memory, and those of the tables that it shares.
using PlanReservation = std::vector<std::shared_ptr<const Reservation>>;

/// A plan whose memory is reserved.
struct PreparedJob : PlannedJob {
  using PlannedJob::PlannedJob;

  /// The value of JobIdentity::specification.
  std::string specification;
  PlanReservation reservation;
  /// True if the plan pool was full. `reservation` is then empty, and a gateway must not start the
  /// job.
  bool is_temporary = false;
  /// On a worker, the datasets of the plan that the plan pool covers, and the size of the others.
  std::map<std::string, std::shared_ptr<const Dataset>> pinned_datasets;
  std::size_t unpinned_dataset_bytes = 0;
};

/// Distinguishes the stored forms of one version. Empty if `dataset` has no extents.
[[nodiscard]] std::string get_last_generation(const Dataset& dataset);

/// Identifies the computation and the files that it reads, which a compaction changes.
[[nodiscard]] std::string format_plan_identity(const QueryPlan& plan);

/// The plans that jobs on this node use, and the dataset versions fetched for recent ones. Must
/// outlive both. Thread-safe.
class PlanCache {
 public:
  explicit PlanCache(std::size_t limit_bytes)
      : budget_("plan", limit_bytes), recent_plans_(limit_bytes / 2) {}

  /// Evicts unused plans and datasets if necessary. Never waits, since the caller may hold other
  /// datasets.
  [[nodiscard]] Result<Reservation> reserve_bytes(std::size_t byte_count);

  /// Never waits. Leaves room for datasets, for the last unpinned plan, and for small queries.
  [[nodiscard]] std::optional<Reservation> try_reserve_plan(std::size_t byte_count, bool is_small);

  /// Like try_reserve_plan() for the whole of `plan`, less the tables that are already reserved.
  /// The result must not outlive `plan`.
  [[nodiscard]] std::optional<PlanReservation> try_pin_plan(const QueryPlan& plan);

  /// Keeps `job` alive until the next call.
  void keep_last_unpinned_plan(std::shared_ptr<const PlannedJob> job);

  /// A plan can be found for as long as it has another owner.
  void add_plan(const std::string& plan_key, const std::shared_ptr<const PreparedJob>& job);
  [[nodiscard]] std::shared_ptr<const PreparedJob> find_plan(const std::string& plan_key);

  /// Adds `plan` to the recent plans, if it is that of a small query and needs little memory.
  void retain_plan(RecentPlan plan);
  [[nodiscard]] RecentPlans& get_recent_plans() { return recent_plans_; }

  [[nodiscard]] std::shared_ptr<const Dataset> add_dataset(Dataset dataset,
                                                           Reservation reservation);
  [[nodiscard]] std::shared_ptr<const Dataset> find_dataset(const std::string& uuid,
                                                            std::int64_t version,
                                                            const std::string& last_generation);

  [[nodiscard]] std::size_t get_used_bytes() const {
    return budget_.get_limit_bytes() - budget_.get_available_bytes();
  }

 private:
  /// Evicts recent plans, and then the unused datasets, unless `required_bytes` are available.
  void evict_unused(std::size_t required_bytes);

  MemoryBudget budget_;
  /// Is locked before `mutex_`.
  std::mutex table_mutex_;
  std::map<const std::byte*, std::weak_ptr<const Reservation>> reservations_by_table_;
  std::mutex mutex_;
  /// Two threads may derive the same plan at once.
  std::multimap<std::string, std::weak_ptr<const PreparedJob>> plans_;
  /// The expired entries of `plans_` are erased when it reaches this size.
  std::size_t max_plan_count_ = 0;
  std::shared_ptr<const PlannedJob> last_unpinned_job_;
  /// The newest is first.
  std::deque<std::shared_ptr<const Dataset>> datasets_;
  RecentPlans recent_plans_;
};

}  // namespace nearcut
