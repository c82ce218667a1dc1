#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "filters/select/geojson.h"
#include "grid/swath/granule_page.h"

namespace nearcut {

/// Tests single positions against polygons, in time proportional to the edges at their latitude.
class PolygonIndex {
 public:
  /// Copies `polygons`, of which there is at least one.
  explicit PolygonIndex(std::span<const Polygon> polygons);

  [[nodiscard]] const Interval& get_latitudes() const { return latitudes_; }
  /// The shortest arc from west to east that covers all polygons. It may exceed 360 degrees.
  [[nodiscard]] const Interval& get_longitudes() const { return longitudes_; }

  /// A position within `tolerance` degrees of an edge, at most kMaxTolerance, is inside.
  [[nodiscard]] bool contains_position(double lat, double lon, double tolerance) const;

  static constexpr double kMaxTolerance = 1e-4;

 private:
  struct Edge {
    Vertex south;
    Vertex north;
    /// The westernmost longitude of its ring.
    double ring_west = 0;
    std::int32_t ring_index = 0;
    /// Equals `ring_index` unless the ring is a hole.
    std::int32_t outer_ring_index = 0;
  };

  [[nodiscard]] std::int64_t find_band(double lat) const;
  void build_bands();

  Interval latitudes_;
  Interval longitudes_;
  /// By ring.
  std::vector<Edge> edges_;
  std::int64_t band_count_ = 1;
  /// The indices of the edges that reach into each band of latitudes, ascending.
  std::vector<std::vector<std::int32_t>> bands_;
};

}  // namespace nearcut
