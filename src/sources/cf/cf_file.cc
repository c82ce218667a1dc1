#include "sources/cf/cf_file.h"

#include "base/text.h"
#include "grid/axis_kind.h"
#include "grid/grid_mapping.h"
#include "sources/array/netcdf_source.h"
#include "sources/array/zarr_source.h"
#include "sources/cf/axes.h"
#include "sources/cf/conventions.h"
#include "sources/cf/dimensions.h"
#include "sources/cf/overrides.h"
#include "sources/cf/result_axes.h"
#include "sources/cf/time_axis.h"
#include "sources/cf/variable_metadata.h"
#include "sources/native/native_axes.h"

namespace nearcut {
namespace {

/// The time axis of a dataset is named `time`, whatever its name in the file.
void rename_time_in_cell_methods(const std::string& dimension_name, Attributes& attributes) {
  std::string text = " " + get_attribute<std::string>(attributes, "cell_methods");
  const std::string word = " " + dimension_name + ":";
  for (std::size_t offset = text.find(word); offset != std::string::npos;
       offset = text.find(word, offset + 1)) {
    attributes["cell_methods"] = text.replace(offset, word.size(), " time:").substr(1);
  }
}

Result<CfVariable> read_variable(const ArraySource& source, const GriddedArray& gridded,
                                 const SourceProfile& source_profile, bool has_dates) {
  if (const Result<SourceChunkReader>& reader = gridded.array->chunk_reader; !reader) {
    return make_error(reader.error().code, "{}; select other variables with --variables",
                      reader.error().message);
  }
  const VariableProfile profile = get_variable_profile(source_profile, gridded.array->name);
  NEARCUT_ASSIGN_OR_RETURN(DecodedArray decoded, decode_array(*gridded.array, profile));
  const SourceArray& array = decoded.array;
  DatasetVariable& metadata = decoded.metadata;
  metadata.attributes.merge(describe_scalar_coordinates(source, array));
  NEARCUT_ASSIGN_OR_RETURN(SourceChunkReader read_chunk,
                           make_variable_reader(array, profile, metadata.packings.front()));
  if (const std::optional<std::size_t> index = gridded.dimension_indices.time; index && has_dates) {
    rename_time_in_cell_methods(array.dimensions[*index], metadata.attributes);
  }
  return CfVariable{std::move(metadata), std::move(read_chunk), array.chunk_shape,
                    gridded.dimension_indices};
}

void add_grid_mapping(const SourceArray& mapping, Attributes& attributes) {
  Attributes stated = select_descriptive_attributes(mapping.attributes);
  // It locates the cells of the source, but not those of a subset.
  stated.erase("GeoTransform");
  stated.try_emplace("grid_mapping_name", "latitude_longitude");
  for (auto& [name, value] : stated) {
    attributes[std::string(kGridMappingPrefix) + name] = std::move(value);
  }
}

/// Results have coordinates and a dimension with these names.
Status check_variable_name(const std::string& name, const CfFile& file) {
  constexpr std::string_view kReservedNames[] = {"time",     "lat",      "lon", "time_bnds",
                                                 "lat_bnds", "lon_bnds", "bnds"};
  if (std::ranges::count(kReservedNames, name) != 0 ||
      (name == "level" && file.axes.level.axis.is_dimension)) {
    return make_error(ErrorCode::invalid_argument,
                      "variable '{0}' has the name of a coordinate of the dataset; pass --rename "
                      "{0}=NEW, or select other variables with --variables",
                      name);
  }
  return {};
}

Status read_axes(const ArraySource& source, const GriddedArrays& gridded,
                 std::string_view file_name, const SourceProfile& profile, CfFile& file) {
  const PerAxis<SourceDimension>& dimensions = gridded.dimensions;
  if (const std::vector<std::string> arrays = list_arrays_without_grid(source, dimensions);
      !arrays.empty() && !gridded.is_native) {
    file.warnings.push_back(
        fmt::format("these variables are not loaded, because they lack a dimension with a latitude "
                    "or a longitude coordinate: {}",
                    join_names(arrays)));
  }
  NEARCUT_ASSIGN_OR_RETURN(
      CfTimeAxis time, read_time_axis(source, dimensions.time, file_name, profile, file.warnings));
  file.calendar = time.calendar;
  file.axes.time = std::move(time.axis);
  NEARCUT_ASSIGN_OR_RETURN(file.axes.level,
                           read_level_axis(source, dimensions.level, file.warnings));
  if (gridded.is_native) {
    return {};
  }
  NEARCUT_ASSIGN_OR_RETURN(file.axes.lat, read_latitude_axis(source, *dimensions.lat.coordinate,
                                                             profile, file.warnings));
  NEARCUT_ASSIGN_OR_RETURN(file.axes.lon, read_longitude_axis(source, *dimensions.lon.coordinate,
                                                              profile, file.warnings));
  return {};
}

Status read_native_grid(const ArraySource& source, const GriddedArrays& gridded, CfFile& file) {
  // Masks and other static fields often lack the attributes that describe the cells.
  const auto count_attributes = [](const GriddedArray& field) {
    return std::ranges::count_if(
        std::array{"grid_mapping", "cell_measures"},
        [&](const char* name) { return field.array->attributes.contains(name); });
  };
  const SourceArray& field = *std::ranges::max(gridded.arrays, {}, count_attributes).array;
  const NativeArrays& arrays = file.native_arrays.emplace(collect_native_arrays(source, field));
  NEARCUT_ASSIGN_OR_RETURN(auto axes, read_native_axes(source, field, arrays, file.warnings));
  file.axes.lat = std::move(axes[0]);
  file.axes.lon = std::move(axes[1]);
  return {};
}

}  // namespace

Result<ArraySource> open_array_source(const std::filesystem::path& path) {
  return is_zarr_store(path) ? open_zarr_source(path) : open_netcdf_source(path);
}

Result<CfFile> open_cf_file(const std::filesystem::path& path, const CfOptions& options) {
  NEARCUT_ASSIGN_OR_RETURN(ArraySource source, open_array_source(path));
  return decode_cf_file(source, path.filename().string(), options);
}

Result<CfFile> decode_cf_file(ArraySource& source, std::string_view file_name,
                              const CfOptions& options) {
  const SourceProfile& profile = options.profile;
  NEARCUT_ASSIGN_OR_RETURN(std::vector<ReplacedAttribute> replaced_attributes,
                           apply_overrides(profile, source));
  apply_coordinate_conventions(source);
  NEARCUT_ASSIGN_OR_RETURN(const auto result_arrays, select_result_arrays(source, options));
  NEARCUT_ASSIGN_OR_RETURN(const GriddedArrays gridded,
                           result_arrays ? *result_arrays : select_gridded_arrays(source, options));

  CfFile file{.attributes = select_descriptive_attributes(source.attributes),
              .unselected_names = gridded.unselected_names,
              .replaced_attributes = std::move(replaced_attributes)};
  if (const SourceArray* mapping = find_geographic_mapping(source, *gridded.arrays.front().array)) {
    add_grid_mapping(*mapping, file.attributes);
  }
  for (const SourceArray& array : source.arrays) {
    file.array_names.push_back(array.name);
  }
  NEARCUT_RETURN_IF_ERROR(result_arrays ? read_result_axes(source, gridded, profile, file)
                                        : read_axes(source, gridded, file_name, profile, file));
  if (gridded.is_native) {
    NEARCUT_RETURN_IF_ERROR(read_native_grid(source, gridded, file));
  }
  const SourceDimension& time = gridded.dimensions.time;
  file.has_reduced_time =
      is_result_file(source) && time.name.empty() && !file.axes.time.axis.lower_bounds.empty();
  for (const GriddedArray& array : gridded.arrays) {
    NEARCUT_RETURN_IF_ERROR(check_variable_name(array.array->name, file));
    NEARCUT_ASSIGN_OR_RETURN(
        file.variables.emplace_back(),
        read_variable(source, array, profile, has_kind(file.axes.time.axis, AxisKind::time)));
    list_replaced_validity(*array.array, get_variable_profile(profile, array.array->name),
                           file.replaced_attributes);
  }
  return file;
}

}  // namespace nearcut
