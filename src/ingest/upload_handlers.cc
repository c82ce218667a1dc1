#include "ingest/upload_handlers.h"

#include "catalog/records/upload_format.h"
#include "grid/time_segments.h"
#include "ingest/ingest_attempt.h"
#include "replica/data_messages.h"
#include "replica/shard_batch.h"
#include "service/blocking_handler.h"
#include "service/path_parameters.h"

namespace nearcut {
namespace {

Result<ShardDescriptor> describe_upload(const IngestAttempt& attempt, const UploadHeader& header) {
  const Dataset& dataset = *attempt.dataset;
  const IndexRange times = get_segment_times(dataset, attempt.extent);
  const IndexRange ids{times.begin * get_tile_count(dataset), times.end * get_tile_count(dataset)};
  const auto segment_id = static_cast<std::int64_t>(header.segment_id);
  if (!ids.contains(segment_id) || header.variable_index >= dataset.variables.size() ||
      !find_stored_type(dataset, attempt.extent, header.variable_index)) {
    return make_error(ErrorCode::invalid_argument,
                      "the ingest has no shard with segment_id={} and variable_index={}",
                      header.segment_id, header.variable_index);
  }
  ShardDescriptor shard = describe_shard(dataset, header.variable_index,
                                         get_segment_position(dataset, segment_id), attempt.extent);
  if (header.shard_bytes > get_max_shard_bytes(shard)) {
    return make_error(ErrorCode::invalid_argument, "shard_bytes={} exceeds the possible {}",
                      header.shard_bytes, get_max_shard_bytes(shard));
  }
  return shard;
}

/// Streams the shards of one request to disk through a buffer of fixed size.
class ShardReceiver {
 public:
  ShardReceiver(SegmentStore& store, const IngestAttempt& attempt, HttpExchange& exchange)
      : store_(store), attempt_(attempt), exchange_(exchange), batch_(store) {}

  Status receive_single_shard() {
    UploadHeader header{.shard_bytes = exchange_.get_content_length()};
    NEARCUT_ASSIGN_OR_RETURN(header.segment_id, get_path_index(exchange_, "segment_id"));
    NEARCUT_ASSIGN_OR_RETURN(header.variable_index, get_path_index(exchange_, "variable_index"));
    NEARCUT_RETURN_IF_ERROR(receive_shard(header));
    return batch_.commit_shards();
  }

  Status receive_batch() {
    while (remaining_bytes_ > 0) {
      UploadHeader header;
      NEARCUT_RETURN_IF_ERROR(read_body(std::as_writable_bytes(std::span(&header, 1))));
      NEARCUT_RETURN_IF_ERROR(receive_shard(header));
    }
    return batch_.commit_shards();
  }

 private:
  Status read_body(MutableByteSpan destination) {
    if (destination.size() > remaining_bytes_) {
      return make_error(ErrorCode::invalid_argument, "the body of {} bytes ends within a shard",
                        exchange_.get_content_length());
    }
    remaining_bytes_ -= destination.size();
    return exchange_.read_body(destination);
  }

  Status receive_shard(const UploadHeader& header) {
    NEARCUT_ASSIGN_OR_RETURN(const ShardDescriptor shard, describe_upload(attempt_, header));
    NEARCUT_ASSIGN_OR_RETURN(StagedShard staged, store_.stage_shard(shard.key, header.shard_bytes));
    for (std::uint64_t offset = 0; offset < header.shard_bytes; offset += buffer_.size()) {
      const MutableByteSpan piece =
          buffer_.get_bytes().first(std::min(header.shard_bytes - offset, buffer_.size()));
      NEARCUT_RETURN_IF_ERROR(read_body(piece));
      NEARCUT_RETURN_IF_ERROR(staged.write_at(offset, piece));
    }
    return batch_.add_shard(std::move(staged), shard);
  }

  SegmentStore& store_;
  const IngestAttempt& attempt_;
  HttpExchange& exchange_;
  ShardBatch batch_;
  Block buffer_{kShardPieceBytes};
  std::uint64_t remaining_bytes_ = exchange_.get_content_length();
};

Status receive_upload(const UploadHandlers& uploads, HttpExchange& exchange,
                      Status (ShardReceiver::*receive)()) {
  NEARCUT_ASSIGN_OR_RETURN(const IngestAttempt attempt,
                           load_ingest_attempt(uploads.catalog, uploads.resolver,
                                               exchange.get_path_parameter("generation")));
  NEARCUT_RETURN_IF_ERROR(
      find_permitted_ingest(*attempt.snapshot, attempt.extent.generation, exchange.get_user()));
  // The buffer, and the chunk that is being verified.
  const auto reservation = uploads.memory.reserve_bytes(2 * kShardPieceBytes, kWriteRequestTimeout);
  if (!reservation) {
    return make_error(ErrorCode::unavailable, "{}", reservation.error().message);
  }
  ShardReceiver receiver(uploads.store, attempt, exchange);
  return (receiver.*receive)();
}

Result<RpcResponse> list_segments(const UploadHandlers& uploads, const IncomingMessage& message) {
  NEARCUT_ASSIGN_OR_RETURN(const auto request, parse_header<ListSegmentsRequest>(message));
  NEARCUT_ASSIGN_OR_RETURN(
      const auto attempt,
      load_ingest_attempt(uploads.catalog, uploads.resolver, request.generation()));
  const Dataset& dataset = *attempt.dataset;
  SegmentList list;
  const auto add_if_complete = [&](const SegmentPosition& position) {
    for (std::size_t index = 0; index < dataset.variables.size(); ++index) {
      if (find_stored_type(dataset, attempt.extent, index) &&
          !uploads.store.contains_shard({dataset.uuid, request.generation(), index, position})) {
        return Status{};
      }
    }
    list.add_segment_ids(get_segment_id(dataset, position));
    return Status{};
  };
  const PlacementMap& map = *attempt.snapshot->placement;
  const IndexRange time =
      intersect_ranges(attempt.extent.time, {request.time_index(), request.time_index() + 1});
  for (const std::size_t group_index : map.list_node_groups(uploads.node_id)) {
    NEARCUT_RETURN_IF_ERROR(
        map.visit_group_segments(group_index, dataset, {time}, add_if_complete));
  }
  return RpcResponse{list.SerializeAsString()};
}

}  // namespace

void UploadHandlers::add_handlers(HttpServer& server, Rpc& rpc, ThreadPool& pool) const {
  server.add_route("POST", "/v1/ingests/{generation}/shards", Role::ingest,
                   [*this](HttpExchange& exchange) {
                     return receive_upload(*this, exchange, &ShardReceiver::receive_batch);
                   });
  server.add_route("PUT", "/v1/ingests/{generation}/shards/{segment_id}/{variable_index}",
                   Role::ingest, [*this](HttpExchange& exchange) {
                     return receive_upload(*this, exchange, &ShardReceiver::receive_single_shard);
                   });
  set_blocking_handler(rpc, kListSegments, pool, std::bind_front(list_segments, *this));
}

}  // namespace nearcut
