#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <string>

#include "base/thread.h"

namespace nearcut {

/// Runs the functions of several users, of whom none gets more than three quarters of the threads.
/// A free thread takes the oldest function of the users with the fewest running ones. Thread-safe.
class UserThreadPool {
 public:
  using FunctionId = std::uint64_t;

  /// Requires `thread_count` >= 4.
  UserThreadPool(std::string thread_name, std::size_t thread_count,
                 ThreadPriority priority = ThreadPriority::normal)
      : max_user_thread_count_(thread_count - thread_count / 4),
        threads_(std::move(thread_name), thread_count, priority),
        free_thread_count_(thread_count) {}
  ~UserThreadPool() { join_threads(); }

  FunctionId post_function(std::string user_name, std::function<void()> function);
  /// Destroys the function unless it has started.
  void discard_function(FunctionId function_id);
  /// Waits for the running functions, and starts no others.
  void join_threads() { threads_.stop(); }

 private:
  struct QueuedFunction {
    std::string user_name;
    std::function<void()> function;
  };

  /// Requires `mutex_`.
  void start_next_function();

  const std::size_t max_user_thread_count_;
  ThreadPool threads_;
  std::mutex mutex_;
  std::size_t free_thread_count_;
  FunctionId last_function_id_ = 0;
  std::map<FunctionId, QueuedFunction> queue_;
  std::map<std::string, std::size_t> running_counts_by_user_;
};

}  // namespace nearcut
