#pragma once

// A prototype of direct reads for large scans, which journal/design/direct-reads.md measures. Its
// memory is outside the node's budget.

#include <memory>

#include "disk/page_cache.h"

namespace nearcut {

/// Returns whether the environment variable X, a bit mask, has `bit`.
[[nodiscard]] bool is_experiment_enabled(int bit);

/// Reads `range`, of at most kHugePageBytes, with O_DIRECT. Returns the bytes read from the device.
std::int64_t load_direct(const std::shared_ptr<const File>& file, IndexRange range);

[[nodiscard]] bool has_direct_range(const File& file, IndexRange range);

/// Returns false unless all bytes are loaded. Prefetches as many following bytes into the CPU cache
/// as `prefetch_range` has.
[[nodiscard]] bool read_direct(const File& file, std::int64_t offset, MutableByteSpan destination);

}  // namespace nearcut
