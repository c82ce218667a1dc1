#include "filters/select/geojson.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/text.h"

namespace nearcut {
namespace {

/// Files that were cut at the antimeridian often have 179.9999 in place of 180.
constexpr double kSeamTolerance = 0.01;

Status check_array(const Json& value, std::size_t min_size, std::string_view expectation) {
  if (value.is_array() && value.size() >= min_size) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument, "GeoJSON has {:.80} where {} is expected",
                    format_json(value), expectation);
}

const Json& get_member(const Json& object, const char* key) {
  static const Json absent;
  return object.contains(key) ? object[key] : absent;
}

Result<Vertex> parse_vertex(const Json& position) {
  NEARCUT_RETURN_IF_ERROR(check_array(position, 2, "a position [longitude, latitude]"));
  if (!position[0].is_number() || !position[1].is_number() ||
      std::abs(position[0].get<double>()) > 720 || std::abs(position[1].get<double>()) > 90.001) {
    return make_error(ErrorCode::invalid_argument,
                      "GeoJSON position {:.80} is not [longitude, latitude] in degrees",
                      format_json(position));
  }
  return Vertex{position[0].get<double>(), position[1].get<double>()};
}

/// Closes a path that has gone once around the Earth, so that it encloses the nearer pole. No cell
/// is only on the added edges, which would exclude it from a hole: they pass beyond the pole, and
/// the path is repeated to cover their meridian.
void close_over_pole(Ring& ring) {
  double latitude_integral = 0;
  for (std::size_t index = 1; index < ring.size(); ++index) {
    latitude_integral +=
        (ring[index].lat + ring[index - 1].lat) * (ring[index].lon - ring[index - 1].lon);
  }
  const double turn = ring.back().lon - ring.front().lon;
  const double closing_lat = latitude_integral / turn < 0 ? -91 : 91;
  // The meridian from the vertex nearest to the pole crosses no edge.
  const std::size_t first_index =
      std::ranges::max_element(ring, {}, [&](Vertex vertex) { return vertex.lat * closing_lat; }) -
      ring.begin();
  const std::size_t edge_count = ring.size() - 1;
  Ring path;
  for (std::size_t index = first_index; index <= first_index + 2 * edge_count; ++index) {
    const std::size_t turn_count = index / edge_count;
    path.push_back(ring[index % edge_count]);
    path.back().lon += turn * static_cast<double>(turn_count);
  }
  path.insert(path.end(),
              {{path.back().lon, closing_lat}, {path.front().lon, closing_lat}, path.front()});
  ring = std::move(path);
}

bool is_long_edge(Vertex start, Vertex end) {
  const double distance = std::abs(end.lon - start.lon);
  return distance > 180 && distance <= 360 + kSeamTolerance;
}

/// Returns whether the edge that ends at `index` spans a map that was cut at a meridian: it follows
/// a pole, or the ring reaches it along that meridian and returns along it.
bool spans_cut_map(const Ring& ring, std::size_t index) {
  const Vertex start = ring[index - 1];
  const Vertex end = ring[index];
  const auto get_meridional_distance = [](Vertex vertex, Vertex neighbour) {
    const double distance = neighbour.lat - vertex.lat;
    const double max_lon_distance = kSeamTolerance * std::min(1.0, std::abs(distance));
    return std::abs(neighbour.lon - vertex.lon) <= max_lon_distance ? distance : 0;
  };
  const Vertex previous = ring[index > 1 ? index - 2 : ring.size() - 2];
  const Vertex next = ring[index + 1 < ring.size() ? index + 1 : 1];
  return std::abs(end.lon - start.lon) >= 360 - kSeamTolerance &&
         (std::abs(start.lat + end.lat) / 2 >= 90 - kSeamTolerance ||
          get_meridional_distance(start, previous) * get_meridional_distance(end, next) > 0);
}

bool has_ambiguous_edge(const Ring& ring) {
  for (std::size_t index = 1; index < ring.size(); ++index) {
    if (is_long_edge(ring[index - 1], ring[index]) && !spans_cut_map(ring, index)) {
      return true;
    }
  }
  return false;
}

Status unwrap_longitudes(LongEdgeRule rule, Ring& ring) {
  double shift = 0;
  Vertex previous = ring.front();
  for (Vertex& vertex : ring) {
    if (is_long_edge(previous, vertex)) {
      const double distance = std::abs(vertex.lon - previous.lon);
      if (rule == LongEdgeRule::refuse) {
        return make_error(ErrorCode::invalid_argument,
                          "the polygon edge from longitude {} to {} is ambiguous; set 'long_edges' "
                          "to 'wrap' for the way of {:g} degrees, or 'straight' for that of {:g}",
                          previous.lon, vertex.lon, 360 - distance, distance);
      }
      shift += vertex.lon < previous.lon ? 360 : -360;
    }
    if (std::abs(shift) > 360) {
      return make_error(ErrorCode::invalid_argument,
                        "a polygon ring circles the Earth twice at longitude {}, latitude {}",
                        vertex.lon, vertex.lat);
    }
    previous = vertex;
    vertex.lon += shift;
  }
  if (shift != 0) {
    close_over_pole(ring);
  }
  return {};
}

Result<Ring> parse_ring(const Json& positions, LongEdgeRule rule) {
  NEARCUT_RETURN_IF_ERROR(check_array(positions, 3, "a ring of at least 3 positions"));
  Ring ring;
  for (const Json& position : positions) {
    NEARCUT_ASSIGN_OR_RETURN(ring.emplace_back(), parse_vertex(position));
  }
  ring.push_back(ring.front());
  const auto duplicates = std::ranges::unique(
      ring, {}, [](Vertex vertex) { return std::pair(vertex.lon, vertex.lat); });
  ring.erase(duplicates.begin(), duplicates.end());
  if (rule != LongEdgeRule::straight && has_ambiguous_edge(ring)) {
    NEARCUT_RETURN_IF_ERROR(unwrap_longitudes(rule, ring));
  }
  return ring;
}

Status append_polygon(const Json& rings, LongEdgeRule rule, std::vector<Polygon>& polygons) {
  NEARCUT_RETURN_IF_ERROR(check_array(rings, 1, "an array of rings"));
  Polygon& polygon = polygons.emplace_back();
  for (const Json& positions : rings) {
    NEARCUT_ASSIGN_OR_RETURN(polygon.emplace_back(), parse_ring(positions, rule));
  }
  return {};
}

/// RFC 7946 has only WGS 84, but files of the 2008 specification can name another system. The
/// accepted datums differ from WGS 84 by at most a few metres.
Status check_coordinate_system(const Json& crs) {
  static const std::regex geographic_name(
      "(.*[:/])?(crs:?8[34]h?|epsg[:/]([0-9.]*[:/])?(4326|4979|4269|4258|4283|7844|4167|4617|4674|"
      "6318|6668))");
  constexpr std::size_t kMaxNameLength = 128;
  const Json& properties = get_member(crs, "properties");
  const Json& name = crs.is_string() ? crs : get_member(properties, "name");
  const Json& code = get_member(properties, "code");
  const std::string text =
      name.is_string() ? name.get<std::string>()
                       : "epsg:" + (code.is_string() ? code.get<std::string>() : format_json(code));
  if (crs.is_null() ||
      (text.size() <= kMaxNameLength && std::regex_match(to_lower_case(text), geographic_name))) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "GeoJSON has the 'crs' {:.160}, but positions must be WGS 84 longitudes and "
                    "latitudes; convert it, as with 'ogr2ogr -t_srs EPSG:4326'",
                    format_json(name.is_string() ? name : crs));
}

