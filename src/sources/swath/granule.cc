#include "sources/swath/granule.h"

#include <algorithm>
#include <numbers>

#include "base/text.h"
#include "grid/swath/granule_page.h"
#include "grid/time_units.h"
#include "sources/cf/conventions.h"
#include "sources/cf/overrides.h"
#include "sources/cf/time_axis.h"
#include "sources/cf/variable_metadata.h"
#include "sources/swath/pixel_coordinates.h"

namespace nearcut {
namespace {

/// Bounds the length of a warning.
constexpr std::size_t kMaxListedNameCount = 8;

PixelArray make_pixel_array(const SourceArray& array, const PixelCoordinates& coordinates,
                            DatasetVariable metadata, SourceChunkReader read_chunk) {
  PixelArray result{std::move(metadata), std::move(read_chunk), array.chunk_shape};
  for (std::size_t index = 0; index < array.dimensions.size(); ++index) {
    if (array.shape[index] != 1) {
      const bool is_last = array.dimensions[index] == coordinates.dimensions.back();
      (is_last ? result.column_dimension : result.row_dimension) = index;
    }
  }
  return result;
}

DatasetVariable describe_position(std::size_t index) {
  constexpr std::array kStandardNames = {"latitude", "longitude", "time"};
  constexpr std::array kUnits = {"degrees_north", "degrees_east", kTimeUnits};
  return {.name = std::string(kPositionNames[index]),
          .attributes = {{"standard_name", kStandardNames[index]}, {"units", kUnits[index]}}};
}

/// The decoded values of the result are `offset` + `factor` times those of `array`.
Result<PixelArray> read_position_array(const SourceArray& stated,
                                       const PixelCoordinates& coordinates,
                                       const SourceProfile& source_profile, std::size_t index,
                                       double factor, double offset) {
  VariableProfile profile = get_variable_profile(source_profile, stated.name);
  if (index != kPixelTimeIndex) {
    // The range of a longitude is often that of the other convention.
    profile.valid_range = {ValidRangeMode::ignore};
  }
  NEARCUT_ASSIGN_OR_RETURN(const DecodedArray decoded, decode_array(stated, profile));
  const SourceArray& array = decoded.array;
  Packing packing = decoded.metadata.packings.front();
  packing.scale *= factor;
  packing.offset = packing.offset * factor + offset;
  if (array.default_fill_value && *array.default_fill_value != 0 &&
      get_element_bytes(array.type) > 1) {
    packing.missing_values.push_back(static_cast<double>(*array.default_fill_value));
  }
  DatasetVariable metadata = describe_position(index);
  metadata.stored_type = array.type;
  metadata.packings = {std::move(packing)};
  return make_pixel_array(array, coordinates, std::move(metadata), *array.chunk_reader);
}

Result<PixelArray> read_angles(const SourceArray& array, const PixelCoordinates& coordinates,
                               const SourceProfile& profile, std::size_t index) {
  const std::string units = to_lower_case(get_attribute_text(array.attributes, "units"));
  const double sign = units == "degrees_south" || units == "degrees_west" ? -1 : 1;
  return read_position_array(array, coordinates, profile, index,
                             units.starts_with("rad") ? 180 / std::numbers::pi : sign,
                             /*offset=*/0);
}

PixelArray make_constant_time(double time_value) {
  DatasetVariable metadata = describe_position(kPixelTimeIndex);
  metadata.stored_type = DataType::int8;
  metadata.packings = {{.offset = time_value}};
  return {std::move(metadata), [](const ArrayIndices&, SourceChunk& chunk) {
            chunk.fill_elements({DataType::int8, 1}, 0);
            return Status();
          }};
}

/// Returns the only time that the file states: a coordinate, an attribute, or its name.
Result<double> read_reference_time(const ArraySource& source, const PixelCoordinates& coordinates,
                                   std::string_view file_name, const SourceProfile& profile,
                                   CfFile& file) {
  NEARCUT_ASSIGN_OR_RETURN(
      const CfTimeAxis time,
      read_time_axis(source, {.coordinate = coordinates.time}, file_name, profile, file.warnings));
  // A midpoint of the attributes would not be the origin of the offsets.
  if (!time.axis.axis.is_dimension ||
      (coordinates.time_offset != nullptr && coordinates.time == nullptr)) {
    return make_error(ErrorCode::invalid_argument,
                      "the pixels have no time: no variable along ({}) or with one value has units "
                      "such as 'seconds since 2000-01-01'; state them with --units VARIABLE=UNITS",
                      join_names(coordinates.dimensions));
  }
  file.calendar = time.calendar;
  return time.axis.axis.values.front();
}

Result<PixelArray> read_times(const ArraySource& source, const PixelCoordinates& coordinates,
                              std::string_view file_name, const SourceProfile& profile,
                              CfFile& file) {
  if (const SourceArray* time = coordinates.time;
      time != nullptr && count_elements(time->shape) != 1) {
    const std::string_view calendar_name = get_attribute_text(time->attributes, "calendar");
    NEARCUT_ASSIGN_OR_RETURN(file.calendar,
                             parse_calendar(calendar_name.empty() ? "standard" : calendar_name));
    NEARCUT_ASSIGN_OR_RETURN(
        const TimeUnits units,
        parse_time_units(file.calendar, get_attribute_text(time->attributes, "units")));
    return read_position_array(*time, coordinates, profile, kPixelTimeIndex, units.seconds_per_unit,
                               units.epoch);
  }
  NEARCUT_ASSIGN_OR_RETURN(const double reference,
                           read_reference_time(source, coordinates, file_name, profile, file));
  if (coordinates.time_offset == nullptr) {
    file.warnings.emplace_back(
        "the file states no time per pixel or scan line, so all its pixels "
        "get the time of the granule");
    return make_constant_time(reference);
  }
  const SourceArray& offsets = *coordinates.time_offset;
  const std::string_view unit_name = get_attribute_text(offsets.attributes, "units");
  const Result<TimeUnits> units =
      parse_time_units(file.calendar, fmt::format("{} since 1970-01-01", unit_name));
  if (!units) {
    return make_error(ErrorCode::invalid_argument,
                      "'{0}' has the units '{1}', which are no duration; pass --units {0}=seconds "
                      "or another unit",
                      offsets.name, unit_name);
  }
  return read_position_array(offsets, coordinates, profile, kPixelTimeIndex,
                             units->seconds_per_unit, reference);
}

std::string format_name_sample(std::vector<std::string> names) {
  if (const std::size_t count = names.size(); count > kMaxListedNameCount) {
    names.resize(kMaxListedNameCount);
    names.push_back(fmt::format("and {} more", count - kMaxListedNameCount));
  }
  return join_names(names);
}

/// Returns the arrays that `options` name, or else all that have one value per pixel.
Result<std::vector<const SourceArray*>> select_arrays(const ArraySource& source,
                                                      const PixelCoordinates& coordinates,
                                                      const CfOptions& options, CfFile& file) {
  std::vector<std::string> valid_names;
  std::vector<std::string> other_names;
  for (const SourceArray& array : source.arrays) {
    if (&array == coordinates.lat || &array == coordinates.lon || &array == coordinates.time ||
        !array.chunk_reader) {
      continue;
    }
    if (is_along_pixels(array, coordinates)) {
      valid_names.push_back(array.name);
    }
    if (has_value_per_pixel(array, coordinates)) {
      if (&array != coordinates.time_offset) {
        file.unselected_names.push_back(array.name);
      }
    } else if (std::ranges::count(array.dimensions, coordinates.dimensions.front()) > 0 &&
               array.name != coordinates.dimensions.front()) {
      other_names.push_back(array.name);
    }
  }
  if (options.variable_names.empty() && !other_names.empty()) {
    file.warnings.push_back(fmt::format(
        "these variables are not loaded, because their dimensions are not ({}) like those of "
        "'{}': {}",
        join_names(coordinates.dimensions), coordinates.lat->name,
        format_name_sample(other_names)));
  }
  std::vector<const SourceArray*> arrays;
  for (const std::string& name : std::vector(
           options.variable_names.empty() ? file.unselected_names : options.variable_names)) {
    const std::optional<std::size_t> index = find_name(valid_names, name);
    if (!index && std::ranges::count(kPositionNames, name) == 0) {
      return make_error(ErrorCode::invalid_argument,
                        "the granule has no variable '{}' along its pixels ({}); valid variables: "
                        "{}; for a renamed variable, pass --rename OLD=NEW",
                        name, join_names(coordinates.dimensions), join_names(valid_names));
    }
    if (index && std::ranges::count(arrays, source.find_array(valid_names[*index])) == 0) {
      arrays.push_back(source.find_array(valid_names[*index]));
      std::erase(file.unselected_names, valid_names[*index]);
    }
  }
  if (arrays.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "found no variable with the dimensions ({}) of '{}'",
                      join_names(coordinates.dimensions), coordinates.lat->name);
  }
  return arrays;
}

Status add_variable(const SourceArray& array, const PixelCoordinates& coordinates,
                    const SourceProfile& source_profile, Granule& granule) {
  if (std::ranges::count(kPositionNames, array.name) != 0) {
    return make_error(ErrorCode::invalid_argument,
                      "variable '{0}' has the name of a coordinate of the pixels; pass --rename "
                      "{0}=NEW, or select other variables with --variables",
                      array.name);
  }
  const VariableProfile profile = get_variable_profile(source_profile, array.name);
  NEARCUT_ASSIGN_OR_RETURN(const DecodedArray decoded, decode_array(array, profile));
  NEARCUT_ASSIGN_OR_RETURN(
      SourceChunkReader read_chunk,
      make_variable_reader(decoded.array, profile, decoded.metadata.packings.front()));
  granule.arrays.push_back(
      make_pixel_array(array, coordinates, decoded.metadata, std::move(read_chunk)));
  granule.file.variables.push_back({decoded.metadata});
  list_replaced_validity(array, profile, granule.file.replaced_attributes);
  return {};
}

/// Returns the first of the global attributes `names` that has a text, in a normal form.
std::string read_label(const ArraySource& source, std::initializer_list<const char*> names) {
  constexpr std::size_t kMaxLength = 64;
  for (const char* name : names) {
    if (const std::string_view text = get_attribute_text(source.attributes, name); !text.empty()) {
      std::string label = to_lower_case(text.substr(0, kMaxLength));
      std::erase_if(label, [](char code) { return code == ' ' || code == '-' || code == '_'; });
      return label;
    }
  }
  return "";
}

}  // namespace

