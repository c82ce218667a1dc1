#include "replica/shard_copier.h"

#include <algorithm>
#include <deque>
#include <map>

#include "base/background_pacer.h"
#include "base/log.h"
#include "replica/data_messages.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxQueuedShardCount = 512;
/// A busy hard disk must be able to open this many files within kFetchTimeout.
constexpr std::size_t kMaxShardsPerRequest = 64;
constexpr std::chrono::seconds kFetchTimeout{10};
/// Further requests for one shard, so that the source's disk, the link and this node work at once.
constexpr std::size_t kMaxReadAheadPieceCount = 3;

/// Makes `source` verify and repair its file, which it sends without reading its checksums.
void request_verification(Rpc& rpc, const NodeId& source, const ShardKey& key) {
  ShardRequest request;
  request.set_is_size_only(true);
  request.set_verifies_contents(true);
  add_shard_key(request, key);
  rpc.call(source, {kFetchShards, request.SerializeAsString()}, kFetchTimeout, [](const auto&) {});
}

}  // namespace

struct ShardCopier::Piece {
  ShardResponse response;
  Block bytes;
};

ShardCopier::ShardCopier(Dependencies dependencies, std::shared_ptr<const PlacementMap> map,
                         WriteMeter& meter, std::stop_token stop_token,
                         MissingShardHandler on_missing_shard)
    : node_(std::move(dependencies)),
      map_(std::move(map)),
      meter_(meter),
      stop_token_(std::move(stop_token)),
      on_missing_shard_(std::move(on_missing_shard)),
      batch_(node_.store) {}

Status ShardCopier::add_absent_shards(std::size_t group_index, const Dataset& dataset,
                                      const TimeExtent& extent) {
  NEARCUT_RETURN_IF_ERROR(check_running());
  return map_->visit_group_shards(group_index, dataset, extent, [&](const ShardDescriptor& shard) {
    return add_absent_shard(group_index, shard);
  });
}

Status ShardCopier::add_absent_shard(std::size_t group_index, const ShardDescriptor& shard) {
  return node_.store.contains_shard(shard.key) ? Status{} : queue_shard({group_index, shard});
}

Status ShardCopier::add_shard(std::size_t group_index, const ShardDescriptor& shard) {
  return queue_shard({group_index, shard, /*replaces_file=*/true});
}

Status ShardCopier::queue_shard(QueuedShard shard) {
  queue_.push_back(std::move(shard));
  return queue_.size() < kMaxQueuedShardCount ? Status{} : copy_queued_shards();
}

Status ShardCopier::commit_copies() {
  Status status = copy_queued_shards();
  NEARCUT_RETURN_IF_ERROR(batch_.commit_shards());
  return status;
}

Status ShardCopier::check_running() const {
  if (stop_token_.stop_requested() || node_.store.get_disks().get_epoch() != disk_epoch_ ||
      node_.catalog.get_snapshot()->placement->epoch != map_->epoch) {
    return make_error(ErrorCode::cancelled, "copying for placement_epoch={} was stopped",
                      map_->epoch);
  }
  return {};
}

Status ShardCopier::copy_queued_shards() {
  for (std::size_t source_index = 0; !queue_.empty(); ++source_index) {
    std::map<NodeId, std::vector<QueuedShard>> shards_by_source;
    for (QueuedShard& shard : std::exchange(queue_, {})) {
      const std::vector<NodeId> sources = list_sources(shard.group_index);
      if (source_index < sources.size()) {
        shards_by_source[sources[source_index]].push_back(std::move(shard));
      } else {
        on_missing_shard_(shard.group_index, shard.descriptor.key);
      }
    }
    // Each node starts after its own id, so nodes that copy together ask different sources.
    while (!shards_by_source.empty()) {
      const auto next = shards_by_source.upper_bound(node_.node_id);
      const auto entry = shards_by_source.extract(
          next == shards_by_source.end() ? shards_by_source.begin() : next);
      NEARCUT_RETURN_IF_ERROR(copy_from_node(entry.key(), entry.mapped()));
    }
  }
  return {};
}

