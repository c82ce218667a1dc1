#include "sources/cf/result_axes.h"

#include <algorithm>
#include <set>

#include "base/text.h"
#include "grid/axis_factory.h"
#include "grid/axis_kind.h"
#include "sources/array/source_group.h"
#include "sources/cf/axes.h"
#include "sources/cf/time_axis.h"
#include "sources/cf/variable_metadata.h"
#include "sources/native/native_axes.h"

namespace nearcut {
namespace {

template <typename T>
T& get_axis_member(PerAxis<T>& axes, GridAxis axis) {
  return *std::array{&axes.time, &axes.level, &axes.lat, &axes.lon}[static_cast<std::size_t>(axis)];
}

std::vector<SourceArray*> list_data_arrays(ArraySource& source) {
  std::set<const SourceArray*> referenced;
  for (const SourceArray& array : source.arrays) {
    for (const char* name : {"coordinates", "bounds", "grid_mapping", "cell_measures"}) {
      std::ranges::copy(list_referenced_arrays(source, array, name),
                        std::inserter(referenced, referenced.end()));
    }
  }
  std::vector<SourceArray*> arrays;
  for (SourceArray& array : source.arrays) {
    if (!referenced.contains(&array) && array.dimensions != std::vector{array.name} &&
        std::ranges::count(array.dimensions, "bnds") == 0 &&
        !array.attributes.contains("grid_mapping_name")) {
      arrays.push_back(&array);
    }
  }
  return arrays;
}

/// Returns nothing unless each dimension of `array` is of a known kind and has a coordinate.
std::optional<GriddedArray> assign_dimensions(const ArraySource& source, const SourceArray& array,
                                              PerAxis<SourceDimension>& dimensions) {
  GriddedArray gridded{&array};
  const std::optional<NativeDimensions> native = find_native_dimensions(source, array);
  for (std::size_t index = 0; index < array.dimensions.size(); ++index) {
    const std::string& name = array.dimensions[index];
    std::optional<AxisKind> kind = find_axis_kind(name);
    if (native && (index == native->front() || index == native->back())) {
      kind = index == native->front() ? AxisKind::y : AxisKind::x;
    }
    const SourceArray* coordinate = source.find_array(name);
    if (!kind || coordinate == nullptr || coordinate->shape != ArrayIndices{array.shape[index]} ||
        array.shape[index] == 0 ||
        std::exchange(get_axis_member(gridded.dimension_indices, get_grid_axis(*kind)), index)) {
      return std::nullopt;
    }
    get_axis_member(dimensions, get_grid_axis(*kind)) = {name, array.shape[index], coordinate};
  }
  return gridded;
}

/// The lints sample the rows of an array.
void add_unit_dimension(SourceArray& array) {
  array.dimensions = {""};
  array.shape = array.chunk_shape = {1};
  if (array.chunk_reader) {
    array.chunk_reader = [read = *array.chunk_reader](const ArrayIndices&, SourceChunk& chunk) {
      return read({}, chunk);
    };
  }
  if (array.find_absent_chunk) {
    array.find_absent_chunk = [find = array.find_absent_chunk](const ArrayIndices&) {
      return find({});
    };
  }
}

const SourceArray* find_scalar(const ArraySource& source, std::string_view name) {
  const SourceArray* array = source.find_array(name);
  return array != nullptr && array->shape.empty() ? array : nullptr;
}

Result<CfAxis> read_plain_axis(const ArraySource& source, const SourceArray& coordinate,
                               CfFile& file) {
  NEARCUT_ASSIGN_OR_RETURN(CfAxis result, read_sorted_axis(source, coordinate, file.warnings));
  result.axis.name = coordinate.name;
  result.axis.attributes = select_descriptive_attributes(coordinate.attributes);
  return result;
}

/// Reads an axis such as `month` or `point`, with the auxiliary coordinates that `field` lists.
Result<CfAxis> read_labelled_axis(const ArraySource& source, const SourceArray& coordinate,
                                  const SourceArray& field, CfFile& file) {
  NEARCUT_ASSIGN_OR_RETURN(CfAxis result, read_plain_axis(source, coordinate, file));
  for (const SourceArray* array : list_referenced_arrays(source, field, "coordinates")) {
    if (array == &coordinate || array->dimensions != coordinate.dimensions ||
        array->shape != coordinate.shape) {
      continue;
    }
    NEARCUT_ASSIGN_OR_RETURN(const std::vector<double> values,
                             array->name == "time" ? read_time_values(*array, file.calendar)
                                                   : read_coordinate_values(*array));
    AuxiliaryCoordinate& auxiliary = result.axis.auxiliary_coordinates.emplace_back(
        AuxiliaryCoordinate{array->name, {}, select_descriptive_attributes(array->attributes)});
    for (const std::int64_t index : result.source_indices) {
      auxiliary.values.push_back(values[index]);
    }
  }
  return result;
}

/// Reads a latitude or longitude that is no dimension. Without a coordinate, the axis is absent.
Result<CfAxis> read_scalar_axis(const ArraySource& source, const char* name, CfFile& file) {
  const SourceArray* coordinate = find_scalar(source, name);
  if (coordinate == nullptr) {
    return CfAxis{make_absent_axis(name), {0}};
  }
  NEARCUT_ASSIGN_OR_RETURN(CfAxis result, read_plain_axis(source, *coordinate, file));
  Axis& axis = result.axis;
  axis.is_dimension = false;
  if (axis.lower_bounds.empty()) {
    axis.lower_bounds = axis.upper_bounds = axis.values;
  }
  return result;
}

Result<CfAxis> read_time_or_phases(const ArraySource& source, SourceDimension dimension,
                                   const SourceArray& field, const SourceProfile& profile,
                                   CfFile& file) {
  if (dimension.coordinate != nullptr && dimension.name != "time") {
    const SourceAttributes& attributes = dimension.coordinate->attributes;
    if (const auto name = get_attribute_text(attributes, kPhaseCalendarAttribute); !name.empty()) {
      NEARCUT_ASSIGN_OR_RETURN(file.calendar, parse_calendar(name));
    }
    return read_labelled_axis(source, *dimension.coordinate, field, file);
  }
  if (dimension.coordinate == nullptr) {
    dimension.coordinate = find_scalar(source, "time");
  }
  if (dimension.coordinate == nullptr) {
    return CfAxis{make_absent_axis("time"), {0}};
  }
  NEARCUT_ASSIGN_OR_RETURN(CfTimeAxis time,
                           read_time_axis(source, dimension, "", profile, file.warnings));
  file.calendar = time.calendar;
  return std::move(time.axis);
}

}  // namespace

bool is_result_file(const ArraySource& source) {
  return source.attributes.contains("nearcut_computation_id");
}

Result<std::optional<GriddedArrays>> select_result_arrays(ArraySource& source,
                                                          const CfOptions& options) {
  const std::vector<SourceArray*> arrays =
      is_result_file(source) ? list_data_arrays(source) : std::vector<SourceArray*>();
  GriddedArrays result;
  std::vector<std::string> names;
  for (const SourceArray* array : arrays) {
    const auto gridded = assign_dimensions(source, *array, result.dimensions);
    if (!gridded || array->dimensions != arrays.front()->dimensions ||
        array->shape != arrays.front()->shape) {
      return std::nullopt;
    }
    result.arrays.push_back(*gridded);
    names.push_back(array->name);
  }
  const auto& [time, level, lat, lon] = result.dimensions;
  result.is_native = !arrays.empty() && find_native_dimensions(source, *arrays.front());
  const bool has_grid = result.is_native || (lat.name == "lat" && lon.name == "lon");
  if (arrays.empty() || (has_grid && (time.name.empty() || time.name == "time"))) {
    return std::nullopt;
  }
  std::erase_if(result.arrays, [&](const GriddedArray& gridded) {
    const bool is_selected =
        options.variable_names.empty() ||
        std::ranges::any_of(options.variable_names, [&](const std::string& name) {
          return find_name(names, name) == find_name(names, gridded.array->name);
        });
    if (!is_selected) {
      result.unselected_names.push_back(gridded.array->name);
    }
    return !is_selected;
  });
  if (result.arrays.empty()) {
    return make_error(ErrorCode::invalid_argument, "unknown variables: {}; valid variables: {}",
                      join_names(options.variable_names), join_names(names));
  }
  for (SourceArray* array : arrays) {
    if (array->shape.empty()) {
      add_unit_dimension(*array);
    }
  }
  return result;
}

Status read_result_axes(const ArraySource& source, const GriddedArrays& gridded,
                        const SourceProfile& profile, CfFile& file) {
  const auto& [time, level, lat, lon] = gridded.dimensions;
  const SourceArray& field = *gridded.arrays.front().array;
  NEARCUT_ASSIGN_OR_RETURN(file.axes.time, read_time_or_phases(source, time, field, profile, file));
  NEARCUT_ASSIGN_OR_RETURN(file.axes.level, read_level_axis(source, level, file.warnings));
  if (gridded.is_native) {
    return {};
  }
  NEARCUT_ASSIGN_OR_RETURN(
      file.axes.lat, lat.coordinate == nullptr
                         ? read_scalar_axis(source, "lat", file)
                         : read_latitude_axis(source, *lat.coordinate, profile, file.warnings));
  if (lon.name == "lon") {
    NEARCUT_ASSIGN_OR_RETURN(file.axes.lon,
                             read_longitude_axis(source, *lon.coordinate, profile, file.warnings));
  } else {
    NEARCUT_ASSIGN_OR_RETURN(file.axes.lon,
                             lon.coordinate == nullptr
                                 ? read_scalar_axis(source, "lon", file)
                                 : read_labelled_axis(source, *lon.coordinate, field, file));
  }
  return {};
}

}  // namespace nearcut
