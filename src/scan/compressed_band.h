#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "filters/regrid/compressed_rows.h"
#include "memory/block_pool.h"
#include "scan/strip_band.h"
#include "storage/codec/cell_selection.h"
#include "stream/region_reader.h"

namespace nearcut {

/// The chunks of one time step and chunk row of a region. A cell is valid if it is not missing and
/// satisfies all constraints of the scan.
class CompressedBand final : public CompressedRows {
 public:
  /// Returns true if every reader of `scan` can deliver the variables `scan_indices` to a band.
  [[nodiscard]] static bool supports_scan(const ScanRequest& scan,
                                          std::span<const std::size_t> scan_indices);

  /// Column i of a buffer is variable `scan_indices[i]` of `scan`. Both must outlive the band.
  /// Row 0 of the stream is row `lat_offset` of the dataset. `max_width` is that of the widest
  /// region.
  CompressedBand(const ScanRequest& scan, std::span<const std::size_t> scan_indices,
                 std::int64_t lat_offset, std::int64_t max_width);

  [[nodiscard]] static std::size_t get_memory_bytes(const ScanRequest& scan,
                                                    std::span<const std::size_t> scan_indices,
                                                    std::int64_t max_width);

  /// Returns memory that holds no state between the use of a band and the next clear_chunks().
  [[nodiscard]] Block& get_unused_memory() { return memory_; }

  void clear_chunks();
  /// Chunks are added from left to right. Returns ErrorCode::data_loss for a malformed frame.
  [[nodiscard]] Status add_chunk(const ChunkVisit& visit);

  void accumulate_rows(std::size_t variable_index, std::span<const Tap> taps, const RowSums& sums,
                       bool is_continued) override;
  bool mask_rows(std::size_t variable_index, IndexRange lat, std::int32_t stored_zero,
                 MaskedRows& rows) override;

 private:
  struct Arrays {
    void allocate(const ScanRequest& scan, std::span<const std::size_t> scan_indices,
                  std::int64_t max_width, Arena& arena);

    /// Room for one chunk, for two of its bitmaps in strip order, and for one row by row.
    std::uint16_t* cells = nullptr;
    strips::Word* selections[2] = {};
    std::uint64_t* selected_rows = nullptr;
    /// One per column of a buffer.
    std::vector<strips::StripBand> bands;
  };

  [[nodiscard]] bool is_excluded(const ChunkVisit& visit);
  /// Sets `selection` to the cells that satisfy the constraints, or to null if all do. `is_exact`
  /// omits the constraint that defines the layers.
  [[nodiscard]] bool select_cells(const ChunkVisit& visit, bool is_exact,
                                  const strips::Word*& selection);
  [[nodiscard]] bool select_variable(CellSelector& selector, const ChunkVisit& visit,
                                     const EncodedChunk& chunk, strips::Word* words);

  const ScanRequest& scan_;
  const std::span<const std::size_t> scan_indices_;
  const std::int64_t lat_offset_;
  const std::int64_t max_width_;
  /// One per constraint.
  std::vector<CellSelector> selectors_;
  Block memory_;
  Arrays arrays_;
  /// The index in the stream of the chunks' first row.
  std::int64_t first_index_ = 0;
};

}  // namespace nearcut
