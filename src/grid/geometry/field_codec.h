#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/bytes.h"

// Compresses a smooth two-dimensional field as a polynomial and its residuals. The format is in
// docs/internals/grid-geometry.md. Decoding gives the same bits on every host.

namespace nearcut {

struct FieldShape {
  std::int64_t row_count = 0;
  std::int64_t column_count = 0;

  [[nodiscard]] std::int64_t get_value_count() const { return row_count * column_count; }
};

struct FieldPrecision {
  /// Values may change by half of this. With 0, or if all values are float32, they keep their bits.
  double quantum = 0;
  /// Set for longitudes, most of which lie within 360 degrees east of it.
  std::optional<double> first_longitude;
};

/// `values` are in row-major order, and may be NaN.
[[nodiscard]] std::string encode_field(std::span<const double> values, FieldShape shape,
                                       const FieldPrecision& precision);

/// Writes the first shape.get_value_count() elements of `values`. They are NaN if `encoded` is
/// malformed.
void decode_field(ByteSpan encoded, FieldShape shape, std::span<double> values);

}  // namespace nearcut
