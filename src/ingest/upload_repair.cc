#include "ingest/upload_repair.h"

#include <algorithm>

#include "ingest/ingest_attempt.h"

namespace nearcut {

Status copy_missed_uploads(const ShardCopier::Dependencies& node, BlobService& blobs,
                           VersionResolver& resolver, WriteMeter& meter,
                           const std::stop_token& stop_token, const UploadCopyOptions& options) {
  const auto snapshot = node.catalog.get_snapshot();
  const PlacementMap& map = *snapshot->placement;
  std::vector<std::size_t> group_indices = map.list_node_groups(node.node_id);
  std::erase_if(group_indices, [&](std::size_t index) {
    return options.is_incoming_only && !map.groups[index].is_new_holder(node.node_id);
  });
  if (group_indices.empty()) {
    return {};
  }
  // A shard that no holder has is not uploaded yet.
  ShardCopier copier(node, snapshot->placement, meter, stop_token,
                     [](std::size_t, const ShardKey&) {});
  copier.set_progress_handler(options.on_progress);
  Status blob_status;
  const auto copy_attempt = [&](const IngestRecord& ingest) -> Status {
    NEARCUT_RETURN_IF_ERROR(copier.check_running());
    const auto attempt = load_ingest_attempt(node.catalog, resolver, ingest.extent().generation());
    if (!attempt) {
      // An attempt cannot be loaded before its blobs have arrived, or after it has ended.
      return {};
    }
    std::set<std::string> blob_ids;
    for (const std::string& blob_id : ingest.version().blob_ids()) {
      if (std::ranges::count(group_indices, map.get_group_index(blob_id)) > 0) {
        blob_ids.insert(blob_id);
      }
    }
    if (Status status = blobs.replicate_blobs(blob_ids); !status) {
      blob_status = std::move(status);
    }
    if (ingest.has_synthetic_seed()) {
      return {};
    }
    for (const std::size_t group_index : group_indices) {
      const auto copy_if_absent = [&](const ShardDescriptor& shard) -> Status {
        NEARCUT_RETURN_IF_ERROR(options.limit_rate ? options.limit_rate() : Status{});
        return copier.add_absent_shard(group_index, shard);
      };
      NEARCUT_RETURN_IF_ERROR(
          map.visit_group_shards(group_index, *attempt->dataset, attempt->extent, copy_if_absent));
    }
    return {};
  };
  Status status;
  for (const auto& [key, ingest] : snapshot->ingests) {
    status = status ? copy_attempt(ingest) : status;
  }
  // Also after an error, so that the next call does not copy the same shards again.
  NEARCUT_RETURN_IF_ERROR(copier.commit_copies());
  return status ? blob_status : status;
}

}  // namespace nearcut
