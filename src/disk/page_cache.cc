#include "disk/page_cache.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

namespace nearcut {
namespace {

/// The kernel truncates a POSIX_FADV_WILLNEED to a limit of the device, which is at least this.
constexpr std::int64_t kMinAdviceBytes = 128 * kKibibyte;
/// cachestat(2), of Linux 6.5, has this number on every architecture.
constexpr long kCachestatCallNumber = 451;

std::int64_t get_page_bytes() {
  static const std::int64_t page_bytes = ::getpagesize();
  return page_bytes;
}

std::int64_t read_queue_limit(dev_t device, std::string_view name, std::int64_t default_value) {
  // A partition has the queue of its parent.
  for (const std::string_view directory : {"queue", "../queue"}) {
    if (const Result<std::string> text = read_file(fmt::format(
            "/sys/dev/block/{}:{}/{}/{}", major(device), minor(device), directory, name))) {
      std::from_chars(text->data(), text->data() + text->size(), default_value);
    }
  }
  return default_value;
}

/// Maps the pages of `range` with `advice_values`, and unmaps them. Returns false after an error.
bool map_pages(const File& file, IndexRange range, std::initializer_list<int> advice_values = {}) {
  range.begin -= range.begin % get_page_bytes();
  void* pages =
      ::mmap(nullptr, range.size(), PROT_READ, MAP_SHARED, file.get_descriptor(), range.begin);
  if (pages == MAP_FAILED) {
    return false;
  }
  const auto apply_advice = [&](int advice) { return ::madvise(pages, range.size(), advice) == 0; };
  // Unlike an access, MADV_POPULATE_READ reports an I/O error without a signal.
  const bool is_mapped =
      std::ranges::all_of(advice_values, apply_advice) && apply_advice(MADV_POPULATE_READ);
  ::munmap(pages, range.size());
  return is_mapped;
}

}  // namespace

void coalesce_ranges(ByteRanges& ranges) {
  std::ranges::sort(ranges, {}, &IndexRange::begin);
  std::size_t count = 0;
  for (const IndexRange range : ranges) {
    if (count > 0 && range.begin - ranges[count - 1].end <= kMaxGapBytes) {
      ranges[count - 1].end = std::max(ranges[count - 1].end, range.end);
    } else {
      ranges[count++] = range;
    }
  }
  ranges.resize(count);
  ranges.shrink_to_fit();
}

std::int64_t count_bytes(const ByteRanges& ranges) {
  std::int64_t byte_count = 0;
  for (const IndexRange range : ranges) {
    byte_count += range.size();
  }
  return byte_count;
}

std::int64_t find_max_load_bytes(dev_t device) {
  // Each page can need a segment of its own, and one bio has at most 256 of them.
  constexpr std::int64_t kMaxBytes = kMebibyte;
  return std::clamp(std::min(read_queue_limit(device, "max_segments", 254) * get_page_bytes(),
                             read_queue_limit(device, "max_sectors_kb", 1024) * 1024),
                    kMaxBytes / 4, kMaxBytes);
}

IndexRange get_leading_pages(IndexRange range, std::int64_t max_bytes) {
  return {range.begin,
          std::min(range.end, range.begin - range.begin % get_page_bytes() + max_bytes)};
}

void disable_implicit_io(const File& file) {
  ::posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_RANDOM);
  ::fcntl(file.get_descriptor(), F_SETFL, O_NOATIME);
}

bool is_range_cached(const File& file, IndexRange range) {
  const std::array<std::int64_t, 2> offset_and_length{range.begin, range.size()};
  std::array<std::int64_t, 5> page_counts{};
  if (::syscall(kCachestatCallNumber, file.get_descriptor(), offset_and_length.data(),
                page_counts.data(), 0) == 0) {
    return page_counts.front() >
           (range.end - 1) / get_page_bytes() - range.begin / get_page_bytes();
  }
  // Older kernels are sampled. They start no read for RWF_NOWAIT, unlike later ones.
  char byte = 0;
  const iovec vector{&byte, 1};
  const std::int64_t stride = std::min(kMinAdviceBytes, range.size() / 2 + 1);
  for (std::int64_t offset = range.end - 1; offset >= range.begin; offset -= stride) {
    if (::preadv2(file.get_descriptor(), &vector, 1, offset, RWF_NOWAIT) < 0) {
      return false;
    }
  }
  return true;
}

IndexRange remove_cached_prefix(const File& file, IndexRange range) {
  constexpr std::int64_t kStepBytes = 16 * kKibibyte;
  if (is_range_cached(file, range)) {
    return {};
  }
  while (range.size() > kStepBytes &&
         is_range_cached(file, {range.begin, range.begin + kStepBytes})) {
    range.begin += kStepBytes;
  }
  return range;
}

void evict_range(const File& file, IndexRange range) {
  ::posix_fadvise(file.get_descriptor(), range.begin, range.size(), POSIX_FADV_DONTNEED);
}

void load_range(const File& file, IndexRange range) {
  const int descriptor = file.get_descriptor();
  // Each run of pages between those that have survived an eviction would be a request of its own.
  evict_range(file, range);
  ::posix_fadvise(descriptor, range.begin, range.size(), POSIX_FADV_WILLNEED);
  for (std::int64_t offset = range.begin + kMinAdviceBytes; offset < range.end;
       offset += kMinAdviceBytes) {
    const std::int64_t page_offset = offset - offset % get_page_bytes();
    ::posix_fadvise(descriptor, page_offset, std::min(kMinAdviceBytes, range.end - page_offset),
                    POSIX_FADV_WILLNEED);
  }
  // The last page alone may have been cached with the following range.
  std::array<std::byte, 1> byte{};
  for (const std::int64_t offset : {range.begin + range.size() / 2, range.end - 1}) {
    std::ignore = file.read_at(offset, byte);
  }
}

bool load_huge_page(const File& file, IndexRange range) {
  // A fault reads the huge page around it. Larger base pages imply far larger huge pages.
  constexpr std::int64_t kPageBytes = 4 * kKibibyte;
  if (get_page_bytes() != kPageBytes) {
    return false;
  }
  return map_pages(file, {range.end - 1, range.end}, {MADV_HUGEPAGE, MADV_RANDOM}) &&
         is_range_cached(file, range);
}

void activate_pages(const File& file, IndexRange range) {
  // Mapped pages count as resident memory.
  constexpr std::int64_t kMaxMappedBytes = 512 * kKibibyte;
  while (!range.empty()) {
    const IndexRange pages = get_leading_pages(range, kMaxMappedBytes);
    // The end of a mapping counts as an access, and the second access activates a page.
    std::ignore = is_range_cached(file, pages) && map_pages(file, pages) && map_pages(file, pages);
    range.begin = pages.end;
  }
}

}  // namespace nearcut
