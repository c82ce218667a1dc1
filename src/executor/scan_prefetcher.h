#pragma once

#include <atomic>
#include <vector>

#include "base/blocking_scope.h"
#include "base/thread.h"
#include "executor/scheduler_loop.h"
#include "replica/data_service.h"

namespace nearcut {

/// Implements SchedulerHost::prefetch_scan(). Thread-safe.
class ScanPrefetcher final : private BlockingObserver {
 public:
  ScanPrefetcher(SchedulerLoop& scheduler, DataService& data);

  void prefetch_scan(const ScanKey& key, const std::vector<WorkRequest>& requests);
  /// Cancels the waits for disks, and joins the threads.
  void stop_prefetches();

 private:
  void begin_blocking(WaitCause) override {}
  void end_blocking() override {}
  [[nodiscard]] bool is_cancelled() const override { return is_stopping_; }

  SchedulerLoop& scheduler_;
  DataService& data_;
  std::atomic<bool> is_stopping_ = false;
  ThreadPool threads_;
};

}  // namespace nearcut
