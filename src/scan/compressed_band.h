#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "filters/regrid/compressed_rows.h"
#include "memory/block_pool.h"
#include "storage/codec/cell_selection.h"
#include "storage/codec/chunk_frames.h"
#include "stream/region_reader.h"

namespace nearcut {

namespace strips {
struct StripTargets;
}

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
  ~CompressedBand() override;

  [[nodiscard]] static std::size_t get_memory_bytes(const ScanRequest& scan,
                                                    std::int64_t max_width);

  /// Returns the memory that holds no state between the use of a band and the next add_chunk().
  [[nodiscard]] Block& get_unused_memory() { return memory_; }

  void clear_chunks();
  /// Chunks are added from left to right. The bytes of a compressed chunk must stay valid until the
  /// last accumulate_rows().
  [[nodiscard]] Status add_chunk(const ChunkVisit& visit);

  Status accumulate_rows(std::size_t variable_index, std::span<const TargetRow> targets) override;

 private:
  struct Position {
    Region chunk_region;
    Region cells;
    std::int64_t column_offset = 0;
  };

  [[nodiscard]] bool is_excluded(const ChunkVisit& visit);
  /// Sets `selection` to the cells that satisfy the constraints, or to null if all do.
  [[nodiscard]] bool select_cells(const Position& position, std::span<const EncodedChunk> chunks,
                                  bool is_exact, const strips::Word*& selection);
  [[nodiscard]] bool select_variable(CellSelector& selector, const Position& position,
                                     const EncodedChunk& chunk, strips::Word* words);

  struct Scratch;
  [[nodiscard]] Scratch get_scratch() const;

  const ScanRequest& scan_;
  const std::span<const std::size_t> scan_indices_;
  const std::int64_t lat_offset_;
  /// One per constraint.
  std::vector<CellSelector> selectors_;
  /// Scratch, and then the copies of chunks that are not compressed.
  Block memory_;
  std::size_t used_bytes_ = 0;
  /// Only those that may have a valid cell.
  std::vector<Position> positions_;
  /// For each position, one per variable of the scan.
  std::vector<EncodedChunk> chunks_;
  std::unique_ptr<strips::StripTargets> targets_;
};

}  // namespace nearcut
