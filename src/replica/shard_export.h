#pragma once

#include "net/rpc.h"
#include "storage/read_service.h"
#include "storage/segment_store.h"

namespace nearcut {

/// Answers a kFetchShards request with a payload of at most kShardPieceBytes, which the receiver
/// must verify. A size-only request validates the header and index of each shard, and counts only
/// those on healthy disks.
[[nodiscard]] Result<RpcResponse> serve_shard_request(SegmentStore& store,
                                                      const IncomingMessage& message,
                                                      const BadShardHandler& report_bad_shard);

}  // namespace nearcut
