#pragma once

#include "formats/cf/cf_file.h"

namespace nearcut {

/// Drops the attributes that describe storage, refer to other variables or hold for one file only.
[[nodiscard]] Attributes select_descriptive_attributes(const SourceAttributes& attributes);

/// Interprets packing, missing values and the valid range. The result has one packing.
[[nodiscard]] Result<DatasetVariable> read_variable_metadata(const SourceArray& array,
                                                             ValidRangeMode valid_range_mode);

}  // namespace nearcut
