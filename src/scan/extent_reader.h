#pragma once

#include <functional>
#include <memory>

#include "stream/region_reader.h"

// Reads a dataset for which has_translated_extents() holds. Each shard's time steps are read as a
// dataset of their own, in the indices, segment shape and types that the shard states, so the code
// below this layer needs no translation.

namespace nearcut {

using ReaderFactory = std::function<std::unique_ptr<RegionReader>(ScanRequest)>;

/// The result converts narrower values to the variable's type, and delivers zeros for an absent
/// variable, which its packing marks as missing.
[[nodiscard]] std::unique_ptr<RegionReader> create_extent_reader(ScanRequest scan,
                                                                 ReaderFactory create_reader);

/// Returns a scan whose reader needs at least the memory of each one that the factory creates.
[[nodiscard]] ScanRequest get_largest_extent_scan(const ScanRequest& scan);

/// Returns the memory that the reader holds besides that of the factory's reader.
[[nodiscard]] std::size_t get_extent_reader_memory_bytes(const ScanRequest& largest_scan);

}  // namespace nearcut
