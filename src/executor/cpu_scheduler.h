#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/blocking_scope.h"
#include "base/fair_queue.h"

namespace nearcut {

/// The query to which CPU time is charged.
struct WorkOwner {
  std::string user_name;
  std::string job_id;
  bool is_small = false;
};

class CpuPermit;

/// Lets `permit_count` threads compute at a time. Small queries come first, up to half of the CPU
/// time while large ones wait. Then the user, and that user's query, with the least CPU time come
/// first, and then the oldest work. Thread-safe.
class CpuScheduler {
 public:
  using Clock = std::function<std::chrono::steady_clock::time_point()>;

  explicit CpuScheduler(std::size_t permit_count, Clock clock = std::chrono::steady_clock::now)
      : permit_count_(permit_count), clock_(std::move(clock)) {}

  /// Asks each holder that a waiter now precedes to yield. The interval between calls is the time
  /// slice. A holder that does not react for many slices loses its permit to a waiter.
  void end_time_slice();

  /// Returns the share of the permits that are held.
  [[nodiscard]] double get_held_fraction() const;
  [[nodiscard]] bool is_saturated() const { return get_held_fraction() == 1; }
  [[nodiscard]] std::size_t get_disk_waiter_count() const { return disk_waiter_count_; }
  [[nodiscard]] std::size_t get_other_waiter_count() const { return other_waiter_count_; }

 private:
  friend class CpuPermit;
  friend class CpuSchedulerTest;

  /// The CPU nanoseconds of a size class, of a user within it, or of a query of that user.
  struct Account {
    Account& attach_child(const std::string& name);
    void detach_child(const std::string& name);

    FairFlow flow;
    FairClock child_clock;
    std::size_t reference_count = 0;
    std::map<std::string, Account> children;
  };

  [[nodiscard]] Account& get_class_account(const CpuPermit& permit);
  [[nodiscard]] bool has_precedence(const CpuPermit* left, const CpuPermit* right) const;
  [[nodiscard]] CpuPermit* find_first_waiter() const;
  void charge_holder(CpuPermit& permit);
  void add_waiter(CpuPermit& permit);
  void remove_holder(CpuPermit& permit);
  void grant_permit(CpuPermit& permit);
  void grant_free_permits();
  void preempt_for(CpuPermit& permit);

  const std::size_t permit_count_;
  const Clock clock_;
  mutable std::mutex mutex_;
  Account small_queries_;
  Account large_queries_;
  /// The CPU time that small queries took from waiting large ones and have not yet returned.
  std::chrono::nanoseconds small_query_excess_time_{};
  std::uint64_t next_sequence_number_ = 1;
  std::vector<CpuPermit*> holders_;
  std::vector<CpuPermit*> waiters_;
  std::atomic<std::size_t> disk_waiter_count_ = 0;
  std::atomic<std::size_t> other_waiter_count_ = 0;
};

/// One thread's claim on a CpuScheduler. Starts and must end in the released state.
class CpuPermit final : public BlockingObserver {
 public:
  /// Urgent work, such as a merge that frees memory, precedes the other work of its query.
  CpuPermit(CpuScheduler& scheduler, WorkOwner owner, bool is_urgent = false);
  CpuPermit(const CpuPermit&) = delete;
  CpuPermit& operator=(const CpuPermit&) = delete;
  ~CpuPermit() override;

  void acquire();
  void release();

  /// Hands the permit over and waits for it again, if the scheduler has asked for that.
  void yield_if_requested() {
    if (should_yield_.load(std::memory_order_relaxed)) {
      yield_permit();
    }
  }

  /// Ends the current wait and all later ones, so that cancelled work exits at once. May be called
  /// from any thread.
  void interrupt_waits();

  void begin_blocking(WaitCause cause) override;
  void end_blocking() override;
  [[nodiscard]] bool is_cancelled() const override;

 private:
  friend class CpuScheduler;
  void yield_permit();
  void end_wait();

  CpuScheduler& scheduler_;
  const WorkOwner owner_;
  CpuScheduler::Account* user_;
  CpuScheduler::Account* query_;
  /// 0 for urgent work.
  std::uint64_t sequence_number_;
  std::chrono::steady_clock::time_point charged_until_;
  int ignored_slice_count_ = 0;
  bool is_held_ = false;
  /// The scheduler's count that includes this permit while it blocks.
  std::atomic<std::size_t>* waiter_count_ = nullptr;
  bool is_interrupted_ = false;
  std::atomic<bool> should_yield_ = false;
  std::condition_variable granted_;
};

}  // namespace nearcut
