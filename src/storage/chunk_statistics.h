#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "grid/dataset.h"
#include "stream/schema.h"

namespace nearcut {

/// The bytes of one stored value, zero-extended.
using ValueBits = std::uint64_t;

/// Summarizes the stored values of a chunk, NaN excluded. Fill values are usually the smallest or
/// the largest value, so the second extremes bound the valid values whatever the packing is.
struct ChunkStatistics {
  /// True if every cell has the bits of `minimum`, which may then be NaN.
  bool is_constant = false;
  ValueBits minimum = 0;
  /// The extremes of the values strictly between `minimum` and `maximum`. Without such a value,
  /// they equal `minimum`.
  ValueBits inner_minimum = 0;
  ValueBits inner_maximum = 0;
  ValueBits maximum = 0;

  bool operator==(const ChunkStatistics&) const = default;
};

/// `values` holds at least one element and is aligned for `type`.
[[nodiscard]] ChunkStatistics compute_chunk_statistics(DataType type, ByteSpan values);

/// Returns false only if no value of the chunk, `minimum` included, decodes under `packing` to a
/// valid value within the bounds of `constraint`.
[[nodiscard]] bool may_satisfy_constraint(const ChunkStatistics& statistics, DataType type,
                                          const Packing& packing,
                                          const ValueConstraint& constraint);

}  // namespace nearcut
