#pragma once

#include <cstddef>
#include <functional>

#include "base/result.h"
#include "memory/block_pool.h"
#include "storage/shard_descriptor.h"

namespace nearcut {

class SegmentStore;

/// Both leave room for an envelope within a frame of 1 MiB.
inline constexpr std::size_t kMaxReadRequestBytes = 256 * kKibibyte;
inline constexpr std::size_t kMaxReadReplyBytes = 768 * kKibibyte;

using BadShardHandler = std::function<void(const ShardDescriptor& expected, const Error& error)>;

/// Returns the most memory that serve_read_request() holds for `request`, its reply included:
/// about 1 MiB with the default layout, and a few KiB for tiny segments.
[[nodiscard]] Result<std::size_t> get_read_service_memory_bytes(ByteSpan request);

/// Answers a request that a reader passed to ReplicaAccess::read_remote(). The request describes
/// its shards, so no catalog is needed. Each chunk is sent compressed or cropped to the requested
/// cells, whichever is smaller, after its checksum is verified. Blocks only on the disk.
///
/// Returns ErrorCode::invalid_argument for a malformed request. For a missing, stale or corrupt
/// shard, calls `report_bad_shard` and returns the same error.
[[nodiscard]] Result<Block> serve_read_request(SegmentStore& store, ByteSpan request,
                                               const BadShardHandler& report_bad_shard);

}  // namespace nearcut
