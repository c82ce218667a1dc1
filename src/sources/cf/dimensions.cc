#include "sources/cf/dimensions.h"

#include <algorithm>
#include <map>

#include "base/text.h"
#include "sources/array/source_group.h"
#include "sources/cf/attribute_numbers.h"
#include "sources/cf/rectilinear_grid.h"
#include "sources/cf/variable_metadata.h"
#include "sources/native/native_axes.h"

namespace nearcut {
namespace {

enum class AxisRole : std::uint8_t { none, time, level, lat, lon };

bool is_one_of(std::string_view text, std::initializer_list<std::string_view> choices) {
  return std::ranges::find(choices, text) != choices.end();
}

std::string get_name_without_group_prefix(const SourceArray& array) {
  std::string prefixed_name = array.group_paths.front() + array.local_name;
  std::ranges::replace(prefixed_name, '/', '_');
  return array.name == prefixed_name ? array.local_name : array.name;
}

/// The lower-case texts that identify a coordinate.
struct CoordinateLabels {
  explicit CoordinateLabels(const SourceArray& array)
      : name(to_lower_case(get_name_without_group_prefix(array))),
        standard_name(to_lower_case(get_attribute_text(array.attributes, "standard_name"))),
        units(to_lower_case(get_attribute_text(array.attributes, "units"))),
        axis(to_lower_case(get_attribute_text(array.attributes, "axis"))) {}

  [[nodiscard]] bool has_time_units() const {
    return units.find(" since ") != std::string::npos || units.find(" as %") != std::string::npos;
  }

  /// `direction` is "north" or "east".
  [[nodiscard]] bool denotes_angle(std::string_view full_name, std::string_view axis_letter,
                                   std::string_view direction) const {
    if (standard_name == full_name) {
      return true;
    }
    if (standard_name.starts_with("grid_") ||
        !(units.empty() || units.starts_with("deg") || units.starts_with("rad"))) {
      return false;
    }
    for (const char* prefix : {"degrees_", "degree_", "degrees ", "degree ", "degrees", "degree"}) {
      if (units == prefix + std::string(direction) ||
          units == prefix + std::string(1, direction.front())) {
        return true;
      }
    }
    return is_one_of(name, {full_name, full_name.substr(0, 3)}) ||
           (axis == axis_letter && units.starts_with("deg") &&
            !standard_name.starts_with("projection_"));
  }

