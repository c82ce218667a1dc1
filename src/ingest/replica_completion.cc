#include "ingest/replica_completion.h"

#include "catalog/records/data_transactions.h"
#include "ingest/shard_rewriter.h"
#include "replica/data_messages.h"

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

  [[nodiscard]] std::int64_t get_missing_count() const { return missing_count_; }

  Status copy_uploads() {
    for (const std::size_t group_index : group_indices_) {
      NEARCUT_RETURN_IF_ERROR(copier_.add_absent_shards(group_index, dataset_, attempt_.extent));
    }
    NEARCUT_RETURN_IF_ERROR(copier_.commit_copies());
    if (missing_count_ > 0) {
      NEARCUT_RETURN_IF_ERROR(check_unreachable_nodes(copier_.get_unreachable_nodes()));
    }
    NEARCUT_RETURN_IF_ERROR(store_.sync_generation(dataset_.uuid, attempt_.extent.generation));
    return {};
  }

  Status rewrite_segments(VersionResolver& resolver, ReplicaSources replicas) {
    std::vector<TimeExtent> extents;
    std::ranges::copy_if(dataset_.extents, std::back_inserter(extents),
                         [&](const TimeExtent& extent) {
                           return is_rewritten_by(extent, attempt_.extent.generation);
                         });
    if (extents.empty()) {
      return {};
    }
    NEARCUT_ASSIGN_OR_RETURN(
        const auto base,
        resolver.load_version(attempt_.snapshot->get_dataset(dataset_.name).latest(),
                              attempt_.record.change().first_time_index()));
    replicas.unreachable_nodes = &unreachable_nodes_;
    const ShardRewriter rewriter(replicas, attempt_, *base, node_.memory.get_limit_bytes());
    for (const TimeExtent& extent : extents) {
      ShardBatch batch(store_);
      const auto rewrite_if_absent = [&](const ShardDescriptor& shard) {
        return missing_count_ > 0 || store_.contains_shard(shard.key)
                   ? Status{}
                   : rewrite_shard(rewriter, extent, shard, batch);
      };
      for (const std::size_t group_index : group_indices_) {
        NEARCUT_RETURN_IF_ERROR(
            map_.visit_group_shards(group_index, dataset_, extent, rewrite_if_absent));
      }
      NEARCUT_RETURN_IF_ERROR(batch.commit_shards());
      NEARCUT_RETURN_IF_ERROR(store_.sync_generation(dataset_.uuid, extent.generation));
    }
    return {};
  }

  Status write_metadata() {
    const auto& version_blob_ids = attempt_.record.version().blob_ids();
    std::set<std::string> blob_ids(version_blob_ids.begin(), version_blob_ids.end());
    if (attempt_.record.has_change()) {
      // Repair maintains the blobs that a change inherits, as it does the shards.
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
    for (const TimeExtent& extent : dataset_.extents) {
      if (extent.generation.starts_with(attempt_.extent.generation)) {
        NEARCUT_RETURN_IF_ERROR(store_.add_zarr_metadata(dataset_, extent, batch));
      }
    }
    return batch.commit_files();
  }

 private:
  /// A shard is not lost while a replica is unreachable. The error makes the gateway exclude a
  /// node.
  Status check_unreachable_nodes(const std::set<NodeId>& node_ids) const {
    for (const NodeId& id : node_ids) {
      if (!map_.list_node_groups(id).empty()) {
        return make_error(ErrorCode::unavailable, "cannot copy shards from node '{}'", id);
      }
    }
    return {};
  }

  Status rewrite_shard(const ShardRewriter& rewriter, const TimeExtent& extent,
                       const ShardDescriptor& target, ShardBatch& batch) {
    NEARCUT_RETURN_IF_ERROR(copier_.check_running());
    NEARCUT_ASSIGN_OR_RETURN(
        const auto reservations,
        reserve_rewrite_memory(node_, rewriter.get_memory_bytes(extent, target)));
    NEARCUT_ASSIGN_OR_RETURN(StagedShard staged,
                             store_.stage_shard(target.key, get_max_shard_bytes(target)));
    NEARCUT_ASSIGN_OR_RETURN(
        auto writer,
        ShardWriter::create(target, staged.get_output(), staged.get_spool(),
                            choose_layer_rule(dataset_, target.key.variable_index, extent)));
    const Status status = rewriter.write_cells(extent, writer);
    NEARCUT_RETURN_IF_ERROR(check_unreachable_nodes(unreachable_nodes_));
    if (!status && status.error().code == ErrorCode::not_found) {
      // The upload belongs to other nodes, and to a part that has not finished.
      ++missing_count_;
      return {};
    }
    NEARCUT_RETURN_IF_ERROR(status);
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
  /// The holders that did not answer a failed read of the rewriter.
  std::set<NodeId> unreachable_nodes_;
  ShardCopier copier_;
};

}  // namespace

Result<std::int64_t> complete_replicas(const ShardCopier::Dependencies& node, BlobService& blobs,
                                       VersionResolver& resolver, const ReplicaSources& replicas,
                                       const IngestAttempt& attempt, WriteMeter& meter,
                                       const std::stop_token& stop_token) {
  ReplicaCompletion completion(node, blobs, attempt, meter, stop_token);
  NEARCUT_RETURN_IF_ERROR(completion.copy_uploads());
  NEARCUT_RETURN_IF_ERROR(completion.rewrite_segments(resolver, replicas));
  if (completion.get_missing_count() == 0) {
    NEARCUT_RETURN_IF_ERROR(completion.write_metadata());
  }
  return completion.get_missing_count();
}

}  // namespace nearcut
