#pragma once

#include <string>
#include <vector>

#include "formats/cf/cf_file.h"
#include "formats/cf/dimensions.h"

namespace nearcut {

struct CfTimeAxis {
  Calendar calendar = Calendar::standard;
  CfAxis axis;
};

/// Reads the coordinate of `dimension`. If that is absent, the axis has one step, from a scalar
/// coordinate or else from global attributes. Without either, the axis is absent.
[[nodiscard]] Result<CfTimeAxis> read_time_axis(const ArraySource& source,
                                                const SourceDimension& dimension,
                                                std::vector<std::string>& warnings);

}  // namespace nearcut
