#pragma once

#include <optional>

#include "grid/dataset.h"
#include "sources/array/array_source.h"
#include "sources/profile/source_profile.h"

// Reads valid_min, valid_max and valid_range. No function reads the values of an array.

namespace nearcut {

/// In stored units. Covers the float32 rounding of a number in unpacked units.
inline constexpr double kUnpackedNumberTolerance = 0.02;

/// Returns the scale, the offset and the bounds as the attributes state them.
[[nodiscard]] Result<Packing> read_stated_range(const SourceArray& array);

/// Sets the bounds of `packing`, which has the scale and the offset of `array`. Without a `choice`,
/// the range of the attributes is in stored units, as CF defines.
[[nodiscard]] Status apply_valid_range(const SourceArray& array,
                                       const std::optional<ValidRangeChoice>& choice,
                                       Packing& packing);

/// Returns whether the attributes of the signed `array` imply unsigned values, as the range 0 to
/// 255 does for bytes (CF 2.2).
[[nodiscard]] bool has_unsigned_range(const SourceArray& array,
                                      const std::optional<ValidRangeChoice>& choice);

[[nodiscard]] bool has_floating_point_range(const SourceArray& array);

/// Returns the size of the type of the range's attributes, or 0 if the format does not state it.
[[nodiscard]] std::size_t get_range_element_bytes(const SourceArray& array);

/// Returns whether no value of `type` lies within the bounds of `packing`.
[[nodiscard]] bool is_range_outside_type(const Packing& packing, DataType type);

/// Returns whether the type of `array` roughly holds the range `stated` in unpacked units.
[[nodiscard]] bool is_plausible_in_unpacked_units(const SourceArray& array, const Packing& stated);

/// CF requires the range of packed integers to have their type. Returns whether `stated` cannot
/// have it, and is plausible in unpacked units.
[[nodiscard]] bool suggests_unpacked_units(const SourceArray& array, const Packing& stated);

}  // namespace nearcut
