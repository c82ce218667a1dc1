#pragma once

#include <cstddef>
#include <span>

#include "filters/regrid/masked_rows.h"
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

  /// Has the effect of MaskedRows::copy_rows() for the rows `lat`, which follow those of the
  /// earlier calls. Returns false, and may write nothing, only if all their cells are missing. A
  /// variable is read either by this function, with the same `stored_zero` and `rows`, or by the
  /// other.
  [[nodiscard]] virtual bool mask_rows(std::size_t variable_index, IndexRange lat,
                                       std::int32_t stored_zero, MaskedRows& rows) = 0;
};

}  // namespace nearcut