std::vector<NodeId> ShardCopier::list_sources(std::size_t group_index) const {
  std::vector<NodeId> sources = map_->groups[group_index].get_holders();
  std::erase(sources, node_.node_id);
  const auto excluded_sources = std::ranges::stable_partition(
      sources, [this](const NodeId& id) { return !map_->excluded_nodes.contains(id); });
  if (std::none_of(sources.begin(), excluded_sources.begin(),
                   [this](const NodeId& id) { return unreachable_nodes_.contains(id); })) {
    std::ranges::copy_if(fallback_ids_, std::back_inserter(sources), [&](const NodeId& id) {
      return !map_->groups[group_index].has_holder(id);
    });
  }
  return sources;
}

Status ShardCopier::copy_from_node(const NodeId& source, std::span<const QueuedShard> shards) {
  while (!shards.empty() && !unreachable_nodes_.contains(source)) {
    // The first piece, and either a later piece or the chunk that is being verified.
    NEARCUT_ASSIGN_OR_RETURN(
        const Reservation reservation,
        node_.memory.reserve_bytes(2 * kShardPieceBytes, kIngestMemoryTimeout));
    NEARCUT_RETURN_IF_ERROR(check_running());
    const auto start_time = std::chrono::steady_clock::now();
    const auto requested_shards = shards.first(std::min(shards.size(), kMaxShardsPerRequest));
    const Result<Piece> piece = receive_piece(
        source, request_piece(source, requested_shards, /*offset=*/0), requested_shards.size());
    if (!piece) {
      break;
    }
    ByteSpan bytes = piece->bytes.get_bytes();
    bool has_progress = false;
    for (const std::uint64_t size : piece->response.sizes()) {
      const ByteSpan first_bytes = bytes.first(std::min(size, bytes.size()));
      NEARCUT_ASSIGN_OR_RETURN(const bool is_stored,
                               store_shard(source, shards.front(), size, first_bytes));
      if (!is_stored) {
        queue_.push_back(shards.front());
      }
      bytes = bytes.subspan(first_bytes.size());
      shards = shards.subspan(1);
      has_progress |= is_stored;
    }
    if (has_progress && on_progress_) {
      NEARCUT_RETURN_IF_ERROR(on_progress_(start_time));
    }
  }
  queue_.insert(queue_.end(), shards.begin(), shards.end());
  return {};
}

Rpc::PendingResponse ShardCopier::request_piece(const NodeId& source,
                                                std::span<const QueuedShard> shards,
                                                std::uint64_t offset) {
  ShardRequest request;
  request.set_offset(offset);
  request.set_yields_to_queries(meter_.bytes.yields_to_queries());
  for (const QueuedShard& shard : shards) {
    add_shard_key(request, shard.descriptor.key);
  }
  return node_.rpc.start_call(
      source, {.type = kFetchShards, .header = request.SerializeAsString()},
      request.yields_to_queries() ? kFetchTimeout + BackgroundPacer::kMaxDelay : kFetchTimeout);
}

Result<ShardCopier::Piece> ShardCopier::receive_piece(const NodeId& source,
                                                      Rpc::PendingResponse pending_response,
                                                      std::size_t shard_count) {
  Result<IncomingMessage> message =
      node_.rpc.wait_for_response(source, std::move(pending_response));
  if (!message) {
    log_warning("cannot copy shards from node '{}': {}", source, message.error().message);
    unreachable_nodes_.insert(source);
    return make_error(ErrorCode::unavailable, "{}", message.error().message);
  }
  NEARCUT_ASSIGN_OR_RETURN(auto response, parse_header<ShardResponse>(*message));
  if (response.sizes().empty() || std::cmp_greater(response.sizes_size(), shard_count)) {
    return make_error(ErrorCode::data_loss, "node '{}' sent {} sizes for {} shards", source,
                      response.sizes_size(), shard_count);
  }
  meter_.bytes.pace_read(message->payload.size(), stop_token_);
  return Piece{std::move(response), std::move(message->payload)};
}

