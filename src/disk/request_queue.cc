#include "disk/request_queue.h"

#include <algorithm>

#include "base/file.h"
#include "base/thread.h"

namespace nearcut {
namespace {

/// These detect one stuck request on a disk that completes others.
constexpr std::chrono::seconds kRequestTimeout{30};
constexpr std::chrono::seconds kSyncTimeout{300};
constexpr std::chrono::milliseconds kStopTimeout{500};

}  // namespace

std::shared_ptr<RequestQueue> RequestQueue::create(std::string thread_name,
                                                   std::size_t max_running_count) {
  std::shared_ptr<RequestQueue> queue(new RequestQueue(std::move(thread_name), max_running_count));
  queue->thread_count_ = 1;
  std::thread(&RequestQueue::run_requests, queue).detach();
  return queue;
}

void RequestQueue::submit_request(std::shared_ptr<DiskRequest> request) {
  if (const std::lock_guard lock(mutex_); !is_stopped_) {
    const auto position = request->is_probe ? waiting_requests_.begin() : waiting_requests_.end();
    waiting_requests_.insert(position, std::move(request));
  }
  request_added_.notify_one();
}

void RequestQueue::post_function(DiskAccess access, std::function<void()> function) {
  auto request = std::make_shared<DiskRequest>();
  request->access = access;
  request->function = [function = std::move(function)] {
    function();
    return Status{};
  };
  submit_request(std::move(request));
}

bool RequestQueue::wait_for_request(DiskRequest& request, std::chrono::milliseconds timeout) {
  std::unique_lock lock(mutex_);
  return request.finished.wait_for(lock, timeout, [&] { return request.is_finished; });
}

void RequestQueue::withdraw_request(const std::shared_ptr<DiskRequest>& request) {
  const std::lock_guard lock(mutex_);
  std::erase(waiting_requests_, request);
}

QueueSample RequestQueue::advance_time(std::chrono::milliseconds elapsed) {
  const std::lock_guard lock(mutex_);
  QueueSample sample{.completion_count = std::exchange(completion_count_, 0),
                     .is_busy = !running_requests_.empty()};
  for (DiskRequest* request : running_requests_) {
    const bool is_sync = request->access == DiskAccess::sync;
    request->running_time += elapsed;
    sample.is_syncing |= is_sync;
    sample.has_old_request |= !request->is_probe && request->running_time > elapsed;
    sample.has_overdue_request |=
        request->running_time > (is_sync ? kSyncTimeout : kRequestTimeout);
  }
  return sample;
}

void RequestQueue::stop() {
  // Destroyed after the lock is released, because a destructor may submit a request.
  std::deque<std::shared_ptr<DiskRequest>> discarded_requests;
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  discarded_requests.swap(waiting_requests_);
  request_added_.notify_all();
  thread_exited_.wait_for(lock, kStopTimeout, [this] { return thread_count_ == 0; });
}

void RequestQueue::try_add_thread() {
  if (auto thread = try_start_thread([queue = shared_from_this()] { queue->run_requests(); })) {
    thread->detach();
    ++thread_count_;
  }
}

bool RequestQueue::has_free_slot() const {
  return std::cmp_less(std::ranges::count(running_requests_, false, &DiskRequest::is_probe),
                       max_running_count_);
}

bool RequestQueue::has_startable_request() const {
  return !waiting_requests_.empty() && (waiting_requests_.front()->is_probe || has_free_slot());
}

void RequestQueue::run_requests() {
  set_thread_name(thread_name_);
  std::unique_lock lock(mutex_);
  while (true) {
    request_added_.wait(lock, [this] { return is_stopped_ || has_startable_request(); });
    if (is_stopped_) {
      break;
    }
    const std::shared_ptr<DiskRequest> request = std::move(waiting_requests_.front());
    waiting_requests_.pop_front();
    running_requests_.push_back(request.get());
    // A thread that a caller started would inherit that caller's background priority.
    if (thread_count_ == running_requests_.size() && thread_count_ <= max_running_count_) {
      try_add_thread();
    }
    if (has_startable_request()) {
      request_added_.notify_one();
    }
    lock.unlock();
    request->status = std::exchange(request->function, nullptr)();
    request->error_number = get_last_error_number();
    lock.lock();
    std::erase(running_requests_, request.get());
    // A probe is no progress while stuck reads occupy every slot. Long syncs may do that.
    if (request->access != DiskAccess::read || has_free_slot()) {
      ++completion_count_;
    }
    request->is_finished = true;
    request->finished.notify_one();
  }
  --thread_count_;
  thread_exited_.notify_one();
}

}  // namespace nearcut
