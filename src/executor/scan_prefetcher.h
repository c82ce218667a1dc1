#pragma once

#include <atomic>
#include <vector>

#include "base/blocking_scope.h"
#include "base/thread.h"
#include "executor/scheduler_loop.h"
#include "replica/data_service.h"

namespace nearcut {

/// Implements SchedulerHost::prefetch_scan() and check_cached_work(). Thread-safe.
class ScanPrefetcher final : private BlockingObserver {
 public:
  ScanPrefetcher(SchedulerLoop& scheduler, DataService& data);

  void prefetch_scan(const ScanKey& key, const std::vector<WorkRequest>& requests);
  void check_cached_work(const WorkRequest& request);
  /// Cancels the waits for disks, and joins the threads.
  void stop_prefetches();

  [[nodiscard]] bool is_waiting_for_disk() const { return waiter_count_ > 0; }

 private:
  void begin_blocking(WaitCause) override { ++waiter_count_; }
  void end_blocking() override { --waiter_count_; }
  [[nodiscard]] bool is_cancelled() const override { return is_stopping_; }

  SchedulerLoop& scheduler_;
  DataService& data_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<int> waiter_count_ = 0;
  ThreadPool threads_;
  std::atomic<int> pending_check_count_ = 0;
  ThreadPool check_threads_;
};

}  // namespace nearcut