Result<bool> ShardCopier::copy_remaining_pieces(const NodeId& source, const QueuedShard& shard,
                                                StagedShard& staged, std::uint64_t offset,
                                                std::uint64_t size) {
  // Ingests keep half of the pool.
  constexpr std::size_t kReadAheadBytes = kMaxReadAheadPieceCount * kShardPieceBytes;
  const bool has_spare_memory =
      node_.memory.get_available_bytes() >= node_.memory.get_limit_bytes() / 2 + kReadAheadBytes;
  const auto read_ahead_memory = node_.memory.reserve_bytes(has_spare_memory ? kReadAheadBytes : 0);
  const std::size_t max_pending_count =
      has_spare_memory && read_ahead_memory ? 1 + kMaxReadAheadPieceCount : 1;
  std::deque<Rpc::PendingResponse> pending_responses;
  for (std::uint64_t request_offset = offset; offset < size; offset += kShardPieceBytes) {
    NEARCUT_RETURN_IF_ERROR(check_running());
    for (; request_offset < size && pending_responses.size() < max_pending_count;
         request_offset += kShardPieceBytes) {
      pending_responses.push_back(request_piece(source, {&shard, 1}, request_offset));
    }
    const Result<Piece> piece =
        receive_piece(source, std::move(pending_responses.front()), /*shard_count=*/1);
    pending_responses.pop_front();
    if (!piece || piece->bytes.size() != std::min(size - offset, kShardPieceBytes)) {
      return false;
    }
    NEARCUT_RETURN_IF_ERROR(staged.write_at(offset, piece->bytes.get_bytes()));
  }
  return true;
}

Result<bool> ShardCopier::store_shard(const NodeId& source, const QueuedShard& shard,
                                      std::uint64_t size, ByteSpan first_bytes) {
  if (size == 0) {
    return false;
  }
  // An open ingest uploads shards while they are queued, and a second copy could fill the disk.
  if (!shard.replaces_file && node_.store.contains_shard(shard.descriptor.key)) {
    return true;
  }
  if (size > get_max_shard_bytes(shard.descriptor)) {
    request_verification(node_.rpc, source, shard.descriptor.key);
    return false;
  }
  NEARCUT_ASSIGN_OR_RETURN(StagedShard staged, node_.store.stage_shard(shard.descriptor.key, size));
  NEARCUT_RETURN_IF_ERROR(staged.write_at(0, first_bytes));
  NEARCUT_ASSIGN_OR_RETURN(const bool is_complete,
                           copy_remaining_pieces(source, shard, staged, first_bytes.size(), size));
  if (!is_complete) {
    return false;
  }
  const Status status = batch_.add_shard(std::move(staged), shard.descriptor);
  if (!status && (status.error().code == ErrorCode::data_loss ||
                  status.error().code == ErrorCode::failed_precondition)) {
    request_verification(node_.rpc, source, shard.descriptor.key);
    return false;
  }
  NEARCUT_RETURN_IF_ERROR(status);
  ++meter_.shard_count;
  return true;
}

Result<std::pair<Reservation, Reservation>> reserve_rewrite_memory(
    const ShardCopier::Dependencies& node, std::size_t byte_count) {
  const std::size_t pool_bytes = std::min(byte_count, node.memory.get_limit_bytes());
  NEARCUT_ASSIGN_OR_RETURN(Reservation reservation,
                           node.memory.reserve_bytes(pool_bytes, kIngestMemoryTimeout));
  NEARCUT_ASSIGN_OR_RETURN(
      Reservation overflow_reservation,
      byte_count > pool_bytes
          ? node.overflow_memory.reserve_bytes(byte_count - pool_bytes, kIngestMemoryTimeout)
          : Reservation());
  return std::pair(std::move(reservation), std::move(overflow_reservation));
}

}  // namespace nearcut
