#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <set>

#include "base/thread.h"
#include "output/result_writer.h"
#include "result/compressed_buffer.h"

namespace nearcut {

/// Runs a ResultWriter so that receiving, syncing, and the decompression and writes of several
/// buffers overlap. After an error it starts no write or checkpoint, and every method returns that
/// error. For use by one thread.
class BackgroundWriter {
 public:
  explicit BackgroundWriter(std::unique_ptr<ResultWriter> writer);

  /// Queues `buffer`, which points into `frame`. Blocks while the queue is full.
  [[nodiscard]] Status write_buffer(const ResultBufferView& buffer, Block frame);
  [[nodiscard]] Status write_compressed_buffer(const CompressedBufferView& buffer, Block frame);

  [[nodiscard]] std::uint64_t get_file_offset(const ResultBufferView& buffer) const {
    return writer_->get_file_offset(buffer);
  }

  /// Returns true if no checkpoint covers some buffer, and none is running or has just ended.
  [[nodiscard]] bool is_checkpoint_due();

  /// Calls `save_cursor` on another thread once all buffers queued so far are durable.
  void start_checkpoint(std::function<Status()> save_cursor);

  /// Waits for all queued buffers and checkpoints.
  [[nodiscard]] Status wait_until_idle();

  /// Completes and syncs the output.
  [[nodiscard]] Status finish_output();

 private:
  using Clock = std::chrono::steady_clock;

  /// Blocks while the queue is full. `frame` lives until `write` has run.
  [[nodiscard]] Status queue_write(std::function<Status()> write, Block frame);
  /// Runs `operation` unless there has been an error. Returns with `mutex_` locked.
  [[nodiscard]] std::unique_lock<std::mutex> run_operation(
      const std::function<Status()>& operation);

  const std::unique_ptr<ResultWriter> writer_;
  bool has_uncovered_buffers_ = false;
  std::uint64_t queued_buffer_count_ = 0;

  std::mutex mutex_;
  std::condition_variable operation_ended_;
  Status status_;
  /// The indices, in queue order, of the buffers whose writes have not ended.
  std::set<std::uint64_t> pending_buffer_indices_;
  std::size_t pending_checkpoint_count_ = 0;
  Clock::time_point checkpoint_time_ = Clock::now();

  /// Outlives `sync_thread_`, which waits for its writes.
  ThreadPool write_threads_;
  ThreadPool sync_thread_{"output-sync", 1};
};

}  // namespace nearcut
