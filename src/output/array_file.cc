#include "output/array_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cstring>

#include "base/hash.h"
#include "memory/block_pool.h"
#include "result/direct_write.h"

namespace nearcut {
namespace {

// journal/design/output-layout.md has the measurements behind these values.
/// Reading and rewriting a gap of this size costs less than another system call.
constexpr std::size_t kMaxGapBytes = 4 * kKibibyte;
constexpr std::size_t kMaxGroupBytes = 2 * kMebibyte;
constexpr std::size_t kMinDirectResultBytes = 128 * kMebibyte;
constexpr std::size_t kMinEvictedRangeBytes = 32 * kKibibyte;
constexpr std::size_t kMaxPartialPageCount = 2048;

/// On these local file systems, preallocation is instant and direct writes have low latency.
bool is_on_extent_file_system(const File& file) {
  struct statfs status = {};
  return ::fstatfs(file.get_descriptor(), &status) == 0 &&
         (status.f_type == EXT4_SUPER_MAGIC || status.f_type == XFS_SUPER_MAGIC);
}

/// Returns the number of leading `extents` that one write should cover.
std::size_t count_grouped_extents(std::span<const FileExtent> extents) {
  std::size_t count = 1;
  while (count < extents.size() &&
         extents[count].offset - extents[count - 1].get_end_offset() <= kMaxGapBytes &&
         extents[count].get_end_offset() - extents.front().offset <= kMaxGroupBytes) {
    ++count;
  }
  return count;
}

}  // namespace

Result<ArrayFile> ArrayFile::open(const std::filesystem::path& path, std::uint64_t file_bytes,
                                  std::uint64_t result_bytes) {
  NEARCUT_ASSIGN_OR_RETURN(File file, File::open(path, O_RDWR | O_CREAT));
  NEARCUT_ASSIGN_OR_RETURN(const std::uint64_t current_bytes, file.get_size());
  const int descriptor = file.get_descriptor();
  const auto length = static_cast<off_t>(file_bytes);
  const bool is_direct = result_bytes >= kMinDirectResultBytes && is_on_extent_file_system(file);
  if (is_direct && ::fallocate(descriptor, 0, 0, length) != 0 && errno != EOPNOTSUPP) {
    return make_errno_error(fmt::format("allocate {} bytes for", file_bytes), path);
  }
  if (current_bytes < file_bytes && ::ftruncate(descriptor, length) != 0) {
    return make_errno_error("extend", path);
  }
  ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
  ArrayFile array_file(std::move(file));
  if (is_direct) {
    NEARCUT_ASSIGN_OR_RETURN(array_file.direct_file_, File::open(path, O_WRONLY | O_DIRECT));
  }
  return array_file;
}

Status ArrayFile::write_extents(std::uint64_t base_offset,
                                std::span<const FileExtent> extents) const {
  while (!extents.empty()) {
    const std::size_t count = count_grouped_extents(extents);
    NEARCUT_RETURN_IF_ERROR(write_extent_group(base_offset, extents.first(count)));
    extents = extents.subspan(count);
  }
  return {};
}

Status ArrayFile::flush() const {
  const std::lock_guard lock(state_->mutex);
  const std::lock_guard direct_write_lock(state_->direct_write_mutex);
  for (const auto& [offset, bytes] : state_->partial_pages) {
    NEARCUT_RETURN_IF_ERROR(file_.write_at(offset, bytes));
  }
  state_->partial_pages.clear();
  return {};
}

Status ArrayFile::sync() const {
  NEARCUT_RETURN_IF_ERROR(flush());
  std::vector<FileRange> ranges;
  {
    const std::lock_guard lock(state_->mutex);
    ranges.swap(state_->completed_ranges);
  }
  NEARCUT_RETURN_IF_ERROR(file_.sync());
  // Later writes reuse these pages. In a virtual machine, the first access to other pages is slow.
  for (const auto& [offset, size] : ranges) {
    ::posix_fadvise(file_.get_descriptor(), static_cast<off_t>(offset), static_cast<off_t>(size),
                    POSIX_FADV_DONTNEED);
  }
  return {};
}

Status ArrayFile::write_extent_group(std::uint64_t base_offset,
                                     std::span<const FileExtent> extents) const {
  const std::uint64_t offset = base_offset + extents.front().offset;
  const ByteSpan first_bytes = extents.front().bytes;
  if (extents.size() == 1 && direct_file_ && first_bytes.size() >= kMinDirectWriteBytes) {
    return write_directly(offset, first_bytes);
  }
  const std::uint32_t hash = compute_crc32c(std::as_bytes(std::span(&base_offset, 1)));
  const std::lock_guard chunk_lock(state_->chunk_mutexes[hash % state_->chunk_mutexes.size()]);
  if (extents.size() == 1) {
    return file_.write_at(offset, first_bytes);
  }

  // These extents are a part of a buffer that spans several chunks. The page cache joins such parts
  // into long writes.
  const Block group(extents.back().get_end_offset() - extents.front().offset);
  std::size_t gap_bytes = group.size();
  for (const FileExtent& extent : extents) {
    gap_bytes -= extent.bytes.size();
  }
  if (gap_bytes > 0) {
    NEARCUT_RETURN_IF_ERROR(file_.read_at(offset, group.get_bytes()));
  }
  for (const FileExtent& extent : extents) {
    std::memcpy(group.data() + (extent.offset - extents.front().offset), extent.bytes.data(),
                extent.bytes.size());
  }
  NEARCUT_RETURN_IF_ERROR(file_.write_at(offset, group.get_bytes()));
  // A range with gaps stays cached for the buffer that fills them.
  if (direct_file_ && gap_bytes == 0 && group.size() >= kMinEvictedRangeBytes) {
    const std::lock_guard lock(state_->mutex);
    state_->completed_ranges.push_back({offset, group.size()});
  }
  return {};
}

/// The partial pages at both ends go through the page cache.
Status ArrayFile::write_directly(std::uint64_t offset, ByteSpan bytes) const {
  Block aligned_copy;
  if (get_direct_write_shift(bytes.data(), offset) != 0) {
    aligned_copy = Block(bytes.size() + kDirectWriteAlignment);
    std::byte* address = aligned_copy.data() + get_direct_write_shift(aligned_copy.data(), offset);
    std::memcpy(address, bytes.data(), bytes.size());
    bytes = {address, bytes.size()};
  }
  const std::size_t begin = round_up(offset, kDirectWriteAlignment) - offset;
  const std::size_t end = bytes.size() - (offset + bytes.size()) % kDirectWriteAlignment;
  std::unique_lock lock(state_->mutex);
  state_->partial_pages.push_back({offset, {bytes.begin(), bytes.begin() + begin}});
  state_->partial_pages.push_back({offset + end, {bytes.begin() + end, bytes.end()}});
  const bool needs_flush = state_->partial_pages.size() >= kMaxPartialPageCount;
  std::shared_lock direct_write_lock(state_->direct_write_mutex);
  lock.unlock();
  NEARCUT_RETURN_IF_ERROR(
      direct_file_->write_at(offset + begin, bytes.subspan(begin, end - begin)));
  direct_write_lock.unlock();
  return needs_flush ? flush() : Status();
}

}  // namespace nearcut
