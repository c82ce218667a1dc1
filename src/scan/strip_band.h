#pragma once

#include <cstdint>
#include <span>

#include "filters/regrid/masked_rows.h"
#include "grid/dataset.h"
#include "memory/arena.h"
#include "scan/encoded_chunk.h"

namespace nearcut::strips {

inline constexpr std::int64_t kMaxBandRowCount = 128;
/// The stack memory that StripBand::add_chunk() touches at most.
inline constexpr std::size_t kBandStackBytes = 96 * kKibibyte;

/// The state of the decoder of one layer of a strip.
struct StripLayer {
  /// The cells of each row of the chunk that have a residual.
  const Word* presence;
  /// The residuals after the decoded rows, and the last valid value of each column in those.
  const std::uint16_t* residuals;
  std::uint16_t* last_row;
};

/// A strip of a chunk that has a valid cell.
struct Strip {
  /// The index in RowSums of the first column, which may be negative.
  std::int32_t column;
  /// The index of its first word in RowSums::occupied_groups, and its bits in that word.
  std::uint32_t group_word;
  std::uint64_t group_bits;
  /// The valid cells of each row of the chunk.
  const Word* validity;
  /// All rows of the strip, unless it has layers.
  const std::uint16_t* cells;
  /// Of two layers, the first is the upper one, and each has a residual for each of its cells.
  std::uint32_t layer_count;
  StripLayer layers[2];
};

/// One chunk of a variable of int16 or uint16.
struct BandChunk {
  const EncodedChunk& chunk;
  const Packing& packing;
  /// The requested cells. All chunks of a band have the same rows.
  Window window;
  /// The index in RowSums of the chunk's first column, which may be negative.
  std::int64_t column;
  /// The cells that pass the masks, in strip order, or null if all do.
  const Word* selection;
  /// Has room for the chunk with whole strips.
  std::uint16_t* scratch;
};

/// The valid cells of one variable in a row of chunks. A view of memory from an arena.
struct StripBand {
  /// The band can hold `max_strip_count` strips in `max_width` columns.
  StripBand(DataType value_type, std::size_t chunk_row_count, std::size_t max_strip_count,
            std::int64_t max_width, Arena& arena);

  /// Chunks are added from left to right. Returns false for a malformed frame.
  [[nodiscard]] bool add_chunk(const BandChunk& chunk);

  /// Implements CompressedRows::accumulate_rows(). The first tap reads row `first_row` of the
  /// chunks.
  void accumulate_rows(std::size_t first_row, std::span<const Tap> taps, const RowSums& sums,
                       bool is_continued);

  /// Implements CompressedRows::mask_rows().
  [[nodiscard]] bool mask_rows(std::size_t first_row, std::size_t masked_count,
                               std::int32_t stored_zero, MaskedRows& rows);

  DataType type;
  /// An exclusive or with this maps stored values to unsigned ones of the same order.
  std::uint16_t bias;
  std::size_t row_count;
  /// The distance between the bitmaps of strips, and between those of `occupied_strips`.
  std::size_t word_stride;
  std::span<Strip> strips;
  std::size_t strip_count = 0;
  std::span<Word> validity_words;
  /// Two bitmaps per strip, for the layers whose presence is not the strip's validity.
  std::span<Word> presence_words;
  /// For each 32 strips and each row, the strips that have a valid cell or a residual in it.
  std::span<Word> occupied_strips;
  std::span<std::uint16_t> last_rows;
  std::span<std::uint16_t> cells;
  std::size_t used_cell_count = 0;
  /// The rows that the strips with residuals have decoded.
  std::size_t decoded_row_count = 0;
  /// RowSums::values of the last accumulate_rows(), unless that was continued.
  const double* summed_values = nullptr;
  /// The strips that occupy the rows of the last or current accumulate_rows() or mask_rows().
  std::span<Word> summed_strips;
  /// The end of the requested rows.
  std::size_t end_row = 0;
  /// The most rows of a mask_rows() so far. The first call writes the validity of all rows in the
  /// form of MaskedRows.
  std::size_t max_masked_count = 0;
  std::span<std::uint64_t> row_validity;
};

}  // namespace nearcut::strips
