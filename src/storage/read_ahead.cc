#include "storage/read_ahead.h"

#include <fcntl.h>
#include <liburing.h>
#include <sys/mman.h>

#include <algorithm>
#include <optional>

#include "base/blocking_scope.h"
#include "stream/block_pool.h"

namespace nearcut {
namespace {

constexpr std::size_t kPageBytes = 4 * kKibibyte;

bool is_mostly_cached(const ShardFile& file) {
  void* mapping = ::mmap(nullptr, file.get_size(), PROT_READ, MAP_SHARED, file.get_descriptor(), 0);
  if (mapping == MAP_FAILED) {
    return true;
  }
  std::vector<unsigned char> pages(divide_rounding_up(file.get_size(), kPageBytes));
  ::mincore(mapping, file.get_size(), pages.data());
  ::munmap(mapping, file.get_size());
  return 2 * std::ranges::count(pages, 1) > std::ssize(pages);
}

/// Keeps `queue_depth` ranges requested, from the one in use on.
class RangeQueue : public ReadAhead {
 public:
  RangeQueue(std::vector<FileRange> ranges, std::size_t queue_depth)
      : ranges_(std::move(ranges)), queue_depth_(queue_depth) {}

  Result<ByteSpan> read_range(FileRange range) final {
    const auto match = std::find_if(
        ranges_.begin() + current_index_, ranges_.end(),
        [&](FileRange outer) { return outer.begin <= range.begin && range.end <= outer.end; });
    if (match == ranges_.end()) {
      return {};
    }
    current_index_ = match - ranges_.begin();
    for (next_index_ = std::max(next_index_, current_index_);
         next_index_ < std::min(ranges_.size(), current_index_ + queue_depth_); ++next_index_) {
      NEARCUT_RETURN_IF_ERROR(request_range(next_index_ % queue_depth_, ranges_[next_index_]));
    }
    return wait_for_range(current_index_ % queue_depth_, range);
  }

 private:
  virtual Status request_range(std::size_t slot_index, FileRange range) = 0;
  virtual Result<ByteSpan> wait_for_range(std::size_t slot_index, FileRange range) = 0;

  const std::vector<FileRange> ranges_;
  const std::size_t queue_depth_;
  std::size_t current_index_ = 0;
  std::size_t next_index_ = 0;
};

class AdvisedReadAhead final : public RangeQueue {
 public:
  AdvisedReadAhead(int descriptor, std::vector<FileRange> ranges, std::size_t queue_depth)
      : RangeQueue(std::move(ranges), queue_depth), descriptor_(descriptor) {}

 private:
  Status request_range(std::size_t, FileRange range) override {
    ::posix_fadvise(descriptor_, static_cast<off_t>(range.begin),
                    static_cast<off_t>(range.end - range.begin), POSIX_FADV_WILLNEED);
    return {};
  }
  Result<ByteSpan> wait_for_range(std::size_t, FileRange) override { return {}; }

  const int descriptor_;
};

class DirectReadAhead final : public RangeQueue {
 public:
  DirectReadAhead(File file, const io_uring& ring, std::vector<FileRange> ranges,
                  const ReadAheadOptions& options)
      : RangeQueue(std::move(ranges), options.queue_depth),
        file_(std::move(file)),
        ring_(ring),
        slots_(options.queue_depth) {
    for (Slot& slot : slots_) {
      // One page each aligns the address, the start and the end, and holds the codec's padding.
      slot.memory = Block(options.max_range_bytes + 4 * kPageBytes);
    }
  }

  ~DirectReadAhead() override {
    for (const Slot& slot : slots_) {
      wait_for_completion(slot);
    }
    io_uring_queue_exit(&ring_);
  }

 private:
  struct Slot {
    Block memory;
    std::uint64_t offset = 0;
    /// The byte count or the negated errno; absent while the read is in flight.
    std::optional<int> result = 0;

    [[nodiscard]] std::byte* get_data() const {
      return memory.data() + -reinterpret_cast<std::uintptr_t>(memory.data()) % kPageBytes;
    }
  };

  Status request_range(std::size_t slot_index, FileRange range) override {
    Slot& slot = slots_[slot_index];
    wait_for_completion(slot);
    slot.offset = range.begin / kPageBytes * kPageBytes;
    io_uring_sqe* request = io_uring_get_sqe(&ring_);
    io_uring_prep_read(request, file_.get_descriptor(), slot.get_data(),
                       round_up(range.end, kPageBytes) - slot.offset, slot.offset);
    io_uring_sqe_set_data(request, &slot);
    if (const int result = io_uring_submit(&ring_); result < 0) {
      errno = -result;
      return make_errno_error("submit a read of", "shard");
    }
    slot.result.reset();
    return {};
  }

  Result<ByteSpan> wait_for_range(std::size_t slot_index, FileRange range) override {
    const Slot& slot = slots_[slot_index];
    const int result = wait_for_completion(slot);
    if (result < 0 || slot.offset + result < range.end) {
      return make_error(ErrorCode::data_loss, "direct read at offset={} returned {}", slot.offset,
                        result);
    }
    return ByteSpan(slot.get_data() + (range.begin - slot.offset), range.end - range.begin);
  }

  int wait_for_completion(const Slot& slot) {
    while (!slot.result) {
      io_uring_cqe* completion = nullptr;
      if (io_uring_peek_cqe(&ring_, &completion) != 0) {
        const BlockingScope blocking(WaitCause::local_disk);
        io_uring_wait_cqe(&ring_, &completion);
        continue;
      }
      static_cast<Slot*>(io_uring_cqe_get_data(completion))->result = completion->res;
      io_uring_cqe_seen(&ring_, completion);
    }
    return *slot.result;
  }

  const File file_;
  io_uring ring_;
  std::vector<Slot> slots_;
};

}  // namespace

Result<std::unique_ptr<ReadAhead>> ReadAhead::create(const ShardFile& file,
                                                     std::vector<FileRange> ranges,
                                                     const ReadAheadOptions& options) {
  if (is_mostly_cached(file)) {
    return nullptr;
  }
  if (options.method == ReadAheadOptions::Method::advised) {
    return std::make_unique<AdvisedReadAhead>(file.get_descriptor(), std::move(ranges),
                                              options.queue_depth);
  }
  const std::string path = fmt::format("/proc/self/fd/{}", file.get_descriptor());
  NEARCUT_ASSIGN_OR_RETURN(File direct_file, File::open(path, O_RDONLY | O_DIRECT));
  io_uring ring{};
  if (const int result = io_uring_queue_init(options.queue_depth, &ring, 0); result < 0) {
    errno = -result;
    return make_errno_error("create an io_uring for", path);
  }
  return std::make_unique<DirectReadAhead>(std::move(direct_file), ring, std::move(ranges),
                                           options);
}

}  // namespace nearcut
