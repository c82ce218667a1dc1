#pragma once

#include <string>
#include <vector>

#include "sources/cf/cf_file.h"
#include "sources/cf/dimensions.h"

namespace nearcut {

struct CfTimeAxis {
  Calendar calendar = Calendar::standard;
  CfAxis axis;
};

/// Reads the coordinate of `dimension`. If that is absent, the axis has one step, from global
/// attributes or `file_name`. Without any, the axis is absent. The `time_pattern` of
/// `profile` takes precedence over all of them.
[[nodiscard]] Result<CfTimeAxis> read_time_axis(const ArraySource& source,
                                                const SourceDimension& dimension,
                                                std::string_view file_name,
                                                const SourceProfile& profile,
                                                std::vector<std::string>& warnings);

/// Returns the time values of `coordinate` in the file's order, and sets `calendar` to theirs.
[[nodiscard]] Result<std::vector<double>> read_time_values(const SourceArray& coordinate,
                                                           Calendar& calendar);

}  // namespace nearcut
