#include "ingest/upload_repair.h"

#include "ingest/ingest_attempt.h"

namespace nearcut {

Status copy_missed_uploads(const ShardCopier::Dependencies& node, BlobService& blobs,
                           VersionResolver& resolver, WriteMeter& meter,
                           const std::stop_token& stop_token,
                           const std::function<Status()>& limit_rate) {
  const auto snapshot = node.catalog.get_snapshot();
  const PlacementMap& map = *snapshot->placement;
  // A shard that no holder has is not uploaded yet.
  ShardCopier copier(node, snapshot->placement, meter, stop_token,
                     [](std::size_t, const ShardKey&) {});
  const auto copy_attempt = [&](const IngestAttempt& attempt) -> Status {
    std::set<std::string> blob_ids;
    for (const std::string& blob_id : attempt.record.version().blob_ids()) {
      if (map.groups[map.get_group_index(blob_id)].has_replica(node.node_id)) {
        blob_ids.insert(blob_id);
      }
    }
    NEARCUT_RETURN_IF_ERROR(blobs.replicate_blobs(blob_ids));
    if (attempt.record.has_synthetic_seed()) {
      return {};
    }
    for (const std::size_t group_index : map.list_node_groups(node.node_id)) {
      const auto copy_if_absent = [&](const ShardDescriptor& shard) -> Status {
        NEARCUT_RETURN_IF_ERROR(limit_rate());
        return node.store.contains_shard(shard.key) ? Status{}
                                                    : copier.add_shard(group_index, shard);
      };
      NEARCUT_RETURN_IF_ERROR(
          map.visit_group_shards(group_index, *attempt.dataset, attempt.extent, copy_if_absent));
    }
    return {};
  };
  Status last_failure;
  for (const auto& [key, ingest] : snapshot->ingests) {
    NEARCUT_RETURN_IF_ERROR(copier.check_running());
    // An attempt cannot be loaded before its blobs have arrived, or after it has ended.
    const auto attempt = load_ingest_attempt(node.catalog, resolver, ingest.extent().generation());
    if (Status status = attempt ? copy_attempt(*attempt) : Status{}; !status) {
      last_failure = std::move(status);
    }
  }
  NEARCUT_RETURN_IF_ERROR(copier.commit_copies());
  return last_failure;
}

}  // namespace nearcut
