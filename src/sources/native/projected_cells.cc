#include "sources/native/projected_cells.h"

#include <algorithm>

#include "base/argument_text.h"

namespace nearcut {
namespace {

/// With a longer edge, in radians, its curvature changes a cell's area by more than 1e-7.
constexpr double kMaxStraightEdgeLength = 5e-4;

/// Maps an ellipsoid to the sphere of the same area, and preserves all areas.
class AuthalicSphere {
 public:
  explicit AuthalicSphere(const ProjectionParameters& parameters) {
    const double major_axis = parse_number<double>(parameters.at("a")).value_or(kNan) / 1000;
    const double minor_axis = parse_number<double>(parameters.at("b")).value_or(kNan) / 1000;
    const double ratio = std::min(1.0, minor_axis / major_axis);
    const double square = 1 - ratio * ratio;
    const double eccentricity = std::sqrt(square);
    squared_radius_ =
        major_axis * major_axis *
        (square == 0 ? 1 : (1 + ratio * ratio * std::atanh(eccentricity) / eccentricity) / 2);
    // The series of the authalic latitude has no cancellation near the poles.
    coefficients_ = {-square * (1.0 / 3 + square * (31.0 / 180 + square * 59.0 / 560)),
                     square * square * (17.0 / 360 + square * 61.0 / 1260),
                     -square * square * square * 383.0 / 45360};
  }

  [[nodiscard]] double get_squared_radius() const { return squared_radius_; }

  [[nodiscard]] std::vector<Vector3> map_positions(const PositionLattice& positions) const {
    std::vector<Vector3> vectors;
    for (std::size_t index = 0; index < positions.lat.size(); ++index) {
      const double lat = positions.lat[index];
      const double sine = std::sin(2 * lat * kRadiansPerDegree);
      const double cosine = std::cos(2 * lat * kRadiansPerDegree);
      const double shift = sine * (coefficients_[0] + coefficients_[1] * 2 * cosine +
                                   coefficients_[2] * (3 - 4 * sine * sine));
      vectors.push_back(make_unit_vector(lat + shift / kRadiansPerDegree, positions.lon[index]));
    }
    return vectors;
  }

 private:
  double squared_radius_ = 0;
  std::array<double, 3> coefficients_ = {};
};

std::vector<double> list_edges(const Axis& axis, IndexRange cells) {
  std::vector<double> edges(axis.lower_bounds.begin() + cells.begin,
                            axis.lower_bounds.begin() + cells.end);
  edges.push_back(cells.end < axis.size() ? axis.lower_bounds[cells.end]
                                          : axis.upper_bounds.back());
  return edges;
}

std::vector<double> list_midpoints(const std::vector<double>& edges) {
  std::vector<double> midpoints;
  for (std::size_t index = 1; index < edges.size(); ++index) {
    midpoints.push_back((edges[index - 1] + edges[index]) / 2);
  }
  return midpoints;
}

}  // namespace

std::pair<double, double> ProjectedAxes::locate_centre(const Projection& projection,
                                                       std::int64_t row,
                                                       std::int64_t column) const {
  double lat = y->values[row] * factor;
  double lon = x->values[column] * factor;
  projection.unproject_points({&lon, 1}, {&lat, 1});
  return {lat, lon};
}

ProjectedCells::ProjectedCells(const ProjectedAxes& axes, const Projection& projection,
                               IndexRange rows, IndexRange columns)
    : axes_(axes),
      projection_(projection),
      rows_(rows),
      columns_(columns),
      y_edges_(list_edges(*axes.y, rows)),
      x_edges_(list_edges(*axes.x, columns)) {
  if (is_rotated_pole(axes.parameters)) {
    for (double& edge : y_edges_) {
      edge = std::clamp(edge, -90 / axes.factor, 90 / axes.factor);
    }
  }
  vertices_ = unproject_lattice(y_edges_, x_edges_);
}

PositionLattice ProjectedCells::unproject_lattice(const std::vector<double>& y,
                                                  const std::vector<double>& x) const {
  PositionLattice lattice;
  for (const double row_value : y) {
    for (const double column_value : x) {
      lattice.lat.push_back(row_value * axes_.factor);
      lattice.lon.push_back(column_value * axes_.factor);
    }
  }
  projection_.unproject_points(lattice.lon, lattice.lat);
  return lattice;
}

PositionLattice ProjectedCells::compute_centres() const {
  return unproject_lattice(
      {axes_.y->values.begin() + rows_.begin, axes_.y->values.begin() + rows_.end},
      {axes_.x->values.begin() + columns_.begin, axes_.x->values.begin() + columns_.end});
}

std::vector<double> ProjectedCells::compute_areas() const {
  const AuthalicSphere sphere(axes_.parameters);
  const std::vector<Vector3> vertices = sphere.map_positions(vertices_);
  const std::int64_t width = columns_.size();
  const bool has_curved_edges = !(compute_squared_distance(vertices[0], vertices[width + 2]) <
                                  kMaxStraightEdgeLength * kMaxStraightEdgeLength);
  const auto map_midpoints = [&](const std::vector<double>& y, const std::vector<double>& x) {
    return has_curved_edges ? sphere.map_positions(unproject_lattice(y, x))
                            : std::vector<Vector3>();
  };
  const std::vector<Vector3> row_midpoints = map_midpoints(y_edges_, list_midpoints(x_edges_));
  const std::vector<Vector3> column_midpoints = map_midpoints(list_midpoints(y_edges_), x_edges_);
  std::vector<double> areas;
  for (std::int64_t cell = 0; cell < rows_.size() * width; ++cell) {
    const std::int64_t first = cell + cell / width;
    const Quadrilateral corners = {vertices[first], vertices[first + 1],
                                   vertices[first + width + 2], vertices[first + width + 1]};
    double area = compute_signed_area(corners);
    if (has_curved_edges) {
      const Quadrilateral midpoints = {row_midpoints[cell], column_midpoints[first + 1],
                                       row_midpoints[cell + width], column_midpoints[first]};
      for (std::size_t edge = 0; edge < corners.size(); ++edge) {
        // A parabolic segment has 4/3 of the area of its inscribed triangle.
        area += 4.0 / 3 *
                compute_triangle_area(corners[edge], midpoints[edge], corners[(edge + 1) % 4]);
      }
    }
    areas.push_back(sphere.get_squared_radius() * std::abs(area));
  }
  return areas;
}

}  // namespace nearcut
