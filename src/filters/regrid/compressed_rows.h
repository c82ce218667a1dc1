#pragma once

#include <cstddef>
#include <span>

#include "filters/regrid/row_sums.h"

// The fused path. Its source applies `decode` and the leading masks, and leaves the values as the
// codec's residuals. The regrid has them added to its RowSums without restoring any row.

namespace nearcut {

/// The 16-bit values and the validity of all columns of a buffer.
class CompressedRows {
 public:
  virtual ~CompressedRows() = default;

  /// Gives the bits of accumulate_source_rows(). `taps` are consecutive rows of the buffer, and
  /// start at or after the last row of the earlier calls for this variable. Only these calls change
  /// `sums` while the buffer lives.
  virtual void accumulate_rows(std::size_t variable_index, std::span<const Tap> taps,
                               const RowSums& sums, bool is_continued) = 0;
};

}  // namespace nearcut
