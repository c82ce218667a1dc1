#include "replica/shard_verification.h"

#include <algorithm>

#include "storage/shard_chunks.h"

namespace nearcut {
namespace {

/// Decodes the chunk of the largest compressed frame. If its checksum is valid, a failure means
/// that another codec wrote it, and gives ErrorCode::failed_precondition like an unknown format
/// version.
Status check_frame_format(const ShardFile& file) {
  const ShardMetadata& metadata = file.get_metadata();
  const std::size_t chunk_bytes = metadata.descriptor.get_chunk_bytes();
  const FrameLocation& largest =
      *std::ranges::max_element(metadata.frames, {}, [&](FrameLocation frame) -> std::size_t {
        return frame.stored_bytes < chunk_bytes ? frame.stored_bytes : 0;
      });
  const std::int64_t chunk_index = metadata.get_chunk_index(&largest - metadata.frames.data());
  if (metadata.is_constant(chunk_index)) {
    return {};
  }
  const Block buffer = allocate_padded_block(get_max_stored_chunk_bytes(metadata.descriptor));
  NEARCUT_ASSIGN_OR_RETURN(const ByteSpan frames, read_chunk_frames(file.get_input(), metadata,
                                                                    chunk_index, buffer.data()));
  const Block values = allocate_padded_block(chunk_bytes);
  const auto result =
      decode_chunk(frames, get_element_bytes(metadata.descriptor.type), values.get_bytes());
  if (!result) {
    return make_error(ErrorCode::failed_precondition,
                      "the chunk at offset={} has an unknown codec: {}",
                      std::uint64_t{largest.offset}, result.error().message);
  }
  return {};
}

}  // namespace

Result<ShardDescriptor> verify_stored_file(const ShardFile& file, ReadMeter& meter,
                                           const std::stop_token& stop_token) {
  NEARCUT_RETURN_IF_ERROR(file.get_file().evict_cached_pages());
  const ShardInput input = file.get_input();
  const auto read_at = [&](std::uint64_t offset, MutableByteSpan destination) {
    meter.pace_read(destination.size(), stop_token);
    return input.read_at(offset, destination);
  };
  return verify_shard({file.get_size(), read_at});
}

Result<ShardDescriptor> verify_local_file(SegmentStore& store, const ShardKey& key,
                                          ReadMeter& meter, const std::stop_token& stop_token) {
  const DiskClientScope disk_client({IoClass::background});
  NEARCUT_ASSIGN_OR_RETURN(const auto file, store.open_shard(key));
  NEARCUT_ASSIGN_OR_RETURN(ShardDescriptor shard, verify_stored_file(*file, meter, stop_token));
  NEARCUT_RETURN_IF_ERROR(check_frame_format(*file));
  return shard;
}

Status verify_local_shard(SegmentStore& store, const ShardDescriptor& shard, ReadMeter& meter,
                          const std::stop_token& stop_token) {
  NEARCUT_ASSIGN_OR_RETURN(const ShardDescriptor actual,
                           verify_local_file(store, shard.key, meter, stop_token));
  return check_shard_identity(actual, shard);
}

Status verify_duplicates(SegmentStore& store, const ShardDescriptor& shard, ReadMeter& meter,
                         const std::stop_token& stop_token) {
  const DiskClientScope disk_client({IoClass::background});
  return store.delete_corrupt_duplicates(shard.key, [&](const ShardFile& file) -> Status {
    NEARCUT_ASSIGN_OR_RETURN(const auto actual, verify_stored_file(file, meter, stop_token));
    return check_shard_identity(actual, shard);
  });
}

}  // namespace nearcut
