#pragma once

#include <cstdint>

#include "grid/dataset.h"
#include "storage/codec/chunk_frames.h"
#include "stream/encoded_chunk.h"

namespace nearcut::strips {

struct StripTargets;

/// The stack memory that sum_chunk() touches at most.
inline constexpr std::size_t kChunkSumStackBytes = 96 * kKibibyte;

/// One chunk of a variable of int16 or uint16.
struct ChunkSumInput {
  /// The bytes of a strip are readable before and after those of a cropped chunk, which are
  /// aligned.
  const EncodedChunk& chunk;
  /// The parsed bytes of a compressed chunk.
  const ChunkFrames* frames;
  const Packing& packing;
  /// The shape of the chunk, and the requested cells, which include the rows of the targets.
  std::size_t row_count;
  Window window;
  /// The index in RowSums of the chunk's first column, which may be negative.
  std::int64_t column;
  /// The cells that pass the masks, in strip order, or null if all do.
  const Word* selection;
  /// Holds get_chunk_sum_scratch_count() elements.
  std::uint16_t* scratch;
};

[[nodiscard]] constexpr std::size_t get_chunk_sum_scratch_count(std::size_t row_count,
                                                                std::size_t column_count) {
  return row_count * round_up(column_count, kStripWidth);
}

/// Adds the selected cells that are not missing to `targets`. Returns false for a malformed frame.
[[nodiscard]] bool sum_chunk(const ChunkSumInput& input, const StripTargets& targets);

}  // namespace nearcut::strips
