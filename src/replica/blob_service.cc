#include "replica/blob_service.h"

#include <algorithm>
#include <random>
#include <span>

#include "base/hash.h"
#include "base/text.h"
#include "catalog/records/placement_transactions.h"
#include "replica/data_messages.h"
#include "replica/data_service.h"
#include "service/blocking_handler.h"

namespace nearcut {
namespace {

constexpr std::int64_t kMaxUndividedKeyCount = 8192;
constexpr std::chrono::seconds kSearchTimeout{2};
/// The blobs that one sender has in flight. A node stores those that it gets with shared syncs.
constexpr std::size_t kMaxPendingBlobCount = 128;
constexpr std::size_t kMaxPendingBlobBytes = kMebibyte;
/// Extends the timeout, because a small batch syncs each file.
constexpr std::chrono::milliseconds kTimeoutPerBlob{250};

bool is_corruption(const Error& error) {
  return error.code == ErrorCode::data_loss || error.code == ErrorCode::io_error;
}

}  // namespace

BlobService::BlobService(Rpc& rpc, const Membership& membership, const DiskSet& disks,
                         DataCatalog& catalog, HedgedCaller& caller, MemoryBudget& response_memory)
    : rpc_(rpc),
      membership_(membership),
      catalog_(catalog),
      caller_(caller),
      store_(disks),
      responses_(response_memory, std::bind_front(&BlobService::read_local_blob, this)) {
  rpc.set_handler(kPutBlob, [this](IncomingMessage request, Rpc::Responder respond) {
    std::unique_lock lock(mutex_);
    pending_writes_.push_back({std::move(request), std::move(respond)});
    lock.unlock();
    write_pool_.post([this] { write_pending_blobs(); });
  });
  set_blocking_handler(
      rpc, kGetBlob, pool_, [this](const IncomingMessage& request) -> Result<RpcResponse> {
        NEARCUT_ASSIGN_OR_RETURN(auto payload, responses_.acquire_payload(request.header));
        return RpcResponse{.payload = std::move(payload), .lane = Lane::interactive};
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
        snapshot, *membership_.get_members(), [&](PlacementMap& map) {
          return exclude_nodes(map, unreachable, *membership_.get_members());
        });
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
  const auto is_holder = [&](const NodeId& id) { return std::ranges::count(holders, id) > 0; };
  std::vector<NodeId> live_holders;
  std::ranges::copy_if(sources, std::back_inserter(live_holders), is_holder);
  std::erase_if(sources, is_holder);
  // Holders are slow when all nodes ask them, and searches by all nodes would connect every pair.
  bool has_slow_holder = false;
  for (const std::vector<NodeId>* ids : {&live_holders, &sources}) {
    if (has_slow_holder) {
      break;
    }
    for (auto& response : rpc_.call_all_and_wait(*ids, kGetBlob, blob_id, kSearchTimeout)) {
      if (response) {
        return std::move(response);
      }
      const ErrorCode error_code = response.error().code;
      has_slow_holder |= error_code == ErrorCode::unavailable;
      if (error_code != ErrorCode::not_found && error_code != ErrorCode::data_loss) {
        code = ErrorCode::unavailable;
      }
    }
  }
  const auto members = membership_.get_members();
  // Every gateway has a copy, so concurrent requests would receive one from each.
  std::vector<NodeId> gateway_ids;
  for (const Member& member : *members) {
    if (member.role == NodeRole::compute && member.is_live) {
      gateway_ids.push_back(member.id);
    }
  }
  std::ranges::shuffle(gateway_ids, std::random_device());
  for (const NodeId& id : gateway_ids) {
    if (auto response =
            rpc_.call_and_wait(id, {.type = kGetBlob, .header = blob_id}, kSearchTimeout)) {
      return response;
    }
  }
  return tl::make_unexpected(Error{code});
}

Result<std::set<NodeId>> BlobService::send_blobs(const PlacementMap& map,
                                                 const std::vector<std::string_view>& blobs) {
  std::set<NodeId> unreachable;
  for (std::span remaining_blobs(blobs); !remaining_blobs.empty();) {
    std::vector<std::pair<NodeId, OutgoingMessage>> requests;
    std::vector<NodeId> recipients;
    // The first blobs go one by one, so that a slow node gets no backlog before it is skipped.
    const std::size_t max_count = std::clamp<std::size_t>(
        (blobs.size() - remaining_blobs.size()) / 4, 1, kMaxPendingBlobCount);
    std::vector<const PlacementGroup*> groups;
    for (std::size_t sent_bytes = 0;
         !remaining_blobs.empty() && sent_bytes < kMaxPendingBlobBytes && groups.size() < max_count;
         remaining_blobs = remaining_blobs.subspan(1)) {
      const std::string_view blob = remaining_blobs.front();
      if (blob.size() > kMaxBlobBytes) {
        return make_error(ErrorCode::invalid_argument, "blob_bytes={} exceeds the limit of {}",
                          blob.size(), kMaxBlobBytes);
      }
      const auto block = std::make_shared<Block>(copy_to_block(as_byte_span(blob)));
      groups.push_back(&map.groups[map.get_group_index(compute_sha256(block->get_bytes()))]);
      sent_bytes += blob.size();
      for (const NodeId& id : groups.back()->replicas) {
        if (!unreachable.contains(id)) {
          requests.emplace_back(id, OutgoingMessage{.type = kPutBlob, .payload = block});
          recipients.push_back(id);
        }
      }
    }
    const auto responses = rpc_.call_all_and_wait(
        std::move(requests), kWriteRequestTimeout + kTimeoutPerBlob * (std::ssize(groups) - 1));
    for (std::size_t index = 0; index < responses.size(); ++index) {
      const NodeId& id = recipients[index];
      const Result<IncomingMessage>& response = responses[index];
      if (!response && response.error().code != ErrorCode::unavailable) {
        return make_error(response.error().code, "node '{}': {}", id, response.error().message);
      }
      if (!response) {
        unreachable.insert(id);
      }
    }
    for (const PlacementGroup* group : groups) {
      if (std::ranges::all_of(group->replicas,
                              [&](const NodeId& id) { return unreachable.contains(id); })) {
        return make_error(ErrorCode::unavailable, "the storage nodes [{}] are all unreachable",
                          join_names(group->replicas));
      }
    }
  }
  return unreachable;
}

void BlobService::write_pending_blobs() {
  std::unique_lock lock(mutex_);
  const std::vector<PendingWrite> writes = std::exchange(pending_writes_, {});
  lock.unlock();
  if (writes.empty()) {
    return;
  }
  FileBatch batch;
  std::vector<Status> statuses;
  statuses.reserve(writes.size());
  for (const PendingWrite& write : writes) {
    statuses.push_back(store_.stage_blob(as_string_view(write.request.payload.get_bytes()), batch));
  }
  const Status commit_status = store_.commit_blobs(batch);
  for (std::size_t index = 0; index < writes.size(); ++index) {
    writes[index].respond(
        (statuses[index] ? commit_status : statuses[index]).map([] { return RpcResponse{}; }));
  }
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

Status BlobService::mirror_blobs(bool should_delete_unused) {
  // The ids of a large catalog are compared in parts, by their first digit.
  const bool is_large = catalog_.get_snapshot()->state.get_key_count() > kMaxUndividedKeyCount;
  Status last_failure;
  for (int digit = 0; digit < (is_large ? 16 : 1); ++digit) {
    const std::string prefix = is_large ? fmt::format("{:x}", digit) : "";
    std::set<std::string> absent_ids = catalog_.get_snapshot()->list_committed_blob_ids(
        [&](const std::string& id) { return id.starts_with(prefix); });
    for (const std::string& blob_id : store_.list_blob_ids(prefix)) {
      if (absent_ids.erase(blob_id) == 0 && should_delete_unused) {
        store_.delete_unused_blob(blob_id, std::chrono::file_clock::now());
      }
    }
    if (Status status = replicate_blobs(absent_ids); !status) {
      last_failure = std::move(status);
    }
  }
  return last_failure;
}

}  // namespace nearcut
