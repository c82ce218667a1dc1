#pragma once

#include <span>

#include "ingest/cell_log.h"
#include "result/compressed_buffer.h"
#include "storage/shard_writer.h"

namespace nearcut {

/// Returns the header of a frame that may be compressed, and the size of its values.
[[nodiscard]] Result<std::pair<ResultBufferHeader, std::size_t>> parse_frame_header(ByteSpan frame);

/// Returns the values of a frame that may be compressed. The result may point into `frame`.
[[nodiscard]] Result<OwnedResultBuffer> decode_frame(ByteSpan frame);

/// Copies the cells that both regions have between the dense arrays of those regions.
void copy_common_cells(const Region& source_region, const std::byte* source,
                       const Region& destination_region, std::byte* destination,
                       std::size_t element_bytes);

/// A logged frame.
struct CellPiece {
  Region region;
  std::int64_t result_segment_id = 0;
  CellLog::Entry entry;
};

/// The memory of write_pieces() beside its slab and the writer: a frame in both forms, and the
/// scratch memory of its decompression.
inline constexpr std::size_t kPieceDecodingBytes = 3 * kMaxFrameBytes;

/// Adds all cells of a shard to `writer`, in slabs of one chunk or up to `max_slab_bytes`. `pieces`
/// must cover the shard without overlaps. Each is read once per slab that it overlaps.
[[nodiscard]] Status write_pieces(std::span<const CellPiece> pieces, std::size_t max_slab_bytes,
                                  ShardWriter& writer);

}  // namespace nearcut
