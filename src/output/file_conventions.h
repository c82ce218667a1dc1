#pragma once

#include <functional>
#include <memory>

#include "output/result_writer.h"

// What NetCDF and Zarr outputs have besides the result's description and values.

namespace nearcut {

/// Moves the global attributes with kGridMappingPrefix to a scalar variable, which every data
/// variable names as its `grid_mapping`. Returns that variable, if there are any.
[[nodiscard]] std::optional<ResultVariable> extract_grid_mapping(ResultDescription& description);

using WriterOpener = std::function<Result<std::unique_ptr<ResultWriter>>(const ResultDescription&)>;

/// Opens a writer whose floating-point variables have `fill_value` instead of NaN. It returns
/// ErrorCode::invalid_argument for a buffer with a valid value that equals `fill_value`.
[[nodiscard]] Result<std::unique_ptr<ResultWriter>> open_filling_writer(
    ResultDescription description, std::int64_t fill_value, const WriterOpener& open_writer);

}  // namespace nearcut
