// Implements verify_shard() and verify_frame().

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>

#include "base/hash.h"
#include "storage/shard_format.h"
#include "storage/shard_parity.h"

namespace nearcut {
namespace {

Status check_frame_checksum(const ShardMetadata& metadata, std::int64_t frame_index,
                            std::uint32_t checksum, ByteSpan trailer_bytes) {
  std::uint32_t trailer = 0;
  std::memcpy(&trailer, trailer_bytes.data(), sizeof(trailer));
  const std::uint32_t expected =
      metadata.frame_checksums.empty() ? trailer : metadata.frame_checksums[frame_index];
  const std::uint32_t actual = metadata.get_frame_trailer(frame_index, checksum);
  if (actual != expected || trailer != expected) {
    return make_error(ErrorCode::data_loss,
                      "corrupt chunk at offset={}: checksum={:08x}, expected {:08x}",
                      std::uint64_t{metadata.frames[frame_index].offset},
                      actual != expected ? actual : trailer, expected);
  }
  return {};
}

/// Reads a shard from its start in large blocks, and compares the parity of each.
class BlockReader {
 public:
  BlockReader(const ShardInput& input, const ShardMetadata& metadata)
      : input_(input), end_offset_(metadata.end_offset) {
    if (metadata.format_version >= kShardFormatVersion) {
      const ParityLayout layout = ParityLayout::for_data(end_offset_);
      end_offset_ = layout.get_data_bytes();
      parity_.emplace(layout, std::bind_front(&BlockReader::compare_parity, this));
    }
    block_ = parity_ ? parity_->allocate_block()
                     : Block(std::min<std::uint64_t>(ParityWriter::kBlockBytes, end_offset_));
  }

  /// Passes the next `byte_count` bytes to `consume`, in pieces.
  template <typename Consumer>
  Status read_bytes(std::size_t byte_count, const Consumer& consume) {
    while (byte_count > 0) {
      if (unread_.empty()) {
        NEARCUT_RETURN_IF_ERROR(read_block());
      }
      const std::size_t count = std::min(byte_count, unread_.size());
      consume(unread_.first(count));
      unread_ = unread_.subspan(count);
      byte_count -= count;
    }
    return {};
  }

 private:
  Status read_block() {
    const MutableByteSpan bytes =
        block_.get_bytes().first(std::min(block_.size(), end_offset_ - offset_));
    NEARCUT_RETURN_IF_ERROR(input_.read_at(offset_, bytes));
    offset_ += bytes.size();
    unread_ = bytes;
    return parity_ ? parity_->add_block(block_) : Status();
  }

  [[nodiscard]] Status compare_parity(std::uint64_t offset, ByteSpan expected) const {
    const Block stored(expected.size());
    NEARCUT_RETURN_IF_ERROR(input_.read_at(offset, stored.get_bytes()));
    if (std::memcmp(stored.data(), expected.data(), expected.size()) != 0) {
      return make_error(ErrorCode::data_loss,
                        "corrupt shard: the parity at offset={} differs from that of the data",
                        offset);
    }
    return {};
  }

  const ShardInput& input_;
  std::uint64_t end_offset_;
  std::optional<ParityWriter> parity_;
  Block block_;
  std::uint64_t offset_ = 0;
  ByteSpan unread_;
};

Status verify_next_frame(const ShardMetadata& metadata, std::int64_t frame_index,
                         BlockReader& reader) {
  std::uint32_t checksum = 0;
  NEARCUT_RETURN_IF_ERROR(
      reader.read_bytes(metadata.frames[frame_index].stored_bytes - kChecksumBytes,
                        [&](ByteSpan bytes) { checksum = compute_crc32c(bytes, checksum); }));
  std::array<std::byte, kChecksumBytes> trailer{};
  std::byte* trailer_end = trailer.data();
  NEARCUT_RETURN_IF_ERROR(reader.read_bytes(trailer.size(), [&](ByteSpan bytes) {
    trailer_end = std::ranges::copy(bytes, trailer_end).out;
  }));
  return check_frame_checksum(metadata, frame_index, checksum, trailer);
}

}  // namespace

Result<ShardDescriptor> verify_shard(const ShardInput& input) {
  NEARCUT_ASSIGN_OR_RETURN(ShardMetadata metadata, read_shard_metadata(input));
  std::vector<std::int32_t> frame_indices(metadata.frames.size());
  std::iota(frame_indices.begin(), frame_indices.end(), 0);
  if (metadata.format_version < kShardFormatVersion) {
    std::ranges::sort(frame_indices, {},
                      [&](std::int32_t index) { return metadata.frames[index].get_end_offset(); });
  }
  BlockReader reader(input, metadata);
  NEARCUT_RETURN_IF_ERROR(reader.read_bytes(metadata.header_bytes, [](ByteSpan) {}));
  std::uint64_t verified_bytes = metadata.header_bytes;
  for (const std::int32_t index : frame_indices) {
    const FrameLocation frame = metadata.frames[index];
    if (frame.offset != verified_bytes) {
      return make_error(ErrorCode::data_loss, "corrupt shard index: chunk offset={}, expected {}",
                        std::uint64_t{frame.offset}, verified_bytes);
    }
    if (frame.stored_bytes > 0) {
      NEARCUT_RETURN_IF_ERROR(verify_next_frame(metadata, index, reader));
    }
    verified_bytes += frame.stored_bytes;
  }
  if (verified_bytes != metadata.end_offset) {
    return make_error(ErrorCode::data_loss, "corrupt shard index: no chunk at offset={}",
                      verified_bytes);
  }
  return std::move(metadata.descriptor);
}

Result<ByteSpan> verify_frame(const ShardMetadata& metadata, std::int64_t frame_index,
                              ByteSpan stored) {
  const ByteSpan frame = stored.first(stored.size() - kChecksumBytes);
  NEARCUT_RETURN_IF_ERROR(check_frame_checksum(metadata, frame_index, compute_crc32c(frame),
                                               stored.last(kChecksumBytes)));
  return frame;
}

}  // namespace nearcut
