#pragma once

#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>
#include <utility>
#include <vector>

namespace nearcut {

/// Names the calling thread for debuggers and profilers. The kernel keeps 15 characters.
void set_thread_name(const std::string& name);

[[nodiscard]] std::chrono::nanoseconds get_thread_cpu_time();

/// Sleeps for `duration`. Returns false, at once, when a stop is requested.
bool sleep_unless_stopped(const std::stop_token& stop_token, std::chrono::nanoseconds duration);

/// Converts a callable, which may be move-only, to a std::function.
template <typename Callable>
[[nodiscard]] std::function<void()> make_shared_function(Callable callable) {
  return [shared = std::make_shared<Callable>(std::move(callable))] { (*shared)(); };
}

/// Returns nothing if the kernel refuses a thread.
[[nodiscard]] std::optional<std::jthread> try_start_thread(std::function<void()> function);

enum class ThreadPriority : std::uint8_t {
  normal,
  /// Lets the normal threads of all processes on the host run first.
  background,
};

/// Runs blocking functions in order of submission. It starts one thread at once and the others on
/// demand; if the kernel refuses one, functions wait for an existing thread. The queue is
/// unbounded. Thread-safe.
class ThreadPool {
 public:
  ThreadPool(std::string thread_name, std::size_t max_thread_count,
             ThreadPriority priority = ThreadPriority::normal);
  ~ThreadPool() { stop(); }

  /// `callable` may be move-only. It is discarded after stop().
  template <typename Callable>
  void post(Callable callable) {
    post_function(make_shared_function(std::move(callable)), /*may_wait=*/true);
  }

  /// Like post(), but discards `callable` and returns false if it would wait for a thread.
  template <typename Callable>
  [[nodiscard]] bool try_post(Callable callable) {
    return post_function(make_shared_function(std::move(callable)), /*may_wait=*/false);
  }

  /// Discards the queued functions and waits for the running ones.
  void stop();

 private:
  bool post_function(std::function<void()> function, bool may_wait);
  /// Requires `mutex_`.
  [[nodiscard]] bool try_add_thread();
  void run_functions();

  const std::string thread_name_;
  const std::size_t max_thread_count_;
  const ThreadPriority priority_;
  std::mutex mutex_;
  std::condition_variable queue_changed_;
  std::deque<std::function<void()>> queue_;
  std::vector<std::jthread> threads_;
  std::size_t idle_thread_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace nearcut
