#include "ingest/replica_completion.h"

#include "catalog/data_transactions.h"
#include "replica/data_messages.h"
#include "storage/shard_writer.h"

namespace nearcut {
namespace {

class ReplicaCompletion {
 public:
  ReplicaCompletion(const ShardCopier::Dependencies& node, BlobService& blobs,
                    const IngestAttempt& attempt, WriteMeter& meter,
                    const std::stop_token& stop_token)
      : node_(node),
        blobs_(blobs),
        store_(node.store),
        attempt_(attempt),
        copier_(node, attempt.snapshot->placement, meter, stop_token,
                [this](std::size_t, const ShardKey&) { ++missing_count_; }) {}

  Result<std::int64_t> copy_uploads() {
    for (const std::size_t group_index : group_indices_) {
      NEARCUT_RETURN_IF_ERROR(copier_.add_absent_shards(group_index, dataset_, attempt_.extent));
    }
    NEARCUT_RETURN_IF_ERROR(copier_.commit_copies());
    for (const NodeId& id : copier_.get_unreachable_nodes()) {
      if (missing_count_ > 0 && !map_.list_node_groups(id).empty()) {
        return make_error(ErrorCode::unavailable, "cannot copy shards from node '{}'", id);
      }
    }
    NEARCUT_RETURN_IF_ERROR(store_.sync_generation(dataset_.uuid, attempt_.extent.generation));
    return missing_count_;
  }

  Status compact_tails() {
    if (attempt_.record.tail_extents().empty()) {
      return {};
    }
    const TimeExtent& compacted = find_extents(dataset_, attempt_.extent.time).front();
    ShardBatch batch(store_);
    for (const std::size_t group_index : group_indices_) {
      NEARCUT_RETURN_IF_ERROR(map_.visit_group_shards(
          group_index, dataset_, compacted, [&](const ShardDescriptor& shard) {
            return store_.contains_shard(shard.key) ? Status{}
                                                    : compact_shard(group_index, shard, batch);
          }));
    }
    NEARCUT_RETURN_IF_ERROR(batch.commit_shards());
    return store_.sync_generation(dataset_.uuid, compacted.generation);
  }

  Status write_metadata() {
    const auto& version_blob_ids = attempt_.record.version().blob_ids();
    std::set<std::string> blob_ids(version_blob_ids.begin(), version_blob_ids.end());
    if (attempt_.extent.time.begin > 0) {
      // Repair maintains the blobs that an append inherits, as it does the shards.
      for (const std::string& blob_id :
           attempt_.snapshot->get_dataset(dataset_.name).latest().blob_ids()) {
        blob_ids.erase(blob_id);
      }
    }
    std::erase_if(blob_ids, [this](const std::string& blob_id) {
      return !map_.groups[map_.get_group_index(blob_id)].has_replica(node_.node_id);
    });
    NEARCUT_RETURN_IF_ERROR(blobs_.replicate_blobs(blob_ids));
    FileBatch batch;
    for (const TimeExtent& extent : find_extents(dataset_, attempt_.extent.time)) {
      NEARCUT_RETURN_IF_ERROR(store_.add_zarr_metadata(dataset_, extent, batch));
    }
    return batch.commit_files();
  }

 private:
  Status compact_shard(std::size_t group_index, const ShardDescriptor& target, ShardBatch& batch) {
    std::vector<ShardDescriptor> tails;
    const auto add_tail = [&](const TimeExtent& extent) {
      tails.push_back(
          describe_shard(dataset_, target.key.variable_index, target.key.position, extent));
    };
    for (const ExtentRecord& extent : attempt_.record.tail_extents()) {
      add_tail(convert_to_extent(extent));
    }
    add_tail(attempt_.extent);
    NEARCUT_RETURN_IF_ERROR(copier_.check_running());
    if (merge_shards(tails, target, batch)) {
      return {};
    }
    // A local tail may be missing or corrupt.
    for (const ShardDescriptor& tail : tails) {
      NEARCUT_RETURN_IF_ERROR(copier_.add_shard(group_index, tail));
    }
    NEARCUT_RETURN_IF_ERROR(copier_.commit_copies());
    return merge_shards(tails, target, batch);
  }

  Status merge_shards(const std::vector<ShardDescriptor>& tails, const ShardDescriptor& target,
                      ShardBatch& batch) {
    // The indexes of the tails together are as large as the writer's.
    NEARCUT_ASSIGN_OR_RETURN(
        const Reservation reservation,
        node_.memory.reserve_bytes(2 * get_writer_memory_bytes(target), kIngestMemoryTimeout));
    std::vector<std::shared_ptr<const ShardFile>> files;
    std::vector<ShardInput> inputs;
    for (const ShardDescriptor& tail : tails) {
      NEARCUT_ASSIGN_OR_RETURN(files.emplace_back(), store_.open_shard(tail.key));
      inputs.push_back(files.back()->get_input());
    }
    NEARCUT_ASSIGN_OR_RETURN(StagedShard staged, store_.stage_shard(target.key));
    NEARCUT_ASSIGN_OR_RETURN(auto writer, ShardWriter::create(target, staged.get_output()));
    NEARCUT_RETURN_IF_ERROR(writer.add_shards(inputs));
    NEARCUT_RETURN_IF_ERROR(writer.finish());
    return batch.add_shard(std::move(staged), target);
  }

  const ShardCopier::Dependencies& node_;
  BlobService& blobs_;
  SegmentStore& store_;
  const IngestAttempt& attempt_;
  const Dataset& dataset_ = *attempt_.dataset;
  const PlacementMap& map_ = *attempt_.snapshot->placement;
  const std::vector<std::size_t> group_indices_ = map_.list_node_groups(node_.node_id);
  std::int64_t missing_count_ = 0;
  ShardCopier copier_;
};

}  // namespace

Result<std::int64_t> complete_replicas(const ShardCopier::Dependencies& node, BlobService& blobs,
                                       const IngestAttempt& attempt, WriteMeter& meter,
                                       const std::stop_token& stop_token) {
  ReplicaCompletion completion(node, blobs, attempt, meter, stop_token);
  NEARCUT_ASSIGN_OR_RETURN(const std::int64_t missing_count, completion.copy_uploads());
  if (missing_count == 0) {
    NEARCUT_RETURN_IF_ERROR(completion.compact_tails());
    NEARCUT_RETURN_IF_ERROR(completion.write_metadata());
  }
  return missing_count;
}

}  // namespace nearcut
