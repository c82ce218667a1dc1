#pragma once

#include "grid/dataset.h"

// Corrections that need only a dataset's metadata. Ingest applies them to sources, and the catalog
// to versions that were stored without them. Each is idempotent.

namespace nearcut {

/// A time within this many seconds of a whole second is that second. It is below 1 ms because
/// 23:59:59.999 is a deliberate time stamp.
inline constexpr double kTimeTolerance = 0.9e-3;

/// Adds `stored_value` to the missing values, unless it is missing already.
void add_missing_value(double stored_value, Packing& packing);

/// NetCDF's default fill value of floating-point types, 9.97e36, is missing whatever _FillValue is.
void add_floating_point_fill_value(DataType stored_type, Packing& packing);

/// Returns whether the variable is packed or has physical units.
[[nodiscard]] bool is_described_as_quantity(const Attributes& attributes, const Packing& packing);

/// Returns whether the metadata shows that `flag_values` are sentinels, such as "land", among the
/// values of a quantity.
[[nodiscard]] bool has_sentinel_flags(const Attributes& attributes, const Packing& packing);

/// Makes `flag_values` missing, and prefixes the names of the flag attributes with "source_".
void mark_sentinel_flags_missing(Attributes& attributes, Packing& packing);

/// Returns the distance from element `index` of sorted `times` to its nearest neighbour, or
/// infinity.
[[nodiscard]] double get_step_spacing(const std::vector<double>& times, std::size_t index);

/// Rounds values and bounds that lie within kTimeTolerance of a whole second or within 0.5 s of a
/// whole minute. Converts upper bounds that name the last second of a minute, or the last day of
/// each month, to exclusive ones.
void correct_time_axis(Calendar calendar, Axis& time);

}  // namespace nearcut
