#pragma once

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

struct BitmapRows {
  std::uint64_t* words = nullptr;
  std::int64_t row_word_count = 0;
  /// The bit of each row that belongs to the first cell.
  std::int64_t first_bit = 0;
};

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

 private:
  const DatasetVariable& variable_;
  ValueConstraint constraint_;
  /// The selected values under the last packing.
  const Packing* packing_ = nullptr;
  std::vector<ByteRange> ranges_;
};

}  // namespace nearcut
