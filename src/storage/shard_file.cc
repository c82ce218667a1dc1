#include "storage/shard_file.h"

#include <fcntl.h>
#include <sys/uio.h>

#include <cerrno>
#include <thread>

#include "base/blocking_scope.h"

namespace nearcut {

Result<std::shared_ptr<const ShardFile>> ShardFile::open(File file, ReadMeter& read_meter) {
  NEARCUT_ASSIGN_OR_RETURN(const std::uint64_t size, file.get_size());
  std::shared_ptr<ShardFile> shard(new ShardFile(std::move(file), size, read_meter));
  NEARCUT_ASSIGN_OR_RETURN(shard->metadata_, read_shard_metadata(shard->get_input()));
  return shard;
}

Status ShardFile::read_at(std::uint64_t offset, MutableByteSpan destination,
                          bool* has_missed_cache) const {
  if (const auto delay = read_meter_->schedule_read(destination.size(), ReadMeter::Clock::now());
      delay.count() > 0) {
    const BlockingScope blocking(WaitCause::local_disk);
    std::this_thread::sleep_for(delay);
  }
  // The thread keeps its CPU permit for bytes that are in the page cache.
  const iovec vector{destination.data(), destination.size()};
  const ssize_t result =
      ::preadv2(file_.get_descriptor(), &vector, 1, static_cast<off_t>(offset), RWF_NOWAIT);
  if (result == std::ssize(destination)) {
    return {};
  }
  if (result < 0 && errno == EOPNOTSUPP) {
    // The file system, such as tmpfs, does not tell cached reads from others.
    return file_.read_at(offset, destination);
  }
  if (has_missed_cache != nullptr) {
    *has_missed_cache = true;
  }
  const std::size_t cached_bytes = std::max<ssize_t>(result, 0);
  const BlockingScope blocking(WaitCause::local_disk);
  return file_.read_at(offset + cached_bytes, destination.subspan(cached_bytes));
}

void ShardFile::prefetch_bytes(IndexRange bytes) const {
  // A length of 0 would select the rest of the file.
  if (!bytes.empty()) {
    ::posix_fadvise(file_.get_descriptor(), bytes.begin, bytes.size(), POSIX_FADV_WILLNEED);
  }
}

ShardInput ShardFile::get_input() const {
  return {size_, [this](std::uint64_t offset, MutableByteSpan destination) {
            return read_at(offset, destination);
          }};
}

}  // namespace nearcut
