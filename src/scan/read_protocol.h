#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "memory/block_pool.h"
#include "scan/encoded_chunk.h"
#include "storage/binary_encoding.h"
#include "storage/chunk_grid.h"
#include "storage/read_statistics.h"
#include "storage/segment_scan.h"

namespace nearcut {

/// One chunk of one variable.
struct ReadItem {
  /// An index into SegmentScan::shards.
  std::size_t shard_index = 0;
  ChunkPosition position;
};

/// Numbers the items of a region in the order in which a reader needs them: by time, latitude,
/// variable and longitude.
class ReadItemOrder {
 public:
  ReadItemOrder(const SegmentScan& scan, const Region& region)
      : grid_(region, scan.shards.front().chunk_shape), shard_count_(std::ssize(scan.shards)) {}

  [[nodiscard]] const ChunkGrid& get_grid() const { return grid_; }
  [[nodiscard]] std::int64_t get_item_count() const {
    return grid_.get_chunk_count() * shard_count_;
  }
  [[nodiscard]] std::int64_t get_index(const ReadItem& item) const;
  [[nodiscard]] ReadItem get_item(std::int64_t item_index) const;

 private:
  ChunkGrid grid_;
  std::int64_t shard_count_;
};

/// Asks for as many items of `region` as fit into a reply, from `first_item_index` on.
struct ReadRequest {
  SegmentScan scan;
  /// Within the region of the shards.
  Region region;
  std::int64_t first_item_index = 0;
  std::size_t max_reply_bytes = 0;
};

[[nodiscard]] std::string encode_read_request(const ReadRequest& request);

/// Returns ErrorCode::invalid_argument for a malformed or inconsistent request.
[[nodiscard]] Result<ReadRequest> decode_read_request(ByteSpan bytes);

/// Returns the size of a reply whose `item_count` items have `payload_bytes` in total. An item is
/// never larger than its requested cells.
[[nodiscard]] std::size_t get_read_reply_bytes(std::size_t item_count, std::size_t payload_bytes);

class ReadReplyWriter {
 public:
  /// `max_reply_bytes` is at least the size of an empty reply.
  explicit ReadReplyWriter(std::size_t max_reply_bytes);

  [[nodiscard]] bool has_space(std::size_t item_bytes) const;

  /// Adds an item and returns the address for its bytes. Requires has_space(byte_count).
  [[nodiscard]] std::byte* add_item(ChunkForm form, ChunkScope scope, std::size_t byte_count);

  [[nodiscard]] Block finish(const ReadStatistics& statistics);

 private:
  Block reply_;
  std::size_t used_bytes_;
};

/// Iterates over the items of a reply.
class ReadReply {
 public:
  /// A reply without items.
  ReadReply() = default;

  /// Verifies the checksum and adds the work of the serving node to `statistics`. Returns
  /// ErrorCode::data_loss for a corrupt reply.
  [[nodiscard]] static Result<ReadReply> open(Block bytes, ReadStatistics& statistics);

  [[nodiscard]] bool has_item() const { return items_.get_remaining_bytes() > 0; }

  /// The bytes are valid as long as this object. Returns ErrorCode::data_loss if no valid item
  /// follows.
  [[nodiscard]] Result<EncodedChunk> read_item();

 private:
  Block bytes_;
  BinaryDecoder items_;
};

}  // namespace nearcut
