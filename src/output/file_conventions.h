#pragma once

#include <functional>
#include <memory>

#include "output/result_writer.h"

// What NetCDF and Zarr outputs have besides the result's description and values.

namespace nearcut {

/// Returns the scalar variable that states the coordinate system. Data variables with positions
/// then name it as their `grid_mapping`. It has the projection of a native grid, or else the
/// mapping in the global attributes with kGridMappingPrefix, which are removed, or else WGS 84.
[[nodiscard]] ResultVariable extract_grid_mapping(ResultDescription& description);

inline constexpr const char* kGdalSidecarKey = "pam.aux.xml";

/// GDAL 3.6 ignores the CF grid mapping of a Zarr array, and its attribute `_CRS` would keep xarray
/// from saving the array as NetCDF. Returns the file in which it also looks, or "" for a result
/// that is no map.
[[nodiscard]] std::string format_gdal_sidecar(const ResultDescription& description,
                                              const ResultVariable& mapping);

using WriterOpener = std::function<Result<std::unique_ptr<ResultWriter>>(const ResultDescription&)>;

/// Opens a writer whose floating-point variables have `fill_value` instead of NaN. It returns
/// ErrorCode::invalid_argument for a buffer with a valid value that equals `fill_value`.
[[nodiscard]] Result<std::unique_ptr<ResultWriter>> open_filling_writer(
    ResultDescription description, std::int64_t fill_value, const WriterOpener& open_writer);

}  // namespace nearcut
