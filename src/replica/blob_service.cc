#include "replica/blob_service.h"

#include "base/hash.h"
#include "catalog/placement_transactions.h"
#include "replica/data_messages.h"
#include "replica/data_service.h"
#include "service/blocking_handler.h"

namespace nearcut {

BlobService::BlobService(Rpc& rpc, const Membership& membership, const DiskSet& disks,
                         DataCatalog& catalog, HedgedCaller& caller)
    : rpc_(rpc), membership_(membership), catalog_(catalog), caller_(caller), store_(disks) {
  set_blocking_handler(
      rpc, kPutBlob, pool_, [this](const IncomingMessage& request) -> Result<RpcResponse> {
        NEARCUT_RETURN_IF_ERROR(store_.write_blob(as_string_view(request.payload.get_bytes())));
        return RpcResponse{};
      });
  set_blocking_handler(
      rpc, kGetBlob, pool_, [this](const IncomingMessage& request) -> Result<RpcResponse> {
        NEARCUT_ASSIGN_OR_RETURN(const std::string bytes, store_.read_blob(request.header));
        return RpcResponse{.payload = copy_to_block(as_byte_span(bytes)),
                           .lane = Lane::interactive};
      });
}

Result<std::string> BlobService::store_blob(std::string_view bytes) {
  const std::string blob_id = compute_sha256(as_byte_span(bytes));
  const std::string pin_key = get_pinned_blob_key(blob_id);
  NEARCUT_RETURN_IF_ERROR(update_placement(catalog_, membership_));
  std::set<NodeId> unreachable;
  const auto pin_or_exclude = [&](const DataSnapshot& snapshot) -> Result<Transaction> {
    NEARCUT_ASSIGN_OR_RETURN(unreachable, send_blobs(*snapshot.placement, {bytes}));
    if (unreachable.empty()) {
      return Transaction{.conditions = {snapshot.require_unchanged(get_placement_key())},
                         .puts = {{pin_key, ""}}};
    }
    return build_placement_transaction(
        snapshot, *membership_.get_members(),
        [&](PlacementMap& map) { return exclude_nodes(map, unreachable); });
  };
  do {
    NEARCUT_RETURN_IF_ERROR(catalog_.update_records(pin_or_exclude));
  } while (!unreachable.empty());
  return blob_id;
}

Result<std::string> BlobService::load_blob(const std::string& blob_id) {
  if (Result<std::string> bytes = store_.read_blob(blob_id)) {
    return bytes;
  }
  const auto map = catalog_.get_snapshot()->placement;
  if (map->groups.empty()) {
    return make_error(ErrorCode::unavailable, "cannot read blob {}: no placement map", blob_id);
  }
  return fetch_blob(map->groups[map->get_group_index(blob_id)].get_holders(), blob_id);
}

Result<std::string> BlobService::fetch_blob(std::vector<NodeId> sources,
                                            const std::string& blob_id) {
  const auto response = caller_.call_any(std::move(sources), kGetBlob, blob_id);
  if (!response) {
    return make_error(ErrorCode::unavailable, "no replica of blob {} can be read: {}", blob_id,
                      response.error().message);
  }
  if (compute_sha256(response->payload.get_bytes()) != blob_id) {
    return make_error(ErrorCode::data_loss, "blob {} from node '{}' is corrupt", blob_id,
                      response->sender);
  }
  return std::string(as_string_view(response->payload.get_bytes()));
}

Result<std::set<NodeId>> BlobService::send_blobs(const PlacementMap& map,
                                                 const std::vector<std::string_view>& blobs) {
  std::set<NodeId> unreachable;
  const auto is_unreachable = [&unreachable](const NodeId& id) { return unreachable.contains(id); };
  for (const std::string_view blob : blobs) {
    if (blob.size() > kMaxBlobBytes) {
      return make_error(ErrorCode::invalid_argument, "blob_bytes={} exceeds the limit of {}",
                        blob.size(), kMaxBlobBytes);
    }
    const auto block = std::make_shared<Block>(copy_to_block(as_byte_span(blob)));
    const auto& replicas =
        map.groups[map.get_group_index(compute_sha256(block->get_bytes()))].replicas;
    for (const NodeId& id : replicas) {
      if (is_unreachable(id)) {
        continue;
      }
      const auto response =
          rpc_.call_and_wait(id, {.type = kPutBlob, .payload = block}, kWriteRequestTimeout);
      if (!response && response.error().code != ErrorCode::unavailable) {
        return make_error(response.error().code, "node '{}': {}", id, response.error().message);
      }
      if (!response) {
        unreachable.insert(id);
      }
    }
    if (std::ranges::all_of(replicas, is_unreachable)) {
      return make_error(ErrorCode::unavailable, "storage nodes '{}' and '{}' are both unreachable",
                        replicas[0], replicas[1]);
    }
  }
  return unreachable;
}

Status BlobService::replicate_blobs(const std::set<std::string>& blob_ids,
                                    const std::vector<NodeId>& fallback_sources) {
  FileBatch batch;
  Status last_failure;
  for (const std::string& blob_id : blob_ids) {
    if (store_.contains_blob(blob_id)) {
      continue;
    }
    Result<std::string> bytes = load_blob(blob_id);
    if (!bytes && !fallback_sources.empty()) {
      bytes = fetch_blob(fallback_sources, blob_id);
    }
    if (bytes) {
      NEARCUT_RETURN_IF_ERROR(store_.stage_blob(*bytes, batch));
    } else {
      last_failure = tl::make_unexpected(bytes.error());
    }
  }
  NEARCUT_RETURN_IF_ERROR(store_.commit_blobs(batch));
  return last_failure;
}

Status BlobService::mirror_blobs() {
  std::set<std::string> absent_ids = catalog_.get_snapshot()->list_committed_blob_ids();
  for (const std::string& blob_id : store_.list_blob_ids()) {
    if (absent_ids.erase(blob_id) == 0) {
      store_.delete_unused_blob(blob_id, std::chrono::file_clock::now());
    }
  }
  return replicate_blobs(absent_ids);
}

}  // namespace nearcut
