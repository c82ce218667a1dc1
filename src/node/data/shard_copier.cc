#include "node/data/shard_copier.h"

#include <algorithm>

#include "base/log.h"
#include "node/data/data_messages.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxShardsPerRequest = 256;
constexpr std::chrono::seconds kFetchTimeout{10};

}  // namespace

struct ShardCopier::Piece {
  ShardResponse response;
  Block bytes;
};

ShardCopier::ShardCopier(DataContext& data, SegmentStore& store,
                         std::shared_ptr<const PlacementMap> map, WriteMeter& meter,
                         std::stop_token stop_token)
    : data_(data),
      store_(store),
      map_(std::move(map)),
      meter_(meter),
      stop_token_(std::move(stop_token)),
      batch_(store) {}

Result<std::int64_t> ShardCopier::copy_missing_shards(std::size_t group_index,
                                                      const Dataset& dataset,
                                                      const TimeExtent& extent) {
  std::int64_t missing_count = 0;
  std::vector<ShardDescriptor> pending;
  const auto copy_pending = [&]() -> Status {
    NEARCUT_ASSIGN_OR_RETURN(const auto count,
                             copy_shards(group_index, std::exchange(pending, {})));
    missing_count += count;
    return {};
  };
  NEARCUT_RETURN_IF_ERROR(
      map_->visit_group_shards(group_index, dataset, extent, [&](const ShardDescriptor& shard) {
        if (!store_.contains_shard(shard.key)) {
          pending.push_back(shard);
        }
        return pending.size() < kMaxShardsPerRequest ? Status{} : copy_pending();
      }));
  NEARCUT_RETURN_IF_ERROR(copy_pending());
  return missing_count;
}

Result<std::int64_t> ShardCopier::copy_shards(std::size_t group_index,
                                              std::vector<ShardDescriptor> shards) {
  NEARCUT_RETURN_IF_ERROR(check_running());
  std::vector<NodeId> sources = map_->groups[group_index].get_holders();
  std::erase(sources, data_.node.self.id);
  std::ranges::stable_partition(
      sources, [this](const NodeId& id) { return !map_->excluded_nodes.contains(id); });
  for (const NodeId& source : sources) {
    NEARCUT_ASSIGN_OR_RETURN(shards, copy_from_node(source, shards));
  }
  return std::ssize(shards);
}

Status ShardCopier::check_running() const {
  if (stop_token_.stop_requested() ||
      data_.catalog.get_snapshot()->placement->epoch != map_->epoch) {
    return make_error(ErrorCode::cancelled, "copying for placement_epoch={} was stopped",
                      map_->epoch);
  }
  return {};
}

Result<std::vector<ShardDescriptor>> ShardCopier::copy_from_node(
    const NodeId& source, std::span<const ShardDescriptor> shards) {
  std::vector<ShardDescriptor> missing;
  while (!shards.empty() && !unreachable_nodes_.contains(source)) {
    // The first piece, and either a later piece or the chunk that is being verified.
    NEARCUT_ASSIGN_OR_RETURN(
        const Reservation reservation,
        data_.node.memory.ingest.reserve_bytes(2 * kShardPieceBytes, kIngestMemoryTimeout));
    NEARCUT_RETURN_IF_ERROR(check_running());
    const Result<Piece> piece = fetch_piece(source, shards, /*offset=*/0);
    if (!piece) {
      break;
    }
    ByteSpan bytes = piece->bytes.get_bytes();
    for (const std::uint64_t size : piece->response.sizes()) {
      const ByteSpan first_bytes = bytes.first(std::min(size, bytes.size()));
      const Status status = store_shard(source, shards.front(), size, first_bytes);
      if (!status && status.error().code != ErrorCode::data_loss) {
        return tl::make_unexpected(status.error());
      }
      if (!status) {
        missing.push_back(shards.front());
      }
      bytes = bytes.subspan(first_bytes.size());
      shards = shards.subspan(1);
    }
  }
  missing.insert(missing.end(), shards.begin(), shards.end());
  return missing;
}

Result<ShardCopier::Piece> ShardCopier::fetch_piece(const NodeId& source,
                                                    std::span<const ShardDescriptor> shards,
                                                    std::uint64_t offset) {
  ShardRequest request;
  request.set_offset(offset);
  for (const ShardDescriptor& shard : shards) {
    add_shard_key(request, shard.key);
  }
  Result<IncomingMessage> message = data_.node.rpc.call_and_wait(
      source, {.type = kFetchShards, .header = request.SerializeAsString()}, kFetchTimeout);
  if (!message) {
    log_warning("cannot copy shards from node '{}': {}", source, message.error().message);
    unreachable_nodes_.insert(source);
    return make_error(ErrorCode::data_loss, "{}", message.error().message);
  }
  NEARCUT_ASSIGN_OR_RETURN(auto response, parse_header<ShardResponse>(*message));
  if (response.sizes().empty() || response.sizes_size() > std::ssize(shards)) {
    return make_error(ErrorCode::data_loss, "node '{}' sent {} sizes for {} shards", source,
                      response.sizes_size(), shards.size());
  }
  sleep_unless_stopped(
      stop_token_, meter_.bytes.schedule_read(message->payload.size(), ReadMeter::Clock::now()));
  return Piece{std::move(response), std::move(message->payload)};
}

Status ShardCopier::store_shard(const NodeId& source, const ShardDescriptor& shard,
                                std::uint64_t size, ByteSpan first_bytes) {
  const auto make_unreadable_error = [&source] {
    return make_error(ErrorCode::data_loss, "node '{}' cannot read the shard", source);
  };
  if (size == 0) {
    return make_unreadable_error();
  }
  NEARCUT_ASSIGN_OR_RETURN(StagedShard staged, store_.stage_shard(shard.key));
  NEARCUT_RETURN_IF_ERROR(staged.write_at(0, first_bytes));
  for (std::uint64_t offset = first_bytes.size(); offset < size;) {
    NEARCUT_RETURN_IF_ERROR(check_running());
    NEARCUT_ASSIGN_OR_RETURN(const Piece piece, fetch_piece(source, {&shard, 1}, offset));
    if (piece.bytes.empty()) {
      return make_unreadable_error();
    }
    NEARCUT_RETURN_IF_ERROR(staged.write_at(offset, piece.bytes.get_bytes()));
    offset += piece.bytes.size();
  }
  NEARCUT_RETURN_IF_ERROR(batch_.add_shard(std::move(staged), shard));
  ++meter_.shard_count;
  return {};
}

}  // namespace nearcut
