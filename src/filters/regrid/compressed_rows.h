#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "base/result.h"
#include "filters/regrid/row_sums.h"
#include "stream/filter.h"

// The fused path. Its source applies `decode` and the leading masks, and leaves the values
// compressed. The regrid has them added to its RowSums without restoring any row.

namespace nearcut {

inline constexpr std::int64_t kMaxCompressedRowCount = 128;
/// The most target rows that read the rows of one buffer.
inline constexpr std::int64_t kMaxCompressedTargetCount = 64;

/// The part of a target row that reads the rows of one buffer.
struct TargetRow {
  RowSums sums;
  /// Consecutive source rows.
  std::span<const Tap> taps;
  /// Unless this is set, `sums` holds no occupied group.
  bool is_continued = false;
};

/// The 16-bit values and the validity of all columns of a buffer.
class CompressedRows {
 public:
  virtual ~CompressedRows() = default;

  /// Gives the bits of accumulate_source_rows() for each of `targets`, which is not empty. Each
  /// starts at the last row of the one before it, or at the next row. Returns
  /// ErrorCode::data_loss for a malformed frame.
  [[nodiscard]] virtual Status accumulate_rows(std::size_t variable_index,
                                               std::span<const TargetRow> targets) = 0;
};

/// The plan of a filter that may be able to consume Buffer::compressed_rows.
class CompressedInputPlan {
 public:
  virtual ~CompressedInputPlan() = default;

  /// Returns an equivalent plan whose input buffers are compressed and have at most `max_row_count`
  /// rows, or nullptr. This plan must outlive it.
  [[nodiscard]] virtual std::unique_ptr<FilterPlan> create_compressed_input_plan(
      std::int64_t max_row_count) const = 0;
};

}  // namespace nearcut
