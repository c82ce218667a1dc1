#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>

#include "base/thread.h"
#include "formats/output/result_writer.h"
#include "formats/result/compressed_buffer.h"

namespace nearcut {

/// Runs a ResultWriter so that receiving, decompressing, writing and syncing overlap. After an
/// error it writes nothing more, and every method returns that error. For use by one thread.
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

  /// Blocks while the queue is full, then counts one more buffer in it.
  [[nodiscard]] Status add_pending_buffer();
  /// Runs `operation` unless there has been an error, then decrements `pending_count`.
  void run_operation(const std::function<Status()>& operation, std::size_t& pending_count);

  const std::unique_ptr<ResultWriter> writer_;
  bool has_uncovered_buffers_ = false;

  std::mutex mutex_;
  std::condition_variable operation_ended_;
  Status status_;
  std::size_t pending_buffer_count_ = 0;
  std::size_t pending_checkpoint_count_ = 0;
  Clock::time_point checkpoint_time_ = Clock::now();

  /// Outlives `write_thread_`, which waits for its results.
  ThreadPool decompression_threads_;
  ThreadPool sync_thread_{"output-sync", 1};
  ThreadPool write_thread_{"output-write", 1};
};

}  // namespace nearcut
