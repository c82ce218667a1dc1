#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/result.h"
#include "disk/disk_health.h"

namespace nearcut {

/// A read or a write makes a few system calls and moves at most kDiskPieceBytes. A sync waits for
/// any amount of writeback.
enum class DiskAccess : std::uint8_t { read, write, sync };

struct DiskRequest {
  DiskAccess access = DiskAccess::read;
  /// Owns everything that it uses, because it can outlive its caller and the disk.
  std::function<Status()> function;
  /// A probe does not wait for other requests. A queue runs one at a time.
  bool is_probe = false;

  /// These are valid once RequestQueue::wait_for_request() has returned true.
  Status status;
  int error_number = 0;
  /// The sum of the ticks during which it ran.
  std::chrono::milliseconds running_time{};

  bool is_finished = false;
  std::condition_variable finished;
};

/// Runs requests in order on a bounded number of threads. The threads share the ownership of the
/// queue, so nothing waits for one that is stuck in the kernel. Thread-safe.
class RequestQueue : public std::enable_shared_from_this<RequestQueue> {
 public:
  /// The queue must be stopped before its last external reference is dropped.
  [[nodiscard]] static std::shared_ptr<RequestQueue> create(std::string thread_name,
                                                            std::size_t max_running_count);

  void submit_request(std::shared_ptr<DiskRequest> request);
  /// Submits a request whose result nobody needs.
  void post_function(DiskAccess access, std::function<void()> function);
  /// Returns whether the request has finished.
  [[nodiscard]] bool wait_for_request(DiskRequest& request, std::chrono::milliseconds timeout);
  /// Discards the request unless it has started.
  void withdraw_request(const std::shared_ptr<DiskRequest>& request);

  /// Returns the activity since the previous call.
  [[nodiscard]] QueueSample advance_time(std::chrono::milliseconds elapsed);

  /// Discards the waiting and all later requests, and waits briefly for the running ones.
  void stop();

 private:
  RequestQueue(std::string thread_name, std::size_t max_running_count)
      : thread_name_(std::move(thread_name)), max_running_count_(max_running_count) {}

  /// These three require `mutex_`.
  void try_add_thread();
  [[nodiscard]] bool has_free_slot() const;
  [[nodiscard]] bool has_startable_request() const;
  void run_requests();

  const std::string thread_name_;
  const std::size_t max_running_count_;
  std::mutex mutex_;
  std::condition_variable request_added_;
  std::condition_variable thread_exited_;
  std::deque<std::shared_ptr<DiskRequest>> waiting_requests_;
  std::vector<DiskRequest*> running_requests_;
  std::size_t thread_count_ = 0;
  std::int64_t completion_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace nearcut
