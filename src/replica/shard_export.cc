#include "replica/shard_export.h"

#include <algorithm>

#include "replica/data_messages.h"
#include "replica/shard_verification.h"

namespace nearcut {
namespace {

struct FileRead {
  DiskFile file;
  int shard_index = 0;
  std::size_t byte_count = 0;
};

/// The shards of a failed disk are restored only after the repair delay.
void report_file_error(const BadShardKeyHandler& report_bad_shard, const ShardKey& key,
                       const Error& error) {
  if (error.code != ErrorCode::unavailable) {
    report_bad_shard(key);
  }
}

Result<std::uint64_t> read_shard_size(SegmentStore& store, const ShardKey& key,
                                      bool verifies_contents) {
  NEARCUT_ASSIGN_OR_RETURN(const auto file, store.open_shard(key));
  if (!store.contains_shard(key)) {
    return make_error(ErrorCode::unavailable, "the shard is on a failed disk");
  }
  if (verifies_contents) {
    ReadMeter unlimited_meter(0);
    NEARCUT_RETURN_IF_ERROR(verify_stored_file(*file, unlimited_meter, {}));
  }
  return file->get_size();
}

RpcResponse read_shard_sizes(SegmentStore& store, const ShardRequest& request,
                             const BadShardKeyHandler& report_bad_shard) {
  ShardResponse response;
  for (const ShardRequest::Key& key : request.keys()) {
    const ShardKey shard_key = decode_shard_key(key);
    const auto size = read_shard_size(store, shard_key, request.verifies_contents());
    if (!size) {
      report_file_error(report_bad_shard, shard_key, size.error());
    }
    response.add_sizes(size.value_or(0));
  }
  return {.header = response.SerializeAsString()};
}

/// Submits the reads of all files together, so that a busy disk delays the piece once, and not once
/// per file (journal/design/repair-syncs.md).
Result<RpcResponse> read_shard_piece(SegmentStore& store, const ShardRequest& request,
                                     const BadShardKeyHandler& report_bad_shard) {
  ShardResponse response;
  std::vector<FileRead> reads;
  std::size_t piece_bytes = 0;
  for (int index = 0; index < request.keys_size() && piece_bytes < kShardPieceBytes; ++index) {
    const ShardKey key = decode_shard_key(request.keys(index));
    Result<DiskFile> file = store.open_raw_shard(key);
    if (!file && file.error().code == ErrorCode::unavailable) {
      // A node without a healthy disk is like an unreachable one: it may still have the shard.
      NEARCUT_RETURN_IF_ERROR(store.get_disks().find_healthy_disk());
    }
    const std::uint64_t size = file ? file->get_size() : 0;
    if (size <= request.offset()) {
      report_file_error(report_bad_shard, key, file ? Error{ErrorCode::data_loss} : file.error());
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
  for (const FileRead& read : reads) {
    const MutableByteSpan destination = payload.get_bytes().subspan(payload_bytes, read.byte_count);
    const Status status =
        read.file.load_ranges(read.file.plan_read_ahead(request.offset(), read.byte_count))
            .and_then([&] { return read.file.read_at(request.offset(), destination); });
    if (status) {
      payload_bytes += read.byte_count;
    } else {
      report_file_error(report_bad_shard, decode_shard_key(request.keys(read.shard_index)),
                        status.error());
      response.set_sizes(read.shard_index, 0);
    }
  }
  payload.truncate(payload_bytes);
  return RpcResponse{.header = response.SerializeAsString(), .payload = std::move(payload)};
}

}  // namespace

Result<RpcResponse> serve_shard_request(SegmentStore& store, const IncomingMessage& message,
                                        const BadShardKeyHandler& report_bad_shard) {
  NEARCUT_ASSIGN_OR_RETURN(const auto request, parse_header<ShardRequest>(message));
  return request.is_size_only() ? read_shard_sizes(store, request, report_bad_shard)
                                : read_shard_piece(store, request, report_bad_shard);
}

}  // namespace nearcut
