#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "net/event_loop.h"

namespace nearcut {

/// Runs functions one at a time and in order, on an event loop that can change between batches.
/// The state that only these functions use needs no lock. Thread-safe.
class SerialQueue {
 public:
  /// `finish_batch` runs after each batch of functions. A loop must be stopped before the queue is
  /// destroyed.
  SerialQueue(EventLoop& loop, std::function<void()> finish_batch)
      : loop_(&loop), finish_batch_(std::move(finish_batch)) {}

  /// `callable` may be move-only.
  template <typename Callable>
  void post(Callable callable) {
    post_function(make_shared_function(std::move(callable)));
  }

  /// Must not be called on a loop's thread, or after the current loop has stopped.
  void run_and_wait(const std::function<void()>& function);

  /// Applies to the batches that are not scheduled yet.
  void set_loop(EventLoop& loop);

 private:
  void post_function(std::function<void()> function);
  void schedule_batch(std::unique_lock<std::mutex> lock);
  void run_batch();

  std::mutex mutex_;
  EventLoop* loop_;
  const std::function<void()> finish_batch_;
  std::vector<std::function<void()>> functions_;
  /// True while a batch runs or is posted to a loop.
  bool is_scheduled_ = false;
};

}  // namespace nearcut
