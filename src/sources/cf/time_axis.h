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
/// attributes or `file_name`. Without any, the axis is absent. A `time_pattern`
/// (see CfOptions) takes precedence over all of them.
[[nodiscard]] Result<CfTimeAxis> read_time_axis(const ArraySource& source,
                                                const SourceDimension& dimension,
                                                std::string_view file_name,
                                                std::string_view time_pattern,
                                                std::vector<std::string>& warnings);

}  // namespace nearcut
