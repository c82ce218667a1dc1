#pragma once

#include <string>
#include <vector>

#include "sources/cf/cf_file.h"
#include "sources/cf/dimensions.h"

// Each function that reads an axis ignores unusable CF bounds and adds a message to `warnings`.

namespace nearcut {

/// Returns the factor that converts an angle in the units of `array` to degrees north or east.
[[nodiscard]] double get_degrees_per_unit(const SourceArray& array);

/// Returns the unpacked values and bounds of `coordinate` times `factor`, sorted by value. Returns
/// ErrorCode::invalid_argument for a missing or repeated value.
[[nodiscard]] Result<CfAxis> read_sorted_axis(const ArraySource& source,
                                              const SourceArray& coordinate,
                                              std::vector<std::string>& warnings,
                                              double factor = 1);

/// A dimension without a numeric coordinate has the values 0, 1, 2 and so on, and its labels, if
/// any, in kLabelsAttribute.
[[nodiscard]] Result<CfAxis> read_level_axis(const ArraySource& source,
                                             const SourceDimension& dimension,
                                             std::vector<std::string>& warnings);

[[nodiscard]] Result<CfAxis> read_latitude_axis(const ArraySource& source,
                                                const SourceArray& coordinate,
                                                const SourceProfile& profile,
                                                std::vector<std::string>& warnings);

/// Drops columns that repeat the first ones 360 degrees further east. A regional axis with a seam
/// inside starts after its gap, and the cells beyond the seam get 360 added.
[[nodiscard]] Result<CfAxis> read_longitude_axis(const ArraySource& source,
                                                 const SourceArray& coordinate,
                                                 const SourceProfile& profile,
                                                 std::vector<std::string>& warnings);

}  // namespace nearcut