  std::string name;
  std::string standard_name;
  std::string units;
  std::string axis;
};

AxisRole classify_coordinate(const SourceArray& array) {
  const CoordinateLabels labels(array);
  if (labels.denotes_angle("latitude", "y", "north") || labels.units == "degrees_south") {
    return AxisRole::lat;
  }
  if (labels.denotes_angle("longitude", "x", "east") || labels.units == "degrees_west") {
    return AxisRole::lon;
  }
  const bool is_labelled_time =
      labels.axis == "t" || is_one_of("time", {labels.name, labels.standard_name});
  if (labels.has_time_units() || (is_labelled_time && count_elements(array.shape) != 1)) {
    return AxisRole::time;
  }
  const bool is_vertical =
      labels.axis == "z" || array.attributes.contains("positive") ||
      is_one_of(labels.units, {"pa", "hpa", "mbar", "millibar", "millibars", "dbar"}) ||
      is_one_of(labels.name, {"depth", "level", "lev", "plev", "zlev", "height", "altitude", "z"});
  return is_vertical ? AxisRole::level : AxisRole::none;
}

/// Orders the candidates for a coordinate: the valid time comes before a forecast reference time.
int rank_coordinate(const SourceArray& array) {
  const AxisRole role = classify_coordinate(array);
  const CoordinateLabels labels(array);
  if (labels.standard_name == "forecast_period") {
    // The valid time along the periods of one forecast is its time axis.
    return 3;
  }
  if (array.dimensions == std::vector{array.name} && role != AxisRole::time) {
    return labels.units.empty() ? 1 : 7;
  }
  if (role == AxisRole::none) {
    return 0;
  }
  if (!labels.has_time_units()) {
    return role == AxisRole::time ? 1 : 2;
  }
  if (is_reference_time(array)) {
    return 3;
  }
  if (labels.standard_name == "time" || labels.name == "time" || labels.axis == "t") {
    return labels.standard_name == "time" ? 6 : 5;
  }
  // Other dates, such as that of the processing, come after the reference time.
  const bool is_valid_time = array.dimensions == std::vector{array.name} ||
                             labels.name.starts_with("valid") || labels.name == "forecast_time";
  return is_valid_time ? 4 : 2;
}

/// The group of `field` and its ancestors precede other groups, unless they have only indices.
template <typename Predicate>
const SourceArray* find_best_coordinate(const ArraySource& source, const SourceArray& field,
                                        const Predicate& is_candidate) {
  const std::vector<const SourceArray*> listed =
      list_referenced_arrays(source, field, "coordinates");
  const SourceArray* best_array = nullptr;
  std::tuple<bool, int, bool, bool> best_order;
  for (const SourceArray& array : source.arrays) {
    const int rank = is_candidate(array) ? rank_coordinate(array) : 0;
    if (rank == 0) {
      continue;
    }
    const bool is_listed = std::ranges::count(listed, &array) > 0;
    const bool is_in_scope =
        is_listed || (compute_group_proximity(array, field) > 0 &&
                      resolve_reference(source, field, array.local_name) == &array);
    if (const std::tuple order(is_in_scope && rank > 1, rank,
                               array.dimensions == std::vector{array.name}, is_listed);
        order > best_order) {
      best_order = order;
      best_array = &array;
    }
  }
  return best_array;
}

SourceDimension describe_dimension(const ArraySource& source, const SourceArray& array,
                                   std::size_t dimension_index) {
  const std::string& name = array.dimensions[dimension_index];
  return {name, array.shape[dimension_index],
          find_best_coordinate(source, array, [&](const SourceArray& candidate) {
            return candidate.dimensions.size() == 1 && candidate.dimensions.front() == name;
          })};
}

/// Any dimension of more than one element can serve as the level axis.
AxisRole classify_dimension(const SourceDimension& dimension) {
  const AxisRole role =
      dimension.coordinate != nullptr ? classify_coordinate(*dimension.coordinate) : AxisRole::none;
  if (role != AxisRole::none || dimension.size == 1) {
    return role;
  }
  return to_lower_case(dimension.name) == "time" ? AxisRole::time : AxisRole::level;
}

std::string format_array(const SourceArray& array) {
  return fmt::format("{}({})", array.name,
                     array.dimensions.empty() ? "" : join_names(array.dimensions));
}

/// Of several dimensions with one role, assigns the largest, and the valid time among times of one
/// size.
GriddedArray assign_dimensions(const ArraySource& source, const SourceArray& array,
                               std::optional<NativeDimensions> native = std::nullopt) {
  std::map<AxisRole, std::optional<std::size_t>> indices;
  const auto rank_time = [&](std::size_t index) {
    const SourceArray* coordinate = describe_dimension(source, array, index).coordinate;
    return coordinate == nullptr ? 0 : rank_coordinate(*coordinate);
  };
  for (std::size_t index = 0; index < array.dimensions.size(); ++index) {
    AxisRole role = classify_dimension(describe_dimension(source, array, index));
    if (native && (index == native->front() || index == native->back())) {
      role = index == native->front() ? AxisRole::lat : AxisRole::lon;
    }
    auto& assigned_index = indices[role];
    if (!assigned_index || array.shape[*assigned_index] < array.shape[index] ||
        (role == AxisRole::time && array.shape[*assigned_index] == array.shape[index] &&
         rank_time(*assigned_index) < rank_time(index))) {
      assigned_index = index;
    }
  }
  return {&array,
          {indices[AxisRole::time], indices[AxisRole::level], indices[AxisRole::lat],
           indices[AxisRole::lon]}};
}

/// The coordinates of a rotated grid may be named like true ones, and have the units "degrees".
bool is_rotated_latitude(const ArraySource& source, const SourceArray& array,
                         const SourceArray& latitude) {
  const auto is_rotated = [](const SourceArray* mapping) {
    return get_attribute_text(mapping->attributes, "grid_mapping_name").starts_with("rotated_");
  };
  const CoordinateLabels labels(latitude);
  return std::ranges::any_of(list_referenced_arrays(source, array, "grid_mapping"), is_rotated) &&
         labels.standard_name != "latitude" && !labels.units.ends_with("north");
}

Status check_prime_meridian(const ArraySource& source, const SourceArray& array) {
  for (const SourceArray* mapping : list_referenced_arrays(source, array, "grid_mapping")) {
    if (const double meridian =
            find_single_number(*mapping, "longitude_of_prime_meridian").value_or(0);
        meridian != 0) {
      return make_error(ErrorCode::invalid_argument,
                        "the longitudes of variable '{}' start at the meridian {:g}; shift them "
                        "first or, if they start at Greenwich, pass --attribute "
                        "{}:longitude_of_prime_meridian=0",
                        array.name, meridian, mapping->name);
    }
  }
  return {};
}

Status check_dimensions(const ArraySource& source, const GriddedArray& gridded, bool is_native) {
  const auto& [array, indices] = gridded;
  for (std::size_t index = 0; index < array->shape.size(); ++index) {
    if (array->shape[index] == 0) {
      return make_error(ErrorCode::invalid_argument,
                        "variable {} has no values: dimension '{}' has size 0",
                        format_array(*array), array->dimensions[index]);
    }
    const SourceArray* coordinate = describe_dimension(source, *array, index).coordinate;
    if (coordinate != nullptr && coordinate->shape.front() != array->shape[index]) {
      return make_error(ErrorCode::invalid_argument,
                        "variable {} has size {} along '{}', but coordinate '{}' has size {}; "
                        "select other variables with --variables",
                        format_array(*array), array->shape[index], array->dimensions[index],
                        coordinate->name, coordinate->shape.front());
    }
    if (array->shape[index] > 1 && index != indices.time && index != indices.level &&
        index != indices.lat && index != indices.lon) {
      return make_error(ErrorCode::invalid_argument,
                        "variable {} has dimension '{}' besides time, level, latitude and "
                        "longitude; select other variables with --variables",
                        format_array(*array), array->dimensions[index]);
    }
  }
  return is_native ? Status() : check_prime_meridian(source, *array);
}

tl::unexpected<Error> make_missing_grid_error(const ArraySource& source) {
  std::vector<std::string> descriptions;
  for (const SourceArray& array : source.arrays) {
    if (std::ranges::count_if(array.shape, [](std::int64_t size) { return size > 1; }) > 2 &&
        classify_coordinate(array) == AxisRole::lat) {
      return make_error(
          ErrorCode::invalid_argument,
          "latitude {} has more than two dimensions, as on a grid of several tiles or "
          "a moving one, whose cells form no single rectangle; ingest each tile as a "
          "dataset, or regrid the file first",
          format_array(array));
    }
    descriptions.push_back(format_array(array));
  }
  return make_error(ErrorCode::invalid_argument,
                    "no variable has dimensions with latitude and longitude "
                    "coordinates, or a grid mapping with coordinates y and x; its variables: {}",
                    join_names(descriptions));
}

Result<std::vector<GriddedArray>> select_arrays(const ArraySource& source,
                                                const std::vector<std::string>& names,
                                                bool is_native,
                                                std::vector<std::string>& unselected_names) {
  std::vector<GriddedArray> candidates;
  std::vector<std::string> candidate_names;
  for (const SourceArray& array : source.arrays) {
    const auto native = is_native ? find_native_dimensions(source, array) : std::nullopt;
    if (is_native && (!native || describes_cells(source, array))) {
      continue;
    }
    const GriddedArray gridded = assign_dimensions(source, array, native);
    if (gridded.dimension_indices.lat && gridded.dimension_indices.lon) {
      candidates.push_back(gridded);
      candidate_names.push_back(array.name);
    }
  }
  if (candidates.empty()) {
    return make_missing_grid_error(source);
  }
  std::vector<GriddedArray> selected;
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    if (names.empty() || std::ranges::any_of(names, [&](const std::string& name) {
          return find_name(candidate_names, name) == index;
        })) {
      NEARCUT_RETURN_IF_ERROR(check_dimensions(source, candidates[index], is_native));
      selected.push_back(candidates[index]);
    } else {
      unselected_names.push_back(candidate_names[index]);
    }
  }
  if (selected.empty()) {
    return make_error(
        ErrorCode::invalid_argument,
        "unknown variables: {}; valid variables: {}; for a renamed variable, pass --rename OLD=NEW",
        join_names(names), join_names(candidate_names));
  }
  return selected;
}

/// Returns the coordinate with one time for each step of `gridded`, or nullptr. It may be a scalar,
/// or have a second dimension of size 1, as valid_time(reference_time, period) does.
const SourceArray* find_time_coordinate(const ArraySource& source, const GriddedArray& gridded) {
  const SourceArray& field = *gridded.array;
  const std::optional<std::size_t> index = gridded.dimension_indices.time;
  const SourceDimension time =
      index ? describe_dimension(source, field, *index) : SourceDimension{};
  const bool may_be_scalar =
      !index || (time.coordinate != nullptr && is_reference_time(*time.coordinate));
  const auto is_other_dimension = [&](const std::string& name) {
    return std::ranges::count(field.dimensions, name) == 0 ||
           name == field.dimensions[*gridded.dimension_indices.lat];
  };
  return find_best_coordinate(source, field, [&](const SourceArray& array) {
    const bool has_step_shape = array.shape.size() == 2
                                    ? std::ranges::none_of(array.dimensions, is_other_dimension)
                                    : array.shape.size() < 2 && time.size == 1 && may_be_scalar;
    return &array == time.coordinate ||
           (has_step_shape && count_elements(array.shape) == time.size &&
            classify_coordinate(array) == AxisRole::time);
  });
}

using DimensionIndexMember = std::optional<std::size_t> PerAxis<std::optional<std::size_t>>::*;

/// Returns the distinct dimensions that `arrays` have for one axis, largest first.
std::vector<SourceDimension> list_dimensions(const ArraySource& source,
                                             const std::vector<GriddedArray>& arrays,
                                             DimensionIndexMember axis) {
  std::vector<SourceDimension> dimensions;
  const bool is_time = axis == &PerAxis<std::optional<std::size_t>>::time;
  const bool has_scalar_times =
      is_time && std::ranges::none_of(arrays, [](const GriddedArray& gridded) {
        return gridded.dimension_indices.time.has_value();
      });
  for (const GriddedArray& gridded : arrays) {
    const std::optional<std::size_t>& index = gridded.dimension_indices.*axis;
    SourceDimension dimension =
        index ? describe_dimension(source, *gridded.array, *index) : SourceDimension{};
    if (is_time && (index || has_scalar_times)) {
      dimension.coordinate = find_time_coordinate(source, gridded);
    }
    const auto is_same = [&](const SourceDimension& other) {
      return other.name == dimension.name && other.size == dimension.size &&
             other.coordinate == dimension.coordinate;
    };
    if ((index || dimension.coordinate != nullptr) && std::ranges::none_of(dimensions, is_same)) {
      dimensions.push_back(dimension);
    }
  }
  std::ranges::stable_sort(dimensions, std::greater(), &SourceDimension::size);
  return dimensions.empty() ? std::vector<SourceDimension>(1) : dimensions;
}

/// Returns the name under which files compare `coordinate`, or "" if its value may change from file
/// to file, as a forecast period does.
std::string get_scalar_coordinate_kind(const SourceArray& coordinate) {
  const CoordinateLabels labels(coordinate);
  const std::string names = labels.name + " " + labels.standard_name;
  for (const char* kind : {"depth", "height", "wavelength", "realization", "member"}) {
    if (names.find(kind) != std::string::npos) {
      return kind;
    }
  }
  return classify_coordinate(coordinate) == AxisRole::level ? "level" : "";
}

/// Velocities and tracers of a model may have the same dimensions, but other positions.
bool have_same_positions(const ArraySource& source, const std::vector<GriddedArray>& arrays) {
  std::set<std::string> names;
  for (const GriddedArray& gridded : arrays) {
    if (const auto lat = collect_native_arrays(source, *gridded.array).lat) {
      names.insert(lat->name);
    }
  }
  return names.size() <= 1;
}

Result<GriddedArrays> select_grid(const ArraySource& source, const CfOptions& options,
                                  bool is_native) {
  const std::vector<std::string>& names = options.variable_names;
  std::vector<std::string> unselected_names;
  NEARCUT_ASSIGN_OR_RETURN(std::vector<GriddedArray> arrays,
                           select_arrays(source, names, is_native, unselected_names));
  using Indices = PerAxis<std::optional<std::size_t>>;
  const auto times = list_dimensions(source, arrays, &Indices::time);
  const auto levels = list_dimensions(source, arrays, &Indices::level);
  const auto latitudes = list_dimensions(source, arrays, &Indices::lat);
  const auto longitudes = list_dimensions(source, arrays, &Indices::lon);

  // Repeating a surface field on every level multiplies its size, so the user must ask for it.
  const bool repeats_surface_field =
      levels.front().size > 1 && std::ranges::any_of(arrays, [&](const GriddedArray& gridded) {
        const auto& [array, indices] = gridded;
        return (names.empty() || options.implied_variable_names.contains(array->name)) &&
               indices.time && (!indices.level || array->shape[*indices.level] == 1);
      });
  if (times.size() > 1 || latitudes.size() > 1 || longitudes.size() > 1 ||
      (levels.size() > 1 && levels[1].size > 1) || repeats_surface_field ||
      (is_native && !have_same_positions(source, arrays))) {
    std::vector<std::string> descriptions;
    for (const GriddedArray& gridded : arrays) {
      descriptions.push_back(format_array(*gridded.array));
    }
    return make_error(
        ErrorCode::invalid_argument,
        "the variables have different dimensions or coordinates; select those of one grid with "
        "--variables: {}",
        join_names(descriptions));
  }
  // Different single levels, such as 2 m and 10 m, have no common coordinate.
  const bool has_common_level = levels.size() == 1 || levels.front().size > 1;
  return GriddedArrays{{times.front(), has_common_level ? levels.front() : SourceDimension{},
                        latitudes.front(), longitudes.front()},
                       std::move(arrays),
                       std::move(unselected_names),
                       is_native};
}

}  // namespace

