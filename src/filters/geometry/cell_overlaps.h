#pragma once

#include <span>
#include <vector>

#include "filters/geometry/sphere.h"
#include "grid/grid.h"
#include "grid/region.h"

namespace nearcut {

/// The cells of a latitude-longitude grid in the plane of longitude and the sine of latitude, in
/// which areas are proportional to those on the sphere.
struct OverlapTarget {
  /// `source_tolerance` is GeometryHeader::tolerance.
  OverlapTarget(const Grid& grid, double source_tolerance);

  /// In degrees times the unit of the sine.
  [[nodiscard]] double get_plane_area(std::int64_t row, std::int64_t column) const {
    return (upper_sines[row] - lower_sines[row]) *
           (lon->upper_bounds[column] - lon->lower_bounds[column]);
  }

  std::shared_ptr<const Axis> lon;
  std::vector<double> lower_sines;
  std::vector<double> upper_sines;
  /// A point of a source cell within this many degrees of a target edge lies on that edge.
  double tolerance = 0;
};

struct CellOverlap {
  std::int64_t row = 0;
  std::int64_t column = 0;
  /// Of the source cell. Those of all target cells that cover it add up to 1.
  double fraction = 0;
  /// In the unit of OverlapTarget::get_plane_area().
  double plane_area = 0;
};

/// Intersects cells whose edges are great circles with those of a target. It approximates the edges
/// by up to 64 straight segments each, which changes a fraction by less than 0.001.
class OverlapFinder {
 public:
  /// Reports only the target cells in `rows` and `columns`. The values do not depend on them.
  OverlapFinder(const OverlapTarget& target, IndexRange rows, IndexRange columns)
      : target_(target), rows_(rows), columns_(columns) {}

  /// `longitudes` are those of `corners`. The result is valid until the next call.
  [[nodiscard]] std::span<const CellOverlap> find_overlaps(const Quadrilateral& corners,
                                                           const std::array<double, 4>& longitudes);

 private:
  struct Point {
    double lon = 0;
    double sine = 0;
  };
  struct Bounds {
    Point min;
    Point max;
  };

  void trace_outline(const Quadrilateral& corners, const std::array<double, 4>& longitudes);
  void append_point(Vector3 position, double lon);
  [[nodiscard]] Bounds find_bounds() const;
  [[nodiscard]] bool find_enclosing_cell(const Bounds& bounds);
  void snap_outline();
  void intersect_column(std::int64_t column, double shift, IndexRange rows, double total_area);
  [[nodiscard]] double compute_outline_area() const;

  const OverlapTarget& target_;
  const IndexRange rows_;
  const IndexRange columns_;
  /// 1 or -1: the sine at the pole that is nearer to the cell.
  double pole_ = 1;
  /// Closed, except that the last longitude differs from the first by 360 around a pole.
  std::vector<Point> outline_;
  bool is_last_point_at_pole_ = false;
  std::vector<std::array<Point, 2>> segments_;
  /// The target cell of the last source cell, which the next one often shares.
  std::int64_t last_row_ = 0;
  std::int64_t last_column_ = 0;
  std::vector<CellOverlap> overlaps_;
};

}  // namespace nearcut
