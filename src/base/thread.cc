#include "base/thread.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <ctime>
#include <system_error>

#include "base/delegated_cpu_time.h"

namespace nearcut {
namespace {

constexpr int kBackgroundNiceIncrement = 10;

void lower_thread_priority() {
  // On Linux the nice value belongs to the thread, and the process id names the main thread.
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, getpid()) + kBackgroundNiceIncrement);
  // A batch thread does not preempt the thread that wakes it, which may still hold a mutex.
  const sched_param parameters{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &parameters);
}

}  // namespace

void set_thread_name(const std::string& name) {
  pthread_setname_np(pthread_self(), name.substr(0, 15).c_str());
}

namespace {

thread_local std::chrono::nanoseconds delegated_cpu_time{0};

}  // namespace

void add_delegated_cpu_time(std::chrono::nanoseconds cpu_time) { delegated_cpu_time += cpu_time; }

std::chrono::nanoseconds get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec) +
         delegated_cpu_time;
}

bool sleep_unless_stopped(const std::stop_token& stop_token, std::chrono::nanoseconds duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

std::optional<std::jthread> try_start_thread(std::function<void()> function) {
  try {
    return std::jthread(std::move(function));
  } catch (const std::system_error&) {
    return std::nullopt;
  }
}

ThreadPool::ThreadPool(std::string thread_name, std::size_t max_thread_count,
                       ThreadPriority priority)
    : thread_name_(std::move(thread_name)),
      max_thread_count_(max_thread_count),
      priority_(priority) {
  threads_.emplace_back([this] { run_functions(); });
}

bool ThreadPool::post_function(std::function<void()> function, bool may_wait) {
  std::unique_lock lock(mutex_);
  if (is_stopped_) {
    return true;
  }
  if (queue_.size() >= idle_thread_count_ && !try_add_thread() && !may_wait) {
    return false;
  }
  queue_.push_back(std::move(function));
  lock.unlock();
  queue_changed_.notify_one();
  return true;
}

bool ThreadPool::try_add_thread() {
  std::optional<std::jthread> thread = threads_.size() < max_thread_count_
                                           ? try_start_thread([this] { run_functions(); })
                                           : std::nullopt;
  if (thread) {
    threads_.push_back(*std::move(thread));
    return true;
  }
  return false;
}

void ThreadPool::run_functions() {
  set_thread_name(thread_name_);
  if (priority_ == ThreadPriority::background) {
    lower_thread_priority();
  }
  while (true) {
    std::unique_lock lock(mutex_);
    ++idle_thread_count_;
    queue_changed_.wait(lock, [this] { return is_stopped_ || !queue_.empty(); });
    --idle_thread_count_;
    if (is_stopped_) {
      return;
    }
    const std::function<void()> function = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    function();
  }
}

void ThreadPool::stop() {
  // Both are destroyed after the lock is released.
  std::vector<std::jthread> threads;
  std::deque<std::function<void()>> discarded_functions;
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  threads.swap(threads_);
  discarded_functions.swap(queue_);
  queue_changed_.notify_all();
}

}  // namespace nearcut
