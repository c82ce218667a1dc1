#include "base/thread.h"

#include <pthread.h>

#include <ctime>

namespace nearcut {

void set_thread_name(const std::string& name) {
  pthread_setname_np(pthread_self(), name.substr(0, 15).c_str());
}

std::chrono::nanoseconds get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

bool sleep_unless_stopped(const std::stop_token& stop_token, std::chrono::nanoseconds duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

void ThreadPool::post_function(std::function<void()> function) {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) {
    return;
  }
  queue_.push_back(std::move(function));
  if (queue_.size() > idle_thread_count_ && threads_.size() < max_thread_count_) {
    threads_.emplace_back([this] { run_functions(); });
  }
  queue_changed_.notify_one();
}

void ThreadPool::run_functions() {
  set_thread_name(thread_name_);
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
