#pragma once

// Explicit control of the kernel's page cache. journal/design/io-scheduler.md compares the system
// calls.

#include <sys/types.h>

#include <cstdint>
#include <vector>

#include "base/file.h"
#include "grid/region.h"

namespace nearcut {

/// Byte offsets in one file.
using ByteRanges = std::vector<IndexRange>;

inline constexpr std::int64_t kHugePageBytes = 2 * kMebibyte;
/// A hard disk transfers about three times as much during one seek.
inline constexpr std::int64_t kMaxGapBytes = 256 * kKibibyte;

/// Sorts `ranges`, and joins those whose gap costs less than another request.
void coalesce_ranges(ByteRanges& ranges);

[[nodiscard]] std::int64_t count_bytes(const ByteRanges& ranges);

/// Returns the largest read into the page cache that the kernel does not split for `device`.
[[nodiscard]] std::int64_t find_max_load_bytes(dev_t device);

/// Returns the leading part of `range` whose pages have at most `max_bytes`.
[[nodiscard]] IndexRange get_leading_pages(IndexRange range, std::int64_t max_bytes);

/// Turns off the kernel's read-ahead and the updates of the access time.
void disable_implicit_io(const File& file);

/// Returns whether the pages of `range` are cached or being read. Never blocks, and requires
/// CacheAccess::nonblocking_calls.
[[nodiscard]] bool is_range_cached(const File& file, IndexRange range);

/// Has the requirements of is_range_cached().
[[nodiscard]] IndexRange remove_cached_prefix(const File& file, IndexRange range);

/// Reads `range` into the page cache, and waits for it. An error appears when the bytes are read.
void load_range(const File& file, IndexRange range);

/// Drops the clean pages that lie wholly within `range` from the page cache.
void evict_range(const File& file, IndexRange range);

/// Moves the cached pages of `range` to the kernel's active list. Otherwise pages that have not
/// been read yet are the first to be evicted. Has the requirements of is_range_cached().
void activate_pages(const File& file, IndexRange range);

/// Like load_range() for the huge page that contains `range`. If the file system supports large
/// folios, that takes one request and a tenth of the CPU time. Returns false if the kernel refuses.
///
/// The first read of such a page makes the kernel read the next uncached ones, so the rest of the
/// file must be needed too.
[[nodiscard]] bool load_huge_page(const File& file, IndexRange range);

}  // namespace nearcut
