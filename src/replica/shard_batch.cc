#include "replica/shard_batch.h"

namespace nearcut {
namespace {

/// These bound the memory of a batch and the work that a crash loses.
constexpr std::size_t kMaxBatchShardCount = 1024;
constexpr std::int64_t kMaxBatchCellCount = 100'000'000;

}  // namespace

Status ShardBatch::add_shard(StagedShard shard, const ShardDescriptor& expected) {
  NEARCUT_ASSIGN_OR_RETURN(const ShardDescriptor actual, shard.seal());
  NEARCUT_RETURN_IF_ERROR(check_shard_identity(actual, expected));
  NEARCUT_RETURN_IF_ERROR(SegmentStore::add_shard(std::move(shard), commit_));
  cell_count_ += expected.region.get_cell_count();
  const bool is_full =
      commit_.locations.size() >= kMaxBatchShardCount || cell_count_ >= kMaxBatchCellCount;
  return is_full ? commit_shards() : Status{};
}

Status ShardBatch::commit_shards() {
  cell_count_ = 0;
  return store_.commit_shards(std::exchange(commit_, {}));
}

}  // namespace nearcut