Status append_object(const Json& object, LongEdgeRule rule, std::vector<Polygon>& polygons) {
  NEARCUT_RETURN_IF_ERROR(check_coordinate_system(get_member(object, "crs")));
  const Json& written_type = get_member(object, "type");
  const std::string type =
      written_type.is_string() ? to_lower_case(written_type.get<std::string>()) : "";
  const auto append_elements = [&](const char* key, auto append_element) -> Status {
    const Json& elements = get_member(object, key);
    NEARCUT_RETURN_IF_ERROR(check_array(elements, 0, fmt::format("the array '{}'", key)));
    for (const Json& element : elements) {
      NEARCUT_RETURN_IF_ERROR(append_element(element, rule, polygons));
    }
    return {};
  };
  if (type == "polygon") {
    return append_polygon(get_member(object, "coordinates"), rule, polygons);
  }
  if (type == "multipolygon") {
    return append_elements("coordinates", append_polygon);
  }
  if (type == "feature") {
    // A feature without a location has a null geometry.
    const Json& geometry = get_member(object, "geometry");
    return object.contains("geometry") && geometry.is_null()
               ? Status()
               : append_object(geometry, rule, polygons);
  }
  if (type == "featurecollection") {
    return append_elements("features", append_object);
  }
  if (type == "geometrycollection") {
    return append_elements("geometries", append_object);
  }
  return make_error(ErrorCode::invalid_argument,
                    "the GeoJSON object has the type {:.80}; valid types: Polygon, MultiPolygon, "
                    "Feature, FeatureCollection, GeometryCollection",
                    format_json(written_type));
}

}  // namespace

Result<std::vector<Polygon>> parse_geojson_polygons(const Json& object, LongEdgeRule rule) {
  std::vector<Polygon> polygons;
  NEARCUT_RETURN_IF_ERROR(append_object(object, rule, polygons));
  return polygons;
}

Result<GeometryMembers> read_geometry_members(JsonObjectReader& parameters) {
  GeometryMembers members{parameters.find_member("geometry")};
  if (members.geometry == nullptr) {
    parameters.record_error("'geometry' is required");
  }
  if (const auto name = parameters.get_choice("long_edges", {"wrap", "straight"})) {
    members.rule = name == "wrap" ? LongEdgeRule::wrap : LongEdgeRule::straight;
  }
  NEARCUT_RETURN_IF_ERROR(parameters.check_members());
  return members;
}

void append_polygon_numbers(const std::vector<Polygon>& polygons, std::vector<double>& numbers) {
  for (const Polygon& polygon : polygons) {
    numbers.push_back(static_cast<double>(polygon.size()));
    for (const Ring& ring : polygon) {
      numbers.push_back(static_cast<double>(ring.size()));
      for (const Vertex vertex : ring) {
        numbers.insert(numbers.end(), {vertex.lon, vertex.lat});
      }
    }
  }
}

}  // namespace nearcut
