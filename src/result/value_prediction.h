#pragma once

// The reversible transform that precedes entropy coding, as docs/internals/result-stream.md
// specifies it.

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"

namespace nearcut {

enum class Predictor : std::uint8_t {
  /// The previous valid value.
  left,
  /// The same, after each value was replaced by its difference from the last valid one above it.
  gradient,
};

/// Describes rows of values, which the transform treats as unsigned integers.
struct PredictionLayout {
  /// 1, 2, 4 or 8.
  std::size_t element_bytes = 0;
  std::size_t row_length = 0;
  /// The bits of a missing value.
  std::uint64_t missing_value = 0;
  Predictor predictor = Predictor::left;
  /// One bit per value, set unless it is missing. The padding is 0.
  std::vector<std::uint64_t> validity;

  [[nodiscard]] std::size_t count_valid_values() const;
};

/// Sets `layout.validity`, and `layout.predictor` if `selects_predictor`. Writes byte 0 of the
/// residual of every valid value to `planes`, then byte 1, and so on. Destroys `values`, which is
/// aligned for its elements and as large as `planes`.
void compute_residual_planes(MutableByteSpan values, bool selects_predictor,
                             PredictionLayout& layout, std::byte* planes);

/// The inverse. Each of `planes` has PredictionLayout::count_valid_values() bytes.
void restore_values(std::span<const std::byte* const> planes, const PredictionLayout& layout,
                    MutableByteSpan values);

}  // namespace nearcut
