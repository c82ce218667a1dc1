#pragma once

#include <bitset>
#include <cstdint>
#include <vector>

#include "grid/dataset.h"
#include "storage/codec/chunk_values.h"
#include "stream/schema.h"

// Evaluates a constraint on a variable of one byte, without restoring its values from bit planes.

namespace nearcut {

/// Inclusive bounds on stored bytes, which are compared as unsigned numbers.
struct ByteRange {
  std::uint8_t minimum = 0;
  std::uint8_t maximum = 0;
};

using ByteSet = std::bitset<256>;

struct BitmapRows {
  std::uint64_t* words = nullptr;
  std::int64_t row_word_count = 0;
  /// The bit of each row that belongs to the first cell.
  std::int64_t first_bit = 0;
};

/// Writes `value` to the bits of one time step of `selection`, as CellSelector::select_cells()
/// does.
void fill_bit_rows(bool value, const Region& selection, BitmapRows destination);

/// Returns the stored bytes that are valid under `packing` and satisfy `constraint`.
[[nodiscard]] ByteSet compute_selected_bytes(DataType type, const Packing& packing,
                                             const ValueConstraint& constraint);

class CellSelector {
 public:
  /// `variable` must outlive this object.
  CellSelector(const DatasetVariable& variable, const ValueConstraint& constraint)
      : variable_(variable), constraint_(constraint) {}

  /// Writes a bit for each cell of `selection`, which is set if the cell is valid and satisfies the
  /// constraint. `values` holds `region`, and kCodecPaddingBytes after them are readable.
  /// `selection` has one time step. Keeps the earlier bits of each row. Later bits are cleared up
  /// to the end of a word, and maybe further.
  void select_cells(const ChunkValues& values, const Region& region, const Region& selection,
                    BitmapRows destination);

  /// Returns the stored bytes that are valid and satisfy the constraint at `time_index`.
  [[nodiscard]] const ByteSet& get_selected_bytes(std::int64_t time_index);

 private:
  void update_packing(std::int64_t time_index);

  const DatasetVariable& variable_;
  ValueConstraint constraint_;
  /// The selected values under the last packing.
  const Packing* packing_ = nullptr;
  std::vector<ByteRange> ranges_;
  ByteSet selected_bytes_;
};

}  // namespace nearcut
