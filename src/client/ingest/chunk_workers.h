#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <vector>

#include "client/ingest/resource_plan.h"
#include "sources/series/chunk_traversal.h"

namespace nearcut {

/// Threads that read source chunks and run the jobs that result from their cells.
class ChunkWorkers {
 public:
  /// `series` must outlive the workers. Any thread may call `consume_cells`.
  ChunkWorkers(const SourceSeries& series, const IngestResourcePlan& plan,
               CellConsumer consume_cells);

  /// Reads the selected cells and waits for all jobs. Stops at the first error. Call it once.
  [[nodiscard]] Status process_chunks(const ChunkSelection& selection);

  /// For use by `consume_cells`. Jobs take precedence over reading, because they free memory.
  void post_job(std::function<Status()> job);

 private:
  [[nodiscard]] Status enqueue_task(ChunkTask task);
  void run_worker();
  /// These release `lock` while they work.
  [[nodiscard]] Status run_next_job(std::unique_lock<std::mutex>& lock);
  [[nodiscard]] Status run_next_task(std::unique_lock<std::mutex>& lock);

  const SourceSeries& series_;
  const std::size_t thread_count_;
  const CellConsumer consume_cells_;

  std::mutex mutex_;
  std::condition_variable work_added_;
  std::condition_variable work_finished_;
  std::deque<ChunkTask> tasks_;
  std::deque<std::function<Status()>> jobs_;
  std::vector<ChunkTaskReader> idle_readers_;
  std::size_t running_count_ = 0;
  bool is_stopped_ = false;
  Status status_;
};

}  // namespace nearcut
