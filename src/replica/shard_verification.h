#pragma once

#include <stop_token>

#include "storage/segment_store.h"

namespace nearcut {

/// Reads `file` from its device at the rate of `meter`, and checks every checksum.
[[nodiscard]] Result<ShardDescriptor> verify_stored_file(const ShardFile& file, ReadMeter& meter,
                                                         const std::stop_token& stop_token);

/// Verifies the file that reads of `key` use.
[[nodiscard]] Result<ShardDescriptor> verify_local_file(SegmentStore& store, const ShardKey& key,
                                                        ReadMeter& meter,
                                                        const std::stop_token& stop_token);

/// Also checks the shard's identity.
[[nodiscard]] Status verify_local_shard(SegmentStore& store, const ShardDescriptor& shard,
                                        ReadMeter& meter, const std::stop_token& stop_token);

/// Runs SegmentStore::delete_corrupt_duplicates() with the checks of verify_local_shard().
[[nodiscard]] Status verify_duplicates(SegmentStore& store, const ShardDescriptor& shard,
                                       ReadMeter& meter, const std::stop_token& stop_token);

}  // namespace nearcut
