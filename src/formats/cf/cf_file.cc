#include "formats/cf/cf_file.h"

#include "formats/array/netcdf_source.h"
#include "formats/array/zarr_source.h"
#include "formats/cf/axes.h"
#include "formats/cf/dimensions.h"
#include "formats/cf/time_axis.h"
#include "formats/cf/variable_metadata.h"

namespace nearcut {

Result<CfFile> open_cf_file(const std::filesystem::path& path, const CfOptions& options) {
  NEARCUT_ASSIGN_OR_RETURN(const ArraySource source,
                           is_zarr_store(path) ? open_zarr_source(path) : open_netcdf_source(path));
  NEARCUT_ASSIGN_OR_RETURN(const GriddedArrays gridded,
                           select_gridded_arrays(source, options.variable_names));
  const PerAxis<SourceDimension>& dimensions = gridded.dimensions;

  CfFile file{.attributes = select_descriptive_attributes(source.attributes)};
  NEARCUT_ASSIGN_OR_RETURN(CfTimeAxis time, read_time_axis(source, dimensions.time, file.warnings));
  file.calendar = time.calendar;
  file.axes.time = std::move(time.axis);
  NEARCUT_ASSIGN_OR_RETURN(file.axes.level,
                           read_level_axis(source, dimensions.level, file.warnings));
  NEARCUT_ASSIGN_OR_RETURN(file.axes.lat,
                           read_latitude_axis(source, *dimensions.lat.coordinate, file.warnings));
  NEARCUT_ASSIGN_OR_RETURN(file.axes.lon,
                           read_longitude_axis(source, *dimensions.lon.coordinate, file.warnings));
  for (const auto& [array, dimension_indices] : gridded.arrays) {
    if (!array->chunk_reader) {
      return make_error(array->chunk_reader.error().code,
                        "{}; select other variables with --variables",
                        array->chunk_reader.error().message);
    }
    NEARCUT_ASSIGN_OR_RETURN(DatasetVariable metadata,
                             read_variable_metadata(*array, options.valid_range_mode));
    file.variables.push_back(
        {std::move(metadata), *array->chunk_reader, array->chunk_shape, dimension_indices});
  }
  return file;
}

}  // namespace nearcut
