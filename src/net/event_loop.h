#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <utility>

#include "base/thread.h"

namespace nearcut {

/// One thread that runs posted functions, timers and socket callbacks, none of which may block.
class EventLoop {
 public:
  /// Starts the thread.
  explicit EventLoop(std::string thread_name);
  ~EventLoop();

  /// Runs `callable`, which may be move-only, after those posted before it. Thread-safe.
  template <typename Callable>
  void post(Callable callable) {
    post_function(make_shared_function(std::move(callable)));
  }

  /// Runs `function` on the loop and waits for it. On the loop's own thread, and after stop(), it
  /// calls `function` directly. Thread-safe.
  void run_and_wait(const std::function<void()>& function);

  [[nodiscard]] bool is_current_thread() const;

  /// Runs the functions posted so far and joins the thread. Later ones are destroyed without
  /// running.
  void stop();

 private:
  friend class Timer;
  friend class DescriptorWatcher;
  struct State;

  void post_function(std::function<void()> function);

  std::unique_ptr<State> state_;
};

/// Calls a function on a loop, later. Other threads may use a timer too; their calls wait for the
/// loop. No callback starts after cancel() or destruction. The loop must outlive the timer.
class Timer {
 public:
  explicit Timer(EventLoop& loop);
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer();

  /// Both replace the pending callback.
  void run_after(std::chrono::nanoseconds delay, std::function<void()> callback);
  void run_every(std::chrono::nanoseconds interval, std::function<void()> callback);

  void cancel();

 private:
  struct State;

  EventLoop& loop_;
  std::shared_ptr<State> state_;
};

/// Reports the readiness of a file descriptor, which must outlive it. Loop thread only.
class DescriptorWatcher {
 public:
  DescriptorWatcher(EventLoop& loop, int descriptor, std::function<void()> on_ready);
  ~DescriptorWatcher();

  /// Requests one call of `on_ready` for each of POLLIN and POLLOUT in `poll_events`.
  void watch_events(int poll_events);

  /// Calls `on_ready` once, after the loop has served the other ready descriptors.
  void defer_callback();

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace nearcut
