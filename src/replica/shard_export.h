#pragma once

#include "net/rpc.h"
#include "storage/segment_store.h"

namespace nearcut {

using BadShardKeyHandler = std::function<void(const ShardKey&)>;

/// Answers a kFetchShards request with a payload of at most kShardPieceBytes, which the receiver
/// must verify. A size-only request validates the header and index of each shard, and counts only
/// those on healthy disks. Calls `report_bad_shard` for each absent or unreadable file.
[[nodiscard]] Result<RpcResponse> serve_shard_request(SegmentStore& store,
                                                      const IncomingMessage& message,
                                                      const BadShardKeyHandler& report_bad_shard);

}  // namespace nearcut
