#pragma once

#include <stop_token>

#include "replica/blob_service.h"
#include "replica/shard_copier.h"
#include "replica/version_resolver.h"

namespace nearcut {

/// Copies the blobs and shards of open ingest attempts that belong on this node and that only other
/// nodes have received. A blob that cannot be read gives an error after the shards are copied.
[[nodiscard]] Status copy_missed_uploads(const ShardCopier::Dependencies& node, BlobService& blobs,
                                         VersionResolver& resolver, WriteMeter& meter,
                                         const std::stop_token& stop_token,
                                         const UploadCopyOptions& options);

}  // namespace nearcut
