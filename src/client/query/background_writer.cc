#include "client/query/background_writer.h"

#include <future>

#include "base/processors.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxPendingBufferCount = 24;
constexpr std::size_t kMaxDecompressionThreadCount = 4;
constexpr std::chrono::milliseconds kCheckpointInterval{250};

}  // namespace

BackgroundWriter::BackgroundWriter(std::unique_ptr<ResultWriter> writer)
    : writer_(std::move(writer)),
      decompression_threads_("decompress", std::min<std::size_t>(count_usable_processors(),
                                                                 kMaxDecompressionThreadCount)) {}

Status BackgroundWriter::write_buffer(const ResultBufferView& buffer, Block frame) {
  NEARCUT_RETURN_IF_ERROR(add_pending_buffer());
  write_thread_.post([this, buffer, frame = std::move(frame)] {
    run_operation([&] { return writer_->write_buffer(buffer); }, pending_buffer_count_);
  });
  return {};
}

Status BackgroundWriter::write_compressed_buffer(const CompressedBufferView& buffer, Block frame) {
  NEARCUT_RETURN_IF_ERROR(add_pending_buffer());
  std::packaged_task decompress([buffer, offset = get_file_offset({buffer.header.buffer})] {
    return decompress_buffer(buffer, offset);
  });
  write_thread_.post([this, future = decompress.get_future()]() mutable {
    const Result<OwnedResultBuffer> output = future.get();
    const auto write = [this](const auto& owned) { return writer_->write_buffer(owned.view); };
    run_operation([&] { return output.and_then(write); }, pending_buffer_count_);
  });
  decompression_threads_.post(
      [task = std::move(decompress), frame = std::move(frame)]() mutable { task(); });
  return {};
}

Status BackgroundWriter::add_pending_buffer() {
  std::unique_lock lock(mutex_);
  operation_ended_.wait(lock, [&] { return pending_buffer_count_ < kMaxPendingBufferCount; });
  if (status_) {
    ++pending_buffer_count_;
    has_uncovered_buffers_ = true;
  }
  return status_;
}

bool BackgroundWriter::is_checkpoint_due() {
  const std::lock_guard lock(mutex_);
  return has_uncovered_buffers_ && pending_checkpoint_count_ == 0 &&
         Clock::now() - checkpoint_time_ >= kCheckpointInterval;
}

void BackgroundWriter::start_checkpoint(std::function<Status()> save_cursor) {
  const auto run_checkpoint = [this, save_cursor = std::move(save_cursor)] {
    Status status = writer_->sync().and_then(save_cursor);
    const std::lock_guard lock(mutex_);
    checkpoint_time_ = Clock::now();
    return status;
  };
  const std::lock_guard lock(mutex_);
  ++pending_checkpoint_count_;
  has_uncovered_buffers_ = false;
  write_thread_.post([this, run_checkpoint] {
    sync_thread_.post(
        [this, run_checkpoint] { run_operation(run_checkpoint, pending_checkpoint_count_); });
  });
}

Status BackgroundWriter::wait_until_idle() {
  std::unique_lock lock(mutex_);
  operation_ended_.wait(lock,
                        [&] { return pending_buffer_count_ + pending_checkpoint_count_ == 0; });
  return status_;
}

Status BackgroundWriter::finish_output() {
  NEARCUT_RETURN_IF_ERROR(wait_until_idle());
  status_ = writer_->finish().and_then([&] { return writer_->sync(); });
  return status_;
}

void BackgroundWriter::run_operation(const std::function<Status()>& operation,
                                     std::size_t& pending_count) {
  std::unique_lock lock(mutex_);
  if (status_) {
    lock.unlock();
    Status status = operation();
    lock.lock();
    if (status_) {
      status_ = std::move(status);
    }
  }
  --pending_count;
  operation_ended_.notify_one();
}

}  // namespace nearcut