Result<GriddedArrays> select_gridded_arrays(const ArraySource& source, const CfOptions& options) {
  const auto is_selected = [&](const SourceArray& array) {
    return options.variable_names.empty() || find_name(options.variable_names, array.name);
  };
  const bool has_ordinary_array = std::ranges::any_of(source.arrays, [&](const SourceArray& array) {
    const auto indices = assign_dimensions(source, array).dimension_indices;
    return indices.lat && indices.lon && is_selected(array);
  });
  const auto has_native_array = [&] {
    return std::ranges::any_of(source.arrays, [&](const SourceArray& array) {
      return find_native_dimensions(source, array).has_value();
    });
  };
  if (!has_ordinary_array) {
    return select_grid(source, options, has_native_array());
  }
  // The corners of a curvilinear grid with nominal axes look like a field with four levels.
  Result<GriddedArrays> gridded = select_grid(source, options, /*is_native=*/false);
  if (gridded && std::ranges::any_of(gridded->arrays, [&](const GriddedArray& field) {
        return is_rotated_latitude(source, *field.array, *gridded->dimensions.lat.coordinate);
      })) {
    return select_grid(source, options, /*is_native=*/true);
  }
  const Status status =
      gridded.and_then(std::bind_front(check_grid_is_rectilinear, std::cref(source)));
  if (!status && has_native_array()) {
    return select_grid(source, options, /*is_native=*/true);
  }
  NEARCUT_RETURN_IF_ERROR(status);
  return gridded;
}

