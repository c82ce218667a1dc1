#include "client/ingest/chunk_workers.h"

#include "base/thread.h"

namespace nearcut {
namespace {

/// Each task may keep a file open.
constexpr std::size_t kMaxQueuedTaskCount = 32;

template <typename T>
T take_first_element(std::deque<T>& queue) {
  T element = std::move(queue.front());
  queue.pop_front();
  return element;
}

}  // namespace

ChunkWorkers::ChunkWorkers(const SourceSeries& series, const IngestResourcePlan& plan,
                           CellConsumer consume_cells)
    : series_(series), thread_count_(plan.thread_count), consume_cells_(std::move(consume_cells)) {
  while (idle_readers_.size() < plan.reader_count) {
    idle_readers_.emplace_back(series);
  }
}

Status ChunkWorkers::process_chunks(const ChunkSelection& selection) {
  std::vector<std::jthread> threads;
  while (threads.size() < thread_count_) {
    threads.emplace_back([this] { run_worker(); });
  }
  const Status traversal_status = traverse_source_chunks(
      series_, selection, std::bind_front(&ChunkWorkers::enqueue_task, this));
  std::unique_lock lock(mutex_);
  work_finished_.wait(lock, [&] {
    return !traversal_status || !status_ ||
           (tasks_.empty() && jobs_.empty() && running_count_ == 0);
  });
  is_stopped_ = true;
  work_added_.notify_all();
  return traversal_status ? status_ : traversal_status;
}

void ChunkWorkers::post_job(std::function<Status()> job) {
  const std::lock_guard lock(mutex_);
  jobs_.push_back(std::move(job));
  work_added_.notify_one();
}

Status ChunkWorkers::enqueue_task(ChunkTask task) {
  std::unique_lock lock(mutex_);
  work_finished_.wait(lock, [&] { return !status_ || tasks_.size() < kMaxQueuedTaskCount; });
  tasks_.push_back(std::move(task));
  if (!idle_readers_.empty()) {
    work_added_.notify_one();
  }
  return status_;
}

void ChunkWorkers::run_worker() {
  set_thread_name("ingest");
  const auto has_work = [&] {
    return !jobs_.empty() || (!tasks_.empty() && !idle_readers_.empty());
  };
  std::unique_lock lock(mutex_);
  while (true) {
    work_added_.wait(lock, [&] { return is_stopped_ || has_work(); });
    if (is_stopped_ || !status_) {
      return;
    }
    ++running_count_;
    const Status status = jobs_.empty() ? run_next_task(lock) : run_next_job(lock);
    --running_count_;
    if (status_) {
      status_ = status;
    }
    if (!status_ || tasks_.size() <= kMaxQueuedTaskCount / 2) {
      work_finished_.notify_one();
    }
  }
}

Status ChunkWorkers::run_next_job(std::unique_lock<std::mutex>& lock) {
  std::function<Status()> job = take_first_element(jobs_);
  // This thread may just have released a reader that another one can use.
  work_added_.notify_one();
  lock.unlock();
  Status status = std::exchange(job, {})();
  lock.lock();
  return status;
}

Status ChunkWorkers::run_next_task(std::unique_lock<std::mutex>& lock) {
  ChunkTask task = take_first_element(tasks_);
  ChunkTaskReader reader = std::move(idle_readers_.back());
  idle_readers_.pop_back();
  lock.unlock();
  // Destroying the task may close its file, which must not happen under the lock.
  Status status = reader.read_cells(std::exchange(task, {}), consume_cells_);
  lock.lock();
  idle_readers_.push_back(std::move(reader));
  return status;
}

}  // namespace nearcut
