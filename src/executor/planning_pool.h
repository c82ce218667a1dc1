#pragma once

#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <mutex>
#include <string>
#include <vector>

#include "stream/planning_monitor.h"

namespace nearcut {

/// Divides the memory of unfinished plans between users. It shares its part of the node's budget
/// with the cache of free blocks, which shrinks by each lease. One per process. Thread-safe.
///
/// Users take turns, and those with a lease get more only if a quarter of the pool stays free. A
/// lease that does not fit delays later ones only while the granted leases are likely to end soon.
class PlanningPool {
 public:
  /// The memory of one planner. Sizes are limited to that of the pool.
  class Lease {
   public:
    Lease(PlanningPool& pool, std::string user_name)
        : pool_(pool), user_name_(std::move(user_name)) {}
    Lease(const Lease&) = delete;
    Lease& operator=(const Lease&) = delete;
    ~Lease();

    /// Must be the first call, so that no planner waits while it holds memory.
    [[nodiscard]] Status wait_for_bytes(std::size_t byte_count,
                                        const InterruptionCheck& check_interruption);
    [[nodiscard]] bool try_resize(std::size_t byte_count);

   private:
    friend class PlanningPool;

    PlanningPool& pool_;
    const std::string user_name_;
    std::size_t byte_count_ = 0;
    bool is_granted_ = false;
    std::chrono::steady_clock::time_point grant_time_;
    std::condition_variable granted_;
  };

  explicit PlanningPool(std::size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  [[nodiscard]] std::size_t get_limit_bytes() const { return limit_bytes_; }
  [[nodiscard]] std::size_t get_used_bytes() const;

 private:
  // These require `mutex_`.
  [[nodiscard]] bool has_other_lease_of_user(const Lease& lease) const;
  [[nodiscard]] bool can_add_bytes(const Lease& lease, std::size_t byte_count) const;
  void grant_leases();
  [[nodiscard]] Lease* select_next_lease() const;

  const std::size_t limit_bytes_;
  mutable std::mutex mutex_;
  std::size_t used_bytes_ = 0;
  /// In the order of their grants.
  std::vector<Lease*> granted_leases_;
  std::vector<Lease*> waiting_leases_;
};

}  // namespace nearcut
