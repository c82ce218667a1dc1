#include "replica/blob_service.h"

#include "base/hash.h"
#include "catalog/placement_transactions.h"
#include "replica/data_messages.h"
#include "replica/data_service.h"
#include "service/blocking_handler.h"

namespace nearcut {
namespace {

constexpr std::chrono::seconds kSearchTimeout{2};

bool is_corruption(const Error& error) {
  return error.code == ErrorCode::data_loss || error.code == ErrorCode::io_error;
}

}  // namespace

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
        NEARCUT_ASSIGN_OR_RETURN(const std::string bytes, read_local_blob(request.header));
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

Result<std::string> BlobService::read_local_blob(const std::string& blob_id) {
  Result<std::string> bytes = store_.read_blob(blob_id);
  if (!bytes && on_bad_blob_ &&
      (bytes.error().code == ErrorCode::not_found || is_corruption(bytes.error()))) {
    on_bad_blob_(blob_id);
  }
  return bytes;
}

Result<std::string> BlobService::load_blob(const std::string& blob_id) {
  Result<std::string> local_bytes = read_local_blob(blob_id);
  if (local_bytes) {
    return local_bytes;
  }
  const auto map = catalog_.get_snapshot()->placement;
  if (map->groups.empty()) {
    return make_error(ErrorCode::unavailable, "cannot read blob {}: no placement map", blob_id);
  }
  const std::vector<NodeId> holders = map->groups[map->get_group_index(blob_id)].get_holders();
  auto response = caller_.call_any(holders, kGetBlob, blob_id);
  if (!response) {
    const std::string cause = response.error().message;
    response = search_blob(holders, blob_id);
    if (!response) {
      return make_error(response.error().code, "no replica of blob {} can be read: {}", blob_id,
                        cause);
    }
  }
  if (compute_sha256(response->payload.get_bytes()) != blob_id) {
    return make_error(ErrorCode::data_loss, "blob {} from node '{}' is corrupt", blob_id,
                      response->sender);
  }
  std::string bytes(as_string_view(response->payload.get_bytes()));
  if (!on_bad_blob_ && is_corruption(local_bytes.error())) {
    // mirror_blobs() copies only absent blobs. After an error, the next read tries again.
    std::ignore = store_.write_blob(bytes);
  }
  return bytes;
}

Result<IncomingMessage> BlobService::search_blob(const std::vector<NodeId>& holders,
                                                 const std::string& blob_id) {
  std::vector<NodeId> sources = list_live_storage_nodes(membership_);
  const bool has_down_holder = std::ranges::any_of(
      holders, [&](const NodeId& id) { return std::ranges::count(sources, id) == 0; });
  ErrorCode code = has_down_holder ? ErrorCode::unavailable : ErrorCode::data_loss;
  for (auto& response : rpc_.call_all_and_wait(sources, kGetBlob, blob_id, kSearchTimeout)) {
    if (response) {
      return std::move(response);
    }
    if (response.error().code != ErrorCode::not_found &&
        response.error().code != ErrorCode::data_loss) {
      code = ErrorCode::unavailable;
    }
  }
  const auto members = membership_.get_members();
  std::vector<NodeId> gateways;
  for (const Member& member : *members) {
    if (member.role == NodeRole::compute && member.is_live) {
      gateways.push_back(member.id);
    }
  }
  for (auto& response : rpc_.call_all_and_wait(gateways, kGetBlob, blob_id, kSearchTimeout)) {
    if (response) {
      return std::move(response);
    }
  }
  return tl::make_unexpected(Error{code});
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

Status BlobService::replicate_blobs(const std::set<std::string>& blob_ids) {
  FileBatch batch;
  Status last_failure;
  for (const std::string& blob_id : blob_ids) {
    if (store_.contains_blob(blob_id)) {
      continue;
    }
    if (const Result<std::string> bytes = load_blob(blob_id)) {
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
