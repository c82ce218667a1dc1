#include "scan/read_service.h"

#include <algorithm>

#include "scan/chunk_slot.h"
#include "scan/local_segment.h"
#include "scan/read_protocol.h"
#include "scan/segment_load.h"
#include "storage/codec/chunk_codec.h"
#include "storage/segment_store.h"

namespace nearcut {
namespace {

/// Bounds the duration of a request whose chunks are cropped to a few cells each.
constexpr std::uint64_t kMaxReadBytesPerRequest = 4 * kMebibyte;

const ShardDescriptor& find_widest_shard(const SegmentScan& scan) {
  return *std::ranges::max_element(scan.shards, {}, &ShardDescriptor::get_chunk_bytes);
}

/// Returns the size of a buffer for any stored chunk of `scan`, without its padding.
std::size_t get_chunk_buffer_bytes(const SegmentScan& scan) {
  return get_max_stored_chunk_bytes(find_widest_shard(scan));
}

std::size_t get_slot_memory_bytes(const SegmentScan& scan) {
  const ShardDescriptor& shard = find_widest_shard(scan);
  return ChunkSlot::get_memory_bytes(shard.chunk_shape, get_element_bytes(shard.type));
}

/// Builds the reply to one request.
class ReplyBuilder {
 public:
  ReplyBuilder(const ReadRequest& request, LocalSegment& segment)
      : request_(request),
        segment_(segment),
        order_(request.scan, request.region),
        writer_(request.max_reply_bytes),
        read_buffer_(allocate_padded_block(get_chunk_buffer_bytes(request.scan))),
        decode_buffer_(get_slot_memory_bytes(request.scan)) {}

  Result<Block> build_reply() {
    std::int64_t index = request_.first_item_index;
    for (; index < order_.get_item_count() && statistics_.read_bytes < kMaxReadBytesPerRequest;
         ++index) {
      NEARCUT_ASSIGN_OR_RETURN(const bool is_added, add_item(order_.get_item(index)));
      if (!is_added) {
        break;
      }
    }
    if (index == request_.first_item_index) {
      return make_error(ErrorCode::invalid_argument, "item_index={} exceeds max_reply_bytes={}",
                        index, request_.max_reply_bytes);
    }
    return writer_.finish(statistics_);
  }

 private:
  /// Returns false, without reading, if the item does not fit.
  Result<bool> add_item(const ReadItem& item) {
    const ShardDescriptor& shard = request_.scan.shards[item.shard_index];
    const std::size_t element_bytes = get_element_bytes(shard.type);
    const Region chunk_region = order_.get_grid().get_chunk_region(item.position);
    const Region cells = intersect_regions(chunk_region, request_.region);
    const std::size_t cropped_bytes = cells.get_cell_count() * element_bytes;
    const ChunkRow row{item.shard_index, item.position};
    if (!writer_.has_space(std::min(cropped_bytes, segment_.get_encoded_bytes(row)))) {
      return false;
    }
    const auto add_chunk = [&](std::int64_t, const EncodedChunk& chunk) -> Status {
      const std::size_t byte_count =
          chunk.frames != nullptr ? count_joined_bytes(*chunk.frames) : chunk.bytes.size();
      if (byte_count <= cropped_bytes) {
        std::byte* const bytes = writer_.add_item(chunk.form, chunk.scope, byte_count);
        if (chunk.frames != nullptr) {
          join_frames(*chunk.frames, bytes);
        } else {
          std::memcpy(bytes, chunk.bytes.data(), byte_count);
        }
        return {};
      }
      ChunkSlot slot(decode_buffer_.get_bytes().first(shard.get_chunk_bytes()));
      NEARCUT_RETURN_IF_ERROR(
          slot.load_chunk(chunk, {shard.type, chunk_region, cells, cells, cells}, statistics_));
      return slot.copy_cells(
          cells, writer_.add_item(ChunkForm::cropped, slot.get_decoded_scope(), cropped_bytes),
          cells.lon.size(), statistics_);
    };
    NEARCUT_RETURN_IF_ERROR(
        segment_.read_chunks(row, read_buffer_.get_bytes(), statistics_, std::cref(add_chunk)));
    return true;
  }

  const ReadRequest& request_;
  LocalSegment& segment_;
  const ReadItemOrder order_;
  ReadReplyWriter writer_;
  const Block read_buffer_;
  const Block decode_buffer_;
  ReadStatistics statistics_;
};

}  // namespace

Result<std::size_t> get_read_service_memory_bytes(ByteSpan request) {
  NEARCUT_ASSIGN_OR_RETURN(const ReadRequest decoded, decode_read_request(request));
  const ShardDescriptor& shard = find_widest_shard(decoded.scan);
  return get_block_capacity(decoded.max_reply_bytes) + 2 * request.size() +
         get_block_capacity(get_slot_memory_bytes(decoded.scan)) +
         get_block_capacity(get_chunk_buffer_bytes(decoded.scan) + kCodecPaddingBytes) +
         decoded.scan.shards.size() * get_metadata_memory_bytes(shard.segment_shape,
                                                                shard.chunk_shape,
                                                                get_element_bytes(shard.type));
}

Result<Block> serve_read_request(SegmentStore& store, ByteSpan request,
                                 const BadShardHandler& report_bad_shard) {
  NEARCUT_ASSIGN_OR_RETURN(const ReadRequest decoded, decode_read_request(request));
  prefetch_headers(store, decoded.scan, /*cells=*/{});
  NEARCUT_ASSIGN_OR_RETURN(LocalSegment segment,
                           LocalSegment::open(store, decoded.scan, report_bad_shard));
  segment.set_region(decoded.region);
  return ReplyBuilder(decoded, segment).build_reply();
}

}  // namespace nearcut
