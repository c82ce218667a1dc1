#include "client/query/background_writer.h"

#include <sys/mman.h>

#include <array>

#include "result/direct_write.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxPendingBufferCount = 24;
constexpr std::size_t kMaxWriteThreadCount = 8;
constexpr std::chrono::milliseconds kCheckpointInterval{250};

/// Returns memory of the calling thread. A direct write from a huge page is one segment for the
/// disk instead of hundreds (journal/design/large-results.md).
MutableByteSpan get_thread_huge_page() {
  struct alignas(2 * kMebibyte) HugePage {
    HugePage() { ::madvise(this, sizeof(HugePage), MADV_HUGEPAGE); }
    std::array<std::byte, kMaxFrameBytes + kDirectWriteAlignment> bytes;
  };
  thread_local const auto page = std::make_unique<HugePage>();
  return page->bytes;
}

Status decompress_and_write(const CompressedBufferView& buffer, ResultWriter& writer) {
  const CompressedBufferHeader& header = buffer.header;
  if (header.get_value_bytes() < kMinDirectWriteBytes) {
    NEARCUT_ASSIGN_OR_RETURN(const OwnedResultBuffer output, decompress_buffer(buffer));
    return writer.write_buffer(output.view);
  }
  const MutableByteSpan memory = get_thread_huge_page();
  const std::size_t shift =
      get_direct_write_shift(memory.data(), writer.get_file_offset({header.buffer}));
  NEARCUT_ASSIGN_OR_RETURN(
      const ResultBufferView output,
      decompress_buffer(buffer, memory.subspan(shift - shift % header.element_bytes)));
  return writer.write_buffer(output);
}

}  // namespace

BackgroundWriter::BackgroundWriter(std::unique_ptr<ResultWriter> writer)
    : writer_(std::move(writer)), write_threads_("output-write", kMaxWriteThreadCount) {}

Status BackgroundWriter::write_buffer(const ResultBufferView& buffer, Block frame) {
  return queue_write([this, buffer] { return writer_->write_buffer(buffer); }, std::move(frame));
}

Status BackgroundWriter::write_compressed_buffer(const CompressedBufferView& buffer, Block frame) {
  return queue_write([this, buffer] { return decompress_and_write(buffer, *writer_); },
                     std::move(frame));
}

Status BackgroundWriter::queue_write(std::function<Status()> write, Block frame) {
  std::unique_lock lock(mutex_);
  operation_ended_.wait(lock,
                        [&] { return pending_buffer_indices_.size() < kMaxPendingBufferCount; });
  NEARCUT_RETURN_IF_ERROR(Status(status_));
  const std::uint64_t index = queued_buffer_count_++;
  pending_buffer_indices_.insert(index);
  has_uncovered_buffers_ = true;
  lock.unlock();
  write_threads_.post([this, index, write = std::move(write), frame = std::move(frame)] {
    const auto end_lock = run_operation(write);
    pending_buffer_indices_.erase(index);
  });
  return {};
}

bool BackgroundWriter::is_checkpoint_due() {
  const std::lock_guard lock(mutex_);
  return has_uncovered_buffers_ && pending_checkpoint_count_ == 0 &&
         Clock::now() - checkpoint_time_ >= kCheckpointInterval;
}

void BackgroundWriter::start_checkpoint(std::function<Status()> save_cursor) {
  const std::lock_guard lock(mutex_);
  ++pending_checkpoint_count_;
  has_uncovered_buffers_ = false;
  sync_thread_.post([this, end_index = queued_buffer_count_, save_cursor = std::move(save_cursor)] {
    std::unique_lock sync_lock(mutex_);
    operation_ended_.wait(sync_lock, [&] {
      return pending_buffer_indices_.empty() || *pending_buffer_indices_.begin() >= end_index;
    });
    sync_lock.unlock();
    sync_lock = run_operation([&] { return writer_->sync().and_then(save_cursor); });
    checkpoint_time_ = Clock::now();
    --pending_checkpoint_count_;
  });
}

Status BackgroundWriter::wait_until_idle() {
  std::unique_lock lock(mutex_);
  operation_ended_.wait(
      lock, [&] { return pending_buffer_indices_.empty() && pending_checkpoint_count_ == 0; });
  return status_;
}

Status BackgroundWriter::finish_output() {
  NEARCUT_RETURN_IF_ERROR(wait_until_idle());
  status_ = writer_->finish().and_then([&] { return writer_->sync(); });
  return status_;
}

std::unique_lock<std::mutex> BackgroundWriter::run_operation(
    const std::function<Status()>& operation) {
  std::unique_lock lock(mutex_);
  if (status_) {
    lock.unlock();
    Status status = operation();
    lock.lock();
    if (status_) {
      status_ = std::move(status);
    }
  }
  operation_ended_.notify_all();
  return lock;
}

}  // namespace nearcut
