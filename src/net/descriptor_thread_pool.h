#pragma once

#include <condition_variable>
#include <cstddef>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "base/result.h"

namespace nearcut {

/// Calls a function, which may block, for each descriptor that becomes ready. A descriptor has no
/// thread while it waits. All idle threads wait in the kernel, so a call costs one wake-up, and
/// one more thread starts whenever none is idle. Thread-safe.
class DescriptorThreadPool {
 public:
  /// `on_ready` receives the context that was passed to watch_descriptor().
  [[nodiscard]] static Result<std::unique_ptr<DescriptorThreadPool>> create(
      std::string thread_name, std::function<void(void* context)> on_ready);
  /// Waits for the running calls.
  ~DescriptorThreadPool();

  /// Requests one call, for `poll_events` or an error. `is_new` states that this is the first
  /// request for `descriptor`. The descriptor may be closed only while no request is pending.
  [[nodiscard]] Status watch_descriptor(int descriptor, int poll_events, void* context,
                                        bool is_new);

 private:
  using ThreadIterator = std::list<std::jthread>::iterator;

  DescriptorThreadPool(std::string thread_name, std::function<void(void*)> on_ready);

  /// Requires `mutex_`.
  [[nodiscard]] bool try_add_thread();
  void run_calls(ThreadIterator thread);

  const std::string thread_name_;
  const std::function<void(void*)> on_ready_;
  const int epoll_descriptor_;
  const int stop_descriptor_;
  std::mutex mutex_;
  std::condition_variable thread_finished_;
  std::list<std::jthread> threads_;
  std::size_t idle_thread_count_ = 0;
  /// Each finishing thread joins the one that finished before it.
  std::jthread finished_thread_;
};

}  // namespace nearcut
