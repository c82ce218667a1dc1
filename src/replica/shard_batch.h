#pragma once

#include <cstdint>

#include "storage/segment_store.h"

namespace nearcut {

/// Collects verified shards and commits them together, which needs few syncs. Shards that were not
/// committed are discarded with the batch. Not thread-safe.
class ShardBatch {
 public:
  explicit ShardBatch(SegmentStore& store) : store_(store) {}

  /// Takes a completely written shard, and commits the batch if it is full. Returns
  /// ErrorCode::data_loss, with the batch unchanged, if the shard is corrupt or not `expected`.
  [[nodiscard]] Status add_shard(StagedShard shard, const ShardDescriptor& expected);

  /// Makes the added shards visible and durable.
  [[nodiscard]] Status commit_shards();

 private:
  SegmentStore& store_;
  ShardCommit commit_;
  std::int64_t cell_count_ = 0;
};

}  // namespace nearcut
