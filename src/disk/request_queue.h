#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "base/result.h"
#include "disk/disk_health.h"
#include "disk/io_scheduler.h"

namespace nearcut {

/// Runs requests on a bounded number of threads, in the order of an IoScheduler. The threads share
/// the ownership of the queue, so nothing waits for one that is stuck in the kernel. Thread-safe.
class RequestQueue : public std::enable_shared_from_this<RequestQueue> {
 public:
  /// The queue must be stopped before its last external reference is dropped.
  [[nodiscard]] static std::shared_ptr<RequestQueue> create(std::string thread_name,
                                                            std::size_t max_running_count);

  /// Returns the request to wait for (see IoScheduler::add_request()).
  std::shared_ptr<DiskRequest> submit_request(const std::shared_ptr<DiskRequest>& request);
  /// Returns false if so many requests wait that optional ones should be omitted.
  [[nodiscard]] bool accepts_prefetches();
  /// Submits a request whose result nobody needs.
  void post_function(DiskAccess access, std::function<void()> function);
  /// Returns whether the request has finished.
  [[nodiscard]] bool wait_for_request(DiskRequest& request, std::chrono::milliseconds timeout);
  /// Discards the request unless it has started.
  void withdraw_request(const std::shared_ptr<DiskRequest>& request);

  /// Returns for how long operations other than probes have run without one of them finishing.
  [[nodiscard]] std::chrono::nanoseconds get_stall_time();
  /// Returns the activity since the previous call.
  [[nodiscard]] QueueSample advance_time(std::chrono::milliseconds elapsed);

  /// Discards the waiting and all later requests, and waits briefly for the running ones. Joins all
  /// threads but those of requests that still run then. Call it once.
  void stop();

 private:
  RequestQueue(std::string thread_name, std::size_t max_running_count)
      : thread_name_(std::move(thread_name)),
        max_running_count_(max_running_count),
        scheduler_(std::make_unique<IoScheduler>(max_running_count)) {}

  /// These require `mutex_`.
  void try_add_thread();
  [[nodiscard]] bool runs_only_probes() const;
  /// Returns nothing once the queue has stopped.
  [[nodiscard]] std::optional<DiskOperation> wait_for_operation(std::unique_lock<std::mutex>& lock);
  void finish_operation(const DiskOperation& operation, std::int64_t loaded_bytes);

  void run_requests();

  const std::string thread_name_;
  const std::size_t max_running_count_;
  std::mutex mutex_;
  std::condition_variable request_added_;
  std::condition_variable thread_exited_;
  /// Null once the queue has stopped.
  std::unique_ptr<IoScheduler> scheduler_;
  /// Has a request once per running operation.
  std::vector<DiskRequest*> running_requests_;
  std::set<std::string> deduplication_keys_;
  std::list<std::jthread> threads_;
  std::list<std::jthread> exited_threads_;
  std::chrono::steady_clock::time_point progress_time_;
  std::int64_t completion_count_ = 0;
  std::int64_t loaded_bytes_ = 0;
};

}  // namespace nearcut