Result<Granule> decode_granule(ArraySource& source, std::string_view file_name,
                               const CfOptions& options) {
  Granule granule;
  CfFile& file = granule.file;
  NEARCUT_ASSIGN_OR_RETURN(file.replaced_attributes, apply_overrides(options.profile, source));
  apply_coordinate_conventions(source);
  const auto coordinates = find_pixel_coordinates(source, options.variable_names);
  if (!coordinates) {
    return make_error(ErrorCode::invalid_argument,
                      "found no latitude and longitude with the same one or two dimensions, which "
                      "the granule of a swath needs");
  }
  file.attributes = select_descriptive_attributes(source.attributes);
  for (const SourceArray& array : source.arrays) {
    file.array_names.push_back(array.name);
  }
  granule.platform =
      read_label(source, {"platform", "platform_name", "mission_name", "satellite_name"});
  granule.instrument = read_label(source, {"instrument", "sensor"});
  NEARCUT_ASSIGN_OR_RETURN(
      granule.arrays.emplace_back(),
      read_angles(*coordinates->lat, *coordinates, options.profile, kPixelLatIndex));
  NEARCUT_ASSIGN_OR_RETURN(
      granule.arrays.emplace_back(),
      read_angles(*coordinates->lon, *coordinates, options.profile, kPixelLonIndex));
  NEARCUT_ASSIGN_OR_RETURN(granule.arrays.emplace_back(),
                           read_times(source, *coordinates, file_name, options.profile, file));
  if (const SourceArray* times =
          coordinates->time_offset != nullptr ? coordinates->time_offset : coordinates->time;
      times != nullptr && !get_variable_profile(options.profile, times->name).valid_range) {
    granule.unconfirmed_time_name = times->name;
  }
  const PixelArray& lat = granule.arrays.front();
  granule.row_count = lat.row_dimension ? coordinates->lat->shape[*lat.row_dimension] : 1;
  granule.column_count = coordinates->lat->shape[*lat.column_dimension];
  NEARCUT_ASSIGN_OR_RETURN(const auto arrays, select_arrays(source, *coordinates, options, file));
  for (const SourceArray* array : arrays) {
    NEARCUT_RETURN_IF_ERROR(add_variable(*array, *coordinates, options.profile, granule));
  }
  return granule;
}

}  // namespace nearcut
