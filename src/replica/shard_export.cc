#include "replica/shard_export.h"

#include <algorithm>

#include "replica/data_messages.h"

namespace nearcut {
namespace {

struct FileRead {
  DiskFile file;
  int shard_index = 0;
  std::size_t byte_count = 0;
};

bool verify_contents(const ShardFile& file, const BadShardHandler& report_bad_shard) {
  const Result<ShardDescriptor> verified = verify_shard(file.get_input());
  if (!verified) {
    report_bad_shard(file.get_metadata().descriptor, verified.error());
  }
  return verified.has_value();
}

RpcResponse read_shard_sizes(SegmentStore& store, const ShardRequest& request,
                             const BadShardHandler& report_bad_shard) {
  ShardResponse response;
  for (const ShardRequest::Key& key : request.keys()) {
    const ShardKey shard_key = decode_shard_key(key);
    const auto file = store.open_shard(shard_key);
    const bool is_readable =
        file && store.contains_shard(shard_key) &&
        (!request.verifies_contents() || verify_contents(**file, report_bad_shard));
    response.add_sizes(is_readable ? (*file)->get_size() : 0);
  }
  return {.header = response.SerializeAsString()};
}

/// Submits the reads of all files together, so that a busy disk delays the piece once, and not once
/// per file (journal/repair-syncs.md).
Result<RpcResponse> read_shard_piece(SegmentStore& store, const ShardRequest& request) {
  ShardResponse response;
  std::vector<FileRead> reads;
  std::size_t piece_bytes = 0;
  for (int index = 0; index < request.keys_size() && piece_bytes < kShardPieceBytes; ++index) {
    Result<DiskFile> file = store.open_raw_shard(decode_shard_key(request.keys(index)));
    if (!file && file.error().code == ErrorCode::unavailable) {
      // A node without a healthy disk is like an unreachable one: it may still have the shard.
      NEARCUT_RETURN_IF_ERROR(store.get_disks().find_healthy_disk());
    }
    const std::uint64_t size = file ? file->get_size() : 0;
    if (size <= request.offset()) {
      response.add_sizes(0);
      continue;
    }
    response.add_sizes(size);
    const std::size_t byte_count =
        std::min(size - request.offset(), kShardPieceBytes - piece_bytes);
    file->prefetch_ranges(file->plan_read_ahead(request.offset(), byte_count));
    reads.push_back({*std::move(file), index, byte_count});
    piece_bytes += byte_count;
  }
  NEARCUT_RETURN_IF_ERROR(store.throttle_read(piece_bytes));
  Block payload(piece_bytes);
  std::size_t payload_bytes = 0;
  for (const auto& [file, shard_index, byte_count] : reads) {
    if (file.load_ranges(file.plan_read_ahead(request.offset(), byte_count)) &&
        file.read_at(request.offset(), payload.get_bytes().subspan(payload_bytes, byte_count))) {
      payload_bytes += byte_count;
    } else {
      response.set_sizes(shard_index, 0);
    }
  }
  payload.truncate(payload_bytes);
  return RpcResponse{.header = response.SerializeAsString(), .payload = std::move(payload)};
}

}  // namespace

Result<RpcResponse> serve_shard_request(SegmentStore& store, const IncomingMessage& message,
                                        const BadShardHandler& report_bad_shard) {
  NEARCUT_ASSIGN_OR_RETURN(const auto request, parse_header<ShardRequest>(message));
  return request.is_size_only() ? read_shard_sizes(store, request, report_bad_shard)
                                : read_shard_piece(store, request);
}

}  // namespace nearcut
