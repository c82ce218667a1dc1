#pragma once

#include <cstdint>
#include <vector>

#include "base/json.h"

namespace nearcut {

struct Vertex {
  double lon = 0;
  double lat = 0;
};

/// A closed path of straight edges in the longitude-latitude plane. Its longitudes have no jump at
/// a seam, and its last vertex equals its first.
using Ring = std::vector<Vertex>;

/// An outer ring, followed by its holes.
using Polygon = std::vector<Ring>;

/// The meaning of an edge whose ends are more than 180 and less than 360 degrees apart.
enum class LongEdgeRule : std::uint8_t { refuse, wrap, straight };

/// Reads a GeoJSON Polygon or MultiPolygon, or a Feature or collection of them.
[[nodiscard]] Result<std::vector<Polygon>> parse_geojson_polygons(const Json& object,
                                                                  LongEdgeRule rule);

struct GeometryMembers {
  const Json* geometry = nullptr;
  LongEdgeRule rule = LongEdgeRule::refuse;
};

/// Reads "geometry" and "long_edges" as the last members of `parameters`, and checks all of them.
[[nodiscard]] Result<GeometryMembers> read_geometry_members(JsonObjectReader& parameters);

/// Appends numbers that identify `polygons`, for a normal form. No size among them is negative.
void append_polygon_numbers(const std::vector<Polygon>& polygons, std::vector<double>& numbers);

}  // namespace nearcut
