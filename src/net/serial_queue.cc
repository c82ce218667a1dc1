#include "net/serial_queue.h"

#include <future>
#include <utility>

namespace nearcut {

void SerialQueue::run_and_wait(const std::function<void()>& function) {
  std::packaged_task<void()> task(std::cref(function));
  std::future<void> completion = task.get_future();
  post(std::move(task));
  completion.get();
}

void SerialQueue::set_loop(EventLoop& loop) {
  const std::scoped_lock lock(mutex_);
  loop_ = &loop;
}

void SerialQueue::post_function(std::function<void()> function) {
  std::unique_lock lock(mutex_);
  functions_.push_back(std::move(function));
  if (!std::exchange(is_scheduled_, true)) {
    schedule_batch(std::move(lock));
  }
}

void SerialQueue::schedule_batch(std::unique_lock<std::mutex> lock) {
  EventLoop& loop = *loop_;
  // The woken thread would otherwise preempt this one and then wait for the mutex.
  lock.unlock();
  loop.post([this] { run_batch(); });
}

void SerialQueue::run_batch() {
  std::unique_lock lock(mutex_);
  std::vector<std::function<void()>> batch = std::exchange(functions_, {});
  lock.unlock();
  for (std::function<void()>& function : batch) {
    std::exchange(function, {})();
  }
  finish_batch_();
  lock.lock();
  is_scheduled_ = !functions_.empty();
  if (is_scheduled_) {
    schedule_batch(std::move(lock));
  }
}

}  // namespace nearcut
