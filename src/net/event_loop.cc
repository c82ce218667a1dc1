#include "net/event_loop.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <future>

namespace nearcut {

namespace asio = boost::asio;

/// A reply passes through several posted functions. Polling between them would put bulk transfers
/// ahead of each one (journal/design/small-query-latency.md).
constexpr int kMaxBatchesPerTurn = 4;

/// Posted functions have their own queue, because asio::post() wakes the loop while it holds the
/// loop's mutex. The loop then preempts a background thread, and blocks until that runs again.
struct EventLoop::State {
  asio::io_context context;
  asio::posix::stream_descriptor wakeup_event{context, eventfd(0, EFD_CLOEXEC)};
  eventfd_t wakeup_count = 0;
  std::mutex mutex;
  std::vector<std::function<void()>> functions;
  bool is_stopping = false;
  /// Only the loop thread uses these two.
  bool is_running_batch = false;
  bool is_turn_scheduled = false;
  std::thread thread;
  std::atomic<bool> is_finished = false;

  /// Leaves `function` unchanged and returns false if the loop is stopping.
  bool try_post(std::function<void()>& function, bool is_last = false) {
    std::unique_lock lock(mutex);
    if (is_stopping) {
      return false;
    }
    is_stopping = is_last;
    functions.push_back(std::move(function));
    const bool is_first = functions.size() == 1;
    lock.unlock();
    if (is_first && context.get_executor().running_in_this_thread()) {
      schedule_functions();
    } else if (is_first) {
      eventfd_write(wakeup_event.native_handle(), 1);
    }
    return true;
  }

  void run_functions() {
    for (int batch_index = 0; batch_index < kMaxBatchesPerTurn; ++batch_index) {
      std::unique_lock lock(mutex);
      std::vector<std::function<void()>> batch = std::exchange(functions, {});
      lock.unlock();
      is_running_batch = true;
      for (std::function<void()>& function : batch) {
        std::exchange(function, {})();
      }
      is_running_batch = false;
      if (const std::scoped_lock next_lock(mutex); functions.empty()) {
        return;
      }
    }
    schedule_functions();
  }

  void schedule_functions() {
    if (!is_running_batch && !std::exchange(is_turn_scheduled, true)) {
      asio::post(context, [this] {
        is_turn_scheduled = false;
        run_functions();
      });
    }
  }

  void await_wakeup() {
    wakeup_event.async_read_some(asio::buffer(&wakeup_count, sizeof(wakeup_count)),
                                 [this](auto...) {
                                   await_wakeup();
                                   run_functions();
                                 });
  }
};

EventLoop::EventLoop(std::string thread_name) : state_(std::make_unique<State>()) {
  state_->thread = std::thread([this, name = std::move(thread_name)] {
    set_thread_name(name);
    state_->await_wakeup();
    state_->context.run();
    state_->is_finished = true;
    state_->is_finished.notify_all();
  });
}

EventLoop::~EventLoop() { stop(); }

void EventLoop::post_function(std::function<void()> function) { state_->try_post(function); }

void EventLoop::run_and_wait(const std::function<void()>& function) {
  if (is_current_thread()) {
    function();
    return;
  }
  std::packaged_task<void()> task(std::cref(function));
  std::future<void> completion = task.get_future();
  std::function<void()> posted_function = make_shared_function(std::move(task));
  if (!state_->try_post(posted_function)) {
    state_->is_finished.wait(false);
    posted_function();
  }
  completion.get();
}

bool EventLoop::is_current_thread() const {
  return state_->context.get_executor().running_in_this_thread();
}

void EventLoop::stop() {
  std::function<void()> stop_context = [this] { state_->context.stop(); };
  if (state_->try_post(stop_context, /*is_last=*/true)) {
    state_->thread.join();
  }
}

struct Timer::State {
  explicit State(asio::io_context& context) : timer(context) {}

  /// Replacing `callback` cancels the wait, even if it has already expired.
  void schedule_callback(std::chrono::nanoseconds delay, bool is_periodic) {
    timer.expires_after(delay);
    timer.async_wait([this, delay, is_periodic, weak_callback = std::weak_ptr(callback)](auto) {
      if (const auto function = weak_callback.lock()) {
        if (is_periodic) {
          schedule_callback(delay, is_periodic);
        } else {
          callback.reset();
        }
        (*function)();
      }
    });
  }

  void set_callback(std::function<void()> function, std::chrono::nanoseconds delay,
                    bool is_periodic) {
    callback = std::make_shared<std::function<void()>>(std::move(function));
    schedule_callback(delay, is_periodic);
  }

  asio::steady_timer timer;
  std::shared_ptr<std::function<void()>> callback;
};

Timer::Timer(EventLoop& loop)
    : loop_(loop), state_(std::make_shared<State>(loop.state_->context)) {}

Timer::~Timer() {
  loop_.run_and_wait([this] { state_.reset(); });
}

void Timer::run_after(std::chrono::nanoseconds delay, std::function<void()> callback) {
  loop_.run_and_wait(
      [&] { state_->set_callback(std::move(callback), delay, /*is_periodic=*/false); });
}

void Timer::run_every(std::chrono::nanoseconds interval, std::function<void()> callback) {
  loop_.run_and_wait(
      [&] { state_->set_callback(std::move(callback), interval, /*is_periodic=*/true); });
}

void Timer::cancel() {
  loop_.run_and_wait([this] {
    state_->timer.cancel();
    state_->callback.reset();
  });
}

struct DescriptorWatcher::State {
  asio::posix::stream_descriptor descriptor;
  std::function<void()> on_ready;
  int watched_events = 0;
  bool is_deferred = false;
};

DescriptorWatcher::DescriptorWatcher(EventLoop& loop, int descriptor,
                                     std::function<void()> on_ready)
    : state_(
          std::make_shared<State>(State{{loop.state_->context, descriptor}, std::move(on_ready)})) {
}

DescriptorWatcher::~DescriptorWatcher() { state_->descriptor.release(); }

void DescriptorWatcher::defer_callback() {
  if (std::exchange(state_->is_deferred, true)) {
    return;
  }
  asio::post(state_->descriptor.get_executor(), [weak_state = std::weak_ptr(state_)] {
    if (const auto state = weak_state.lock()) {
      state->is_deferred = false;
      state->on_ready();
    }
  });
}

void DescriptorWatcher::watch_events(int poll_events) {
  using Descriptor = asio::posix::stream_descriptor;
  for (const int event : {POLLIN, POLLOUT}) {
    if ((poll_events & ~state_->watched_events & event) == 0) {
      continue;
    }
    state_->watched_events |= event;
    state_->descriptor.async_wait(event == POLLIN ? Descriptor::wait_read : Descriptor::wait_write,
                                  [event, weak_state = std::weak_ptr(state_)](auto) {
                                    if (const auto state = weak_state.lock()) {
                                      state->watched_events &= ~event;
                                      state->on_ready();
                                    }
                                  });
  }
}

}  // namespace nearcut
