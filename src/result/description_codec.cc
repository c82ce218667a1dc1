// The payload of a description frame: the uint32 size of a JSON document, that document, and the
// float64 values of each coordinate in turn. A native grid adds its geometry, padded to 8 bytes.

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <nlohmann/json.hpp>

#include "grid/geometry/native_grid.h"
#include "result/description.h"
#include "result/json_document.h"
#include "result/native_coordinates.h"

namespace nearcut {
namespace {

constexpr std::string_view kDocumentName = "the result description";
constexpr double kMaxExactInteger = 0x1p53;

tl::unexpected<Error> make_description_error(std::string_view cause) {
  return make_error(ErrorCode::data_loss, "{} is malformed: {}", kDocumentName, cause);
}

Json convert_number_to_json(double value) {
  const bool is_integer = std::abs(value) <= kMaxExactInteger && value == std::trunc(value);
  return is_integer ? Json(static_cast<std::int64_t>(value)) : Json(value);
}

Attributes parse_attributes(const Json& object) {
  Attributes attributes;
  for (const auto& [name, value] : object.items()) {
    if (value.is_string()) {
      attributes[name] = value.get<std::string>();
      continue;
    }
    std::vector<double> numbers;
    for (const Json& element : value.is_array() ? value : Json::array({value})) {
      numbers.push_back(element.is_null() ? std::numeric_limits<double>::quiet_NaN()
                                          : element.get<double>());
    }
    attributes[name] = std::move(numbers);
  }
  return attributes;
}

Json convert_variable_to_json(const ResultVariable& variable) {
  return {{"name", variable.name},
          {"dtype", get_data_type_name(variable.type)},
          {"dimensions", variable.dimensions},
          {"fill_value", variable.fill_value ? Json(*variable.fill_value) : Json()},
          {"attributes", convert_attributes_to_json(variable.attributes)}};
}

Result<ResultVariable> parse_variable(const Json& object) {
  ResultVariable variable;
  object.at("name").get_to(variable.name);
  object.at("dimensions").get_to(variable.dimensions);
  variable.attributes = parse_attributes(object.at("attributes"));
  NEARCUT_ASSIGN_OR_RETURN(variable.type, parse_data_type(object.at("dtype").get<std::string>()));
  if (!object.at("fill_value").is_null()) {
    variable.fill_value = object.at("fill_value").get<std::int64_t>();
  }
  return variable;
}

ResultOrigin parse_origin(const Json& document) {
  ResultOrigin origin;
  document.at("job_id").get_to(origin.job_id);
  document.at("computation_id").get_to(origin.computation_id);
  document.at("pinned_versions").get_to(origin.pinned_versions);
  document.at("query").get_to(origin.query_text);
  document.at("dataset").at("name").get_to(origin.dataset_name);
  document.at("dataset").at("uuid").get_to(origin.dataset_uuid);
  document.at("dataset").at("version").get_to(origin.dataset_version);
  return origin;
}

Status parse_axes(const Json& array, ResultDescription& description) {
  double cell_count = 1;
  for (std::size_t index = 0; index < kResultAxisCount; ++index) {
    ResultAxis& axis = description.axes[index];
    array.at(index).at("name").get_to(axis.name);
    array.at(index).at("is_dimension").get_to(axis.is_dimension);
    array.at(index).at("edges").get_to(axis.edges);
    array.at(index).at("chunk_size").get_to(axis.chunk_size);
    if (axis.edges.size() < 2 || axis.edges.front() != 0 ||
        std::ranges::adjacent_find(axis.edges, std::greater_equal()) != axis.edges.end() ||
        (!axis.is_dimension && axis.size() != 1) || axis.chunk_size < 1 ||
        axis.chunk_size > axis.size()) {
      return make_description_error(fmt::format("axis '{}' has invalid sizes", axis.name));
    }
    cell_count *= static_cast<double>(axis.size());
  }
  if (cell_count > kMaxExactInteger) {
    return make_description_error(fmt::format("cell_count={} is too large", cell_count));
  }
  return {};
}

/// Removes the coordinate's values from the front of `value_bytes`.
Result<ResultCoordinate> parse_coordinate(const Json& object, const ResultDescription& description,
                                          ByteSpan& value_bytes) {
  ResultCoordinate coordinate;
  NEARCUT_ASSIGN_OR_RETURN(coordinate.variable, parse_variable(object));
  object.at("axis_index").get_to(coordinate.axis_index);
  object.at("is_bounds").get_to(coordinate.is_bounds);
  const std::size_t value_count =
      description.axes.at(coordinate.axis_index).size() * (coordinate.is_bounds ? 2 : 1);
  if (value_count > value_bytes.size() / sizeof(double)) {
    return make_description_error(
        fmt::format("the values of coordinate '{}' are truncated", coordinate.variable.name));
  }
  coordinate.values.resize(value_count);
  std::memcpy(coordinate.values.data(), value_bytes.data(), value_count * sizeof(double));
  value_bytes = value_bytes.subspan(value_count * sizeof(double));
  return coordinate;
}

Status parse_geometry(const Json& object, ByteSpan bytes, ResultDescription& description) {
  NEARCUT_ASSIGN_OR_RETURN(const auto geometry,
                           HorizontalGeometry::parse(std::string(as_string_view(bytes)),
                                                     parse_attributes(object.at("grid_mapping"))));
  const auto make_axis = [&](AxisKind kind, std::int64_t size, const char* offset_key) {
    return std::make_shared<Axis>(
        Axis{.name = std::string(get_axis_name(kind)),
             .values = std::vector<double>(size),
             .geometry = geometry,
             .geometry_offset = object.at(offset_key).get<std::int64_t>()});
  };
  const GeometryHeader& header = geometry->get_header();
  const auto& axes = description.axes;
  if (axes[kLatAxis].size() > header.row_count || axes[kLonAxis].size() > header.column_count) {
    return make_description_error("its axes exceed its geometry");
  }
  const Grid grid{.lat = make_axis(AxisKind::y, axes[kLatAxis].size(), "row_offset"),
                  .lon = make_axis(AxisKind::x, axes[kLonAxis].size(), "column_offset")};
  NEARCUT_RETURN_IF_ERROR(validate_geometry(grid));
  description.native_grid = grid;
  for (const Json& coordinate : object.at("coordinates")) {
    NEARCUT_ASSIGN_OR_RETURN(description.native_coordinates.emplace_back(),
                             parse_variable(coordinate));
    if (!is_native_coordinate(description.native_coordinates.back(), description)) {
      return make_description_error("its geometry has an unknown coordinate");
    }
  }
  return {};
}

Json convert_geometry_to_json(const Grid& grid, const std::vector<ResultVariable>& coordinates) {
  Json object = {
      {"row_offset", grid.lat->geometry_offset},
      {"column_offset", grid.lon->geometry_offset},
      {"grid_mapping", convert_attributes_to_json(get_geometry(grid).get_grid_mapping())}};
  for (const ResultVariable& coordinate : coordinates) {
    object["coordinates"].push_back(convert_variable_to_json(coordinate));
  }
  return object;
}

Result<ResultDescription> parse_document(const Json& document, ByteSpan value_bytes) {
  ResultDescription description;
  description.origin = parse_origin(document);
  description.attributes = parse_attributes(document.at("attributes"));
  NEARCUT_ASSIGN_OR_RETURN(description.calendar,
                           parse_calendar(document.at("calendar").get<std::string>()));
  NEARCUT_RETURN_IF_ERROR(parse_axes(document.at("axes"), description));
  for (const Json& object : document.at("coordinates")) {
    NEARCUT_ASSIGN_OR_RETURN(auto coordinate, parse_coordinate(object, description, value_bytes));
    description.coordinates.push_back(std::move(coordinate));
  }
  for (const Json& object : document.at("variables")) {
    NEARCUT_ASSIGN_OR_RETURN(auto variable, parse_variable(object));
    description.variables.push_back(std::move(variable));
  }
  if (document.contains("geometry")) {
    NEARCUT_RETURN_IF_ERROR(parse_geometry(document.at("geometry"), value_bytes, description));
  }
  if (description.variables.empty()) {
    return make_description_error("it has no variables");
  }
  return description;
}

}  // namespace

Json convert_attributes_to_json(const Attributes& attributes) {
  Json object = Json::object();
  for (const auto& [name, value] : attributes) {
    if (const auto* text = std::get_if<std::string>(&value)) {
      object[name] = *text;
      continue;
    }
    Json numbers = Json::array();
    for (const double number : std::get<std::vector<double>>(value)) {
      numbers.push_back(convert_number_to_json(number));
    }
    object[name] = numbers.size() == 1 ? numbers.front() : numbers;
  }
  return object;
}

std::string serialize_description(const ResultDescription& description) {
  const ResultOrigin& origin = description.origin;
  Json document = {{"job_id", origin.job_id},
                   {"computation_id", origin.computation_id},
                   {"pinned_versions", origin.pinned_versions},
                   {"query", origin.query_text},
                   {"dataset",
                    {{"name", origin.dataset_name},
                     {"uuid", origin.dataset_uuid},
                     {"version", origin.dataset_version}}},
                   {"calendar", get_calendar_name(description.calendar)},
                   {"coordinates", Json::array()},
                   {"attributes", convert_attributes_to_json(description.attributes)}};
  for (const ResultAxis& axis : description.axes) {
    document["axes"].push_back({{"name", axis.name},
                                {"is_dimension", axis.is_dimension},
                                {"edges", axis.edges},
                                {"chunk_size", axis.chunk_size}});
  }
  for (const ResultCoordinate& coordinate : description.coordinates) {
    Json object = convert_variable_to_json(coordinate.variable);
    object["axis_index"] = coordinate.axis_index;
    object["is_bounds"] = coordinate.is_bounds;
    document["coordinates"].push_back(std::move(object));
  }
  for (const ResultVariable& variable : description.variables) {
    document["variables"].push_back(convert_variable_to_json(variable));
  }
  if (description.native_grid) {
    document["geometry"] =
        convert_geometry_to_json(*description.native_grid, description.native_coordinates);
  }

  const std::string text = format_json(std::exchange(document, {}));
  const auto text_bytes = static_cast<std::uint32_t>(text.size());
  std::string payload(as_string_view(std::as_bytes(std::span(&text_bytes, 1))));
  payload += text;
  for (const ResultCoordinate& coordinate : description.coordinates) {
    payload += as_string_view(std::as_bytes(std::span(coordinate.values)));
  }
  if (description.native_grid) {
    // Prepending to the tiles, which have spare capacity, avoids a second copy of them.
    std::string tiles =
        serialize_used_tiles(*description.native_grid, payload.size() + sizeof(double));
    tiles.resize(round_up(tiles.size(), sizeof(double)));
    return std::move(tiles.insert(0, payload));
  }
  return payload;
}

Result<ResultDescription> parse_description(ByteSpan payload) {
  std::uint32_t text_bytes = 0;
  if (payload.size() < sizeof(text_bytes)) {
    return make_description_error("it is truncated");
  }
  std::memcpy(&text_bytes, payload.data(), sizeof(text_bytes));
  payload = payload.subspan(sizeof(text_bytes));
  if (payload.size() < text_bytes) {
    return make_description_error("it is truncated");
  }
  NEARCUT_ASSIGN_OR_RETURN(const Json document,
                           parse_json(as_string_view(payload.first(text_bytes)), kDocumentName));
  return convert_json_document(
      document, kDocumentName, ErrorCode::data_loss,
      [&](const Json& object) { return parse_document(object, payload.subspan(text_bytes)); });
}

}  // namespace nearcut
