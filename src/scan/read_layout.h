#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "stream/region_reader.h"

namespace nearcut {

/// The columns of a region that lie in one spatial tile.
struct TileSpan {
  /// Dataset indices, within the axis.
  IndexRange lon;
  /// The distance of `lon.begin` from the region's first column.
  std::int64_t cell_offset = 0;
  /// The chunk indices of `lon`.
  IndexRange chunks;
  /// The number of chunk columns in the preceding spans.
  std::int64_t chunk_offset = 0;
};

/// How a reader divides a region and its memory. get_reader_memory_bytes() and the reader both
/// derive it, so the declared memory is the memory used.
struct ReadLayout {
  /// Upper bounds on the reader's bookkeeping per buffered chunk and per tile.
  static constexpr std::size_t kSlotOverheadBytes = 640;
  static constexpr std::size_t kTileOverheadBytes = 128;

  Region region;
  /// See RegionReader::set_local_region().
  Region local_region;
  std::vector<TileSpan> spans;
  /// The segment and chunk indices of `region.lat`.
  IndexRange tile_rows;
  IndexRange chunk_rows;
  /// The reader holds this many decompressed chunks of each variable: one row of chunks, or all
  /// rows if a chunk serves several time steps.
  std::int64_t slot_row_count = 0;
  std::int64_t slot_column_count = 0;
  std::size_t slot_storage_bytes = 0;
  /// The size of one row of the region in all variables.
  std::size_t row_bytes = 0;
  std::size_t read_buffer_bytes = 0;
  /// The size of one decompressed chunk of each variable.
  std::size_t chunk_bytes = 0;
  std::size_t max_open_segment_count = 0;

  [[nodiscard]] std::size_t get_tile_count() const { return tile_rows.size() * spans.size(); }
};

[[nodiscard]] ReadLayout compute_read_layout(const ScanRequest& scan, const Region& region,
                                             const Region& local_region);

/// Returns the storage of one decompressed chunk of a dataset variable, with its padding.
[[nodiscard]] std::size_t get_slot_bytes(const Dataset& dataset, std::size_t variable_index);

/// Returns the limit of the frames that are read ahead for `cells`, the region's part of one tile.
[[nodiscard]] std::size_t get_read_ahead_bytes(const ScanRequest& scan, const ReadLayout& layout,
                                               const Region& cells);

/// Returns the limit of the remote replies for one tile of the region.
[[nodiscard]] std::size_t get_max_reply_bytes(const ScanRequest& scan, const ReadLayout& layout,
                                              std::int64_t tile_row, const TileSpan& span);

[[nodiscard]] std::size_t compute_reader_memory_bytes(const ScanRequest& scan,
                                                      const ReadLayout& layout);

}  // namespace nearcut