bool is_coordinate_of_kind(const SourceArray& array, AxisKind kind) {
  return classify_coordinate(array) == (kind == AxisKind::lat ? AxisRole::lat : AxisRole::lon);
}

bool have_same_axis_role(const SourceArray& left, const SourceArray& right) {
  return classify_coordinate(left) == classify_coordinate(right);
}

bool is_reference_time(const SourceArray& coordinate) {
  return CoordinateLabels(coordinate).standard_name == "forecast_reference_time";
}

std::vector<std::string> list_arrays_without_grid(const ArraySource& source,
                                                  const PerAxis<SourceDimension>& dimensions) {
  std::vector<std::string> descriptions;
  for (const SourceArray& array : source.arrays) {
    const auto indices = assign_dimensions(source, array).dimension_indices;
    const bool may_be_bounds = array.shape.size() == 2 && std::ranges::count(array.shape, 2) > 0;
    const bool may_be_field = indices.lat || indices.lon || array.shape.size() > 2 ||
                              (std::ranges::count(array.shape, dimensions.lat.size) > 0 &&
                               std::ranges::count(array.shape, dimensions.lon.size) > 0);
    if (array.shape.size() >= 2 && !may_be_bounds && may_be_field &&
        !(indices.lat && indices.lon)) {
      descriptions.push_back(format_array(array));
    }
  }
  return descriptions;
}

