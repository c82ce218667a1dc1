#pragma once

#include <cstdint>
#include <stop_token>

#include "ingest/ingest_attempt.h"
#include "replica/blob_service.h"
#include "replica/replica_reader.h"
#include "replica/shard_copier.h"

namespace nearcut {

/// A storage node's part of a commit. Makes every file that the attempt adds to the node's groups
/// durable here: copies those that only another holder has, and rewrites changed segments.
///
/// Returns the number of the attempt's shards that no holder has.
[[nodiscard]] Result<std::int64_t> complete_replicas(const ShardCopier::Dependencies& node,
                                                     BlobService& blobs, VersionResolver& resolver,
                                                     const ReplicaSources& replicas,
                                                     const IngestAttempt& attempt,
                                                     WriteMeter& meter,
                                                     const std::stop_token& stop_token);

}  // namespace nearcut
