#include "disk/request_queue.h"

#include <algorithm>
#include <set>

#include "base/file.h"
#include "base/thread.h"

namespace nearcut {
namespace {

/// These detect one stuck request on a disk that completes others.
constexpr std::chrono::seconds kRequestTimeout{30};
constexpr std::chrono::seconds kSyncTimeout{300};
constexpr std::chrono::milliseconds kStopTimeout{500};

using Clock = std::chrono::steady_clock;

/// Returns the bytes that a load has read from the device.
std::int64_t run_operation(const DiskOperation& operation) {
  DiskRequest& request = *operation.request;
  if (!request.load.file) {
    request.status = std::exchange(request.function, nullptr)();
    request.error_number = get_last_error_number();
    return request.function_bytes;
  }
  IndexRange range = operation.load_range;
  if (request.load.can_query_cache) {
    range = remove_cached_prefix(*request.load.file, range);
  }
  const bool is_huge_page = range.size() > request.load.max_operation_bytes;
  if (!range.empty() && !(is_huge_page && load_huge_page(*request.load.file, range))) {
    load_range(*request.load.file, range);
  }
  return range.size();
}

}  // namespace

std::shared_ptr<RequestQueue> RequestQueue::create(std::string thread_name,
                                                   std::size_t max_running_count) {
  std::shared_ptr<RequestQueue> queue(new RequestQueue(std::move(thread_name), max_running_count));
  const std::lock_guard lock(queue->mutex_);
  queue->threads_.emplace_back([queue] { queue->run_requests(); });
  return queue;
}

std::shared_ptr<DiskRequest> RequestQueue::submit_request(
    const std::shared_ptr<DiskRequest>& request) {
  std::unique_lock lock(mutex_);
  const std::string& key = request->deduplication_key;
  if (!scheduler_ || (!key.empty() && !deduplication_keys_.insert(key).second)) {
    return request;
  }
  std::shared_ptr<DiskRequest> queued_request = scheduler_->add_request(request);
  if (scheduler_->get_next_start_time()) {
    lock.unlock();
    request_added_.notify_one();
  }
  return queued_request;
}

bool RequestQueue::accepts_prefetches() {
  const std::lock_guard lock(mutex_);
  return scheduler_ && scheduler_->get_waiting_count() < IoScheduler::kMaxPrefetchCount;
}

void RequestQueue::post_function(DiskAccess access, std::function<void()> function) {
  auto request = std::make_shared<DiskRequest>();
  request->access = access;
  request->function = [function = std::move(function)] {
    function();
    return Status{};
  };
  submit_request(request);
}

bool RequestQueue::wait_for_request(DiskRequest& request, std::chrono::milliseconds timeout) {
  std::unique_lock lock(mutex_);
  return request.finished.wait_for(lock, timeout, [&] { return request.is_finished; });
}

void RequestQueue::withdraw_request(const std::shared_ptr<DiskRequest>& request) {
  const std::lock_guard lock(mutex_);
  if (scheduler_) {
    scheduler_->remove_request(request);
  }
}

std::chrono::nanoseconds RequestQueue::get_stall_time() {
  const std::lock_guard lock(mutex_);
  return runs_only_probes() ? Clock::duration{} : Clock::now() - progress_time_;
}

QueueSample RequestQueue::advance_time(std::chrono::milliseconds elapsed) {
  const std::lock_guard lock(mutex_);
  QueueSample sample{.completion_count = std::exchange(completion_count_, 0),
                     .is_busy = !running_requests_.empty(),
                     .loaded_bytes = std::exchange(loaded_bytes_, 0)};
  for (DiskRequest* request : std::set(running_requests_.begin(), running_requests_.end())) {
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
  std::unique_ptr<IoScheduler> discarded_scheduler;
  // Joined, because their thread-local destructors must not run while the process exits.
  std::list<std::jthread> exited_threads;
  std::unique_lock lock(mutex_);
  discarded_scheduler.swap(scheduler_);
  request_added_.notify_all();
  thread_exited_.wait_for(lock, kStopTimeout, [this] { return threads_.empty(); });
  thread_exited_.wait(lock, [this] { return threads_.size() == running_requests_.size(); });
  for (std::jthread& stuck_thread : threads_) {
    stuck_thread.detach();
  }
  exited_threads.swap(exited_threads_);
}

void RequestQueue::try_add_thread() {
  if (auto thread = try_start_thread([queue = shared_from_this()] { queue->run_requests(); })) {
    threads_.push_back(*std::move(thread));
  }
}

bool RequestQueue::runs_only_probes() const {
  return std::ranges::all_of(running_requests_, &DiskRequest::is_probe);
}

std::optional<DiskOperation> RequestQueue::wait_for_operation(std::unique_lock<std::mutex>& lock) {
  while (scheduler_) {
    if (std::optional<DiskOperation> operation = scheduler_->start_operation(Clock::now())) {
      return operation;
    }
    if (const auto start_time = scheduler_->get_next_start_time()) {
      request_added_.wait_until(lock, *start_time);
    } else {
      request_added_.wait(lock);
    }
  }
  return std::nullopt;
}

void RequestQueue::finish_operation(const DiskOperation& operation, std::int64_t loaded_bytes) {
  DiskRequest& request = *operation.request;
  running_requests_.erase(std::ranges::find(running_requests_, &request));
  loaded_bytes_ += loaded_bytes;
  progress_time_ = request.is_probe ? progress_time_ : Clock::now();
  deduplication_keys_.erase(request.deduplication_key);
  // A probe is no progress while stuck reads occupy every slot. Long syncs may do that.
  if (!request.is_probe || request.access != DiskAccess::read ||
      (scheduler_ && !scheduler_->is_saturated())) {
    ++completion_count_;
  }
  if (!scheduler_ || scheduler_->finish_operation(operation, loaded_bytes, Clock::now())) {
    request.is_finished = true;
    request.finished.notify_all();
  } else {
    request.running_time = {};
  }
}

void RequestQueue::run_requests() {
  set_thread_name(thread_name_);
  std::unique_lock lock(mutex_);
  while (std::optional<DiskOperation> operation = wait_for_operation(lock)) {
    progress_time_ = runs_only_probes() ? Clock::now() : progress_time_;
    running_requests_.push_back(operation->request.get());
    // A thread that a caller started would inherit that caller's background priority.
    if (threads_.size() == running_requests_.size() && threads_.size() <= max_running_count_) {
      try_add_thread();
    }
    if (scheduler_->get_next_start_time()) {
      request_added_.notify_one();
    }
    lock.unlock();
    const std::int64_t loaded_bytes = run_operation(*operation);
    lock.lock();
    finish_operation(*operation, loaded_bytes);
    // Closing the file of a load may submit a request.
    lock.unlock();
    operation.reset();
    lock.lock();
  }
  // A detached thread has no id in `threads_`.
  const auto thread =
      std::ranges::find(threads_, std::this_thread::get_id(), &std::jthread::get_id);
  if (thread != threads_.end()) {
    exited_threads_.splice(exited_threads_.end(), threads_, thread);
    thread_exited_.notify_one();
  }
}

}  // namespace nearcut