Attributes describe_scalar_coordinates(const ArraySource& source, const SourceArray& array) {
  const std::vector<const SourceArray*> listed =
      list_referenced_arrays(source, array, "coordinates");
  Attributes attributes;
  for (const SourceArray& coordinate : source.arrays) {
    if (coordinate.shape.size() > 1 || count_elements(coordinate.shape) != 1) {
      continue;
    }
    const bool is_attached = std::ranges::count(listed, &coordinate) > 0 ||
                             std::ranges::count(array.dimensions, coordinate.name) > 0;
    // Many producers omit the attribute `coordinates`.
    const CoordinateLabels labels(coordinate);
    const bool is_implied =
        coordinate.shape.empty() &&
        resolve_reference(source, array, coordinate.local_name) == &coordinate &&
        (labels.axis == "z" || labels.name == "depth" ||
         coordinate.attributes.contains("positive"));
    const std::string kind = get_scalar_coordinate_kind(coordinate);
    const std::string name = std::string(kScalarCoordinatePrefix) + kind;
    if (kind.empty() || !(is_attached || (is_implied && !attributes.contains(name)))) {
      continue;
    }
    if (const Result<std::vector<double>> values = read_coordinate_values(coordinate)) {
      const std::string text = fmt::format("{:.7g} {}", values->front(),
                                           get_attribute_text(coordinate.attributes, "units"));
      attributes[name] = std::string(trim_whitespace(text));
    }
  }
  return attributes;
}

}  // namespace nearcut
