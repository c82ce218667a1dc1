#pragma once

#include "sources/native/geometry_builder.h"

namespace nearcut {

/// Positions in degrees, in row-major order.
struct PositionLattice {
  std::vector<double> lat;
  std::vector<double> lon;
};

/// Computes the cells of one rectangle of a projected or rotated grid.
class ProjectedCells {
 public:
  ProjectedCells(const ProjectedAxes& axes, const Projection& projection, IndexRange rows,
                 IndexRange columns);

  [[nodiscard]] PositionLattice compute_centres() const;
  /// Has one more row and column than the cells.
  [[nodiscard]] const PositionLattice& get_vertices() const { return vertices_; }
  /// Returns the areas in km2 on the ellipsoid of the projection.
  [[nodiscard]] std::vector<double> compute_areas() const;

 private:
  [[nodiscard]] PositionLattice unproject_lattice(const std::vector<double>& y,
                                                  const std::vector<double>& x) const;

  const ProjectedAxes& axes_;
  const Projection& projection_;
  IndexRange rows_;
  IndexRange columns_;
  std::vector<double> y_edges_;
  std::vector<double> x_edges_;
  PositionLattice vertices_;
};

}  // namespace nearcut
