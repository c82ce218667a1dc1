// By Green's theorem, the area that a polygon shares with a rectangle is a sum over its segments.
// Each contributes the area between itself and the rectangle's side that faces the nearer pole, so
// a polygon around that pole needs no special case.

#include "filters/geometry/cell_overlaps.h"

#include <algorithm>

#include "grid/axis_factory.h"
#include "grid/geometry/extent.h"

namespace nearcut {
namespace {

/// The largest change of direction along a segment, in radians.
constexpr double kMaxSegmentAngle = 0.004;
constexpr double kMaxSegmentCount = 64;
/// A smaller part of the smaller cell is rounding error.
constexpr double kMinOverlapFraction = 1e-10;

/// Returns the cells with `lower_edges` and `upper_edges` that overlap the open interval.
IndexRange find_overlapping_cells(const std::vector<double>& lower_edges,
                                  const std::vector<double>& upper_edges, double lower,
                                  double upper) {
  return {std::ranges::upper_bound(upper_edges, lower) - upper_edges.begin(),
          std::ranges::lower_bound(lower_edges, upper) - lower_edges.begin()};
}

/// Returns the edge that is nearest to `value`, if it is within `tolerance`, or else `value`.
double snap_to_edge(const std::vector<double>& lower_edges, const std::vector<double>& upper_edges,
                    double value, double tolerance) {
  const auto edge = std::ranges::lower_bound(upper_edges, value - tolerance);
  if (edge == upper_edges.end()) {
    return value;
  }
  const double lower = lower_edges[edge - upper_edges.begin()];
  if (std::abs(lower - value) <= tolerance) {
    return lower;
  }
  return *edge - value <= tolerance ? *edge : value;
}

/// Returns the mean of clamp(x, 0, `limit`) for x from `first` to `last`.
double compute_clamped_mean(double first, double last, double limit) {
  const auto [low, high] = std::minmax(first, last);
  if (high <= 0 || low >= limit) {
    return high <= 0 ? 0 : limit;
  }
  if (low >= 0 && high <= limit) {
    return (low + high) / 2;
  }
  const double begin = std::max(low, 0.0);
  const double end = std::min(high, limit);
  return ((end - begin) * (begin + end) / 2 + (high - end) * limit) / (high - low);
}

/// Returns an even number unless it is 1, so that an edge through a pole has a point on it.
int count_segments(Vector3 start, Vector3 end, double lon_difference) {
  if (lon_difference == 0 || is_at_pole(start) || is_at_pole(end)) {
    return 1;
  }
  const double squared_radius =
      std::min(start.x * start.x + start.y * start.y, end.x * end.x + end.y * end.y);
  const double squared_length = compute_squared_distance(start, end);
  if (!(squared_length > kMaxSegmentAngle * kMaxSegmentAngle * squared_radius)) {
    return 1;
  }
  const double count =
      2 * std::ceil(std::sqrt(squared_length / squared_radius) / (2 * kMaxSegmentAngle));
  return static_cast<int>(std::min(count, kMaxSegmentCount));
}

}  // namespace

OverlapTarget::OverlapTarget(const Grid& grid, double source_tolerance)
    : lon(grid.lon),
      tolerance(std::min({source_tolerance, get_coordinate_tolerance(*grid.lat),
                          get_coordinate_tolerance(*grid.lon)})) {
  for (std::int64_t row = 0; row < grid.lat->size(); ++row) {
    lower_sines.push_back(compute_sine(grid.lat->lower_bounds[row] * kRadiansPerDegree));
    upper_sines.push_back(compute_sine(grid.lat->upper_bounds[row] * kRadiansPerDegree));
  }
}

void OverlapFinder::append_point(Vector3 position, double lon) {
  const double last_lon = outline_.empty() ? lon : outline_.back().lon;
  if (is_at_pole(position)) {
    outline_.push_back({last_lon, pole_});
    is_last_point_at_pole_ = true;
    return;
  }
  lon = std::abs(lon - last_lon) > 180 ? wrap_longitude(lon, last_lon - 180) : lon;
  if (std::exchange(is_last_point_at_pole_, false)) {
    outline_.push_back({lon, pole_});
  }
  outline_.push_back({lon, position.z});
}

void OverlapFinder::trace_outline(const Quadrilateral& corners,
                                  const std::array<double, 4>& longitudes) {
  pole_ = corners[0].z + corners[1].z + corners[2].z + corners[3].z < 0 ? -1 : 1;
  const std::size_t first = std::ranges::find_if_not(corners, is_at_pole) - corners.begin();
  outline_.clear();
  is_last_point_at_pole_ = false;
  append_point(corners[first % 4], longitudes[first % 4]);
  for (std::size_t edge = first; edge < first + 4; ++edge) {
    const Vector3 start = corners[edge % 4];
    const Vector3 end = corners[(edge + 1) % 4];
    const int count = count_segments(start, end, longitudes[(edge + 1) % 4] - longitudes[edge % 4]);
    for (int index = 1; index < count; ++index) {
      const Vector3 position = normalize_vector((count - index) * start + index * end);
      append_point(position, compute_longitude(position));
    }
    append_point(end, longitudes[(edge + 1) % 4]);
  }
}

OverlapFinder::Bounds OverlapFinder::find_bounds() const {
  Bounds bounds{outline_.front(), outline_.front()};
  for (const Point& point : outline_) {
    bounds.min = {std::min(bounds.min.lon, point.lon), std::min(bounds.min.sine, point.sine)};
    bounds.max = {std::max(bounds.max.lon, point.lon), std::max(bounds.max.sine, point.sine)};
  }
  if (std::abs(outline_.back().lon - outline_.front().lon) > 180) {
    (pole_ > 0 ? bounds.max : bounds.min).sine = pole_;
  }
  return bounds;
}

bool OverlapFinder::find_enclosing_cell(const Bounds& bounds) {
  const auto find_cell = [](const std::vector<double>& lower_edges,
                            const std::vector<double>& upper_edges, double lower, double upper,
                            std::int64_t& index) {
    if (!(lower_edges[index] <= lower && lower < upper_edges[index])) {
      index = std::ranges::upper_bound(upper_edges, lower) - upper_edges.begin();
      index = std::min(index, std::ssize(upper_edges) - 1);
    }
    return lower_edges[index] <= lower && upper <= upper_edges[index];
  };
  const Axis& lon = *target_.lon;
  const double shift = wrap_longitude(bounds.min.lon, lon.lower_bounds.front()) - bounds.min.lon;
  return find_cell(target_.lower_sines, target_.upper_sines, bounds.min.sine, bounds.max.sine,
                   last_row_) &&
         find_cell(lon.lower_bounds, lon.upper_bounds, bounds.min.lon + shift,
                   bounds.max.lon + shift, last_column_);
}

void OverlapFinder::snap_outline() {
  const Axis& lon = *target_.lon;
  const double first_lon = lon.lower_bounds.front() - target_.tolerance;
  for (Point& point : outline_) {
    const double shift = kFullCircle * std::floor((point.lon - first_lon) / kFullCircle);
    point.lon =
        snap_to_edge(lon.lower_bounds, lon.upper_bounds, point.lon - shift, target_.tolerance) +
        shift;
    const double cosine = std::sqrt(std::max(0.0, 1 - point.sine * point.sine));
    point.sine = snap_to_edge(target_.lower_sines, target_.upper_sines, point.sine,
                              target_.tolerance * kRadiansPerDegree * cosine);
  }
}

double OverlapFinder::compute_outline_area() const {
  const bool surrounds_pole = std::abs(outline_.back().lon - outline_.front().lon) > 180;
  const double origin = surrounds_pole ? pole_ : outline_.front().sine;
  double area = 0;
  for (std::size_t index = 1; index < outline_.size(); ++index) {
    const Point start = outline_[index - 1];
    const Point end = outline_[index];
    area += (end.lon - start.lon) * ((origin - start.sine) + (origin - end.sine));
  }
  return pole_ * area / 2;
}

void OverlapFinder::intersect_column(std::int64_t column, double shift, IndexRange rows,
                                     double total_area) {
  const double west = target_.lon->lower_bounds[column] + shift;
  const double east = target_.lon->upper_bounds[column] + shift;
  segments_.clear();
  for (std::size_t index = 1; index < outline_.size(); ++index) {
    const Point start = outline_[index - 1];
    const Point end = outline_[index];
    const auto clip_point = [&](Point point) {
      const double lon = std::clamp(point.lon, west, east);
      return lon == point.lon
                 ? point
                 : Point{lon, start.sine + (end.sine - start.sine) * (lon - start.lon) /
                                               (end.lon - start.lon)};
    };
    if (std::clamp(start.lon, west, east) != std::clamp(end.lon, west, east)) {
      segments_.push_back({clip_point(start), clip_point(end)});
    }
  }
  for (std::int64_t row = rows.begin; row < rows.end; ++row) {
    const double origin = pole_ > 0 ? target_.upper_sines[row] : target_.lower_sines[row];
    const double height = target_.upper_sines[row] - target_.lower_sines[row];
    double area = 0;
    for (const auto& [start, end] : segments_) {
      area += (end.lon - start.lon) * compute_clamped_mean(pole_ * (origin - start.sine),
                                                           pole_ * (origin - end.sine), height);
    }
    area = total_area < 0 ? -area : area;
    if (area > kMinOverlapFraction * std::min(std::abs(total_area), height * (east - west))) {
      overlaps_.push_back({row, column, area / std::abs(total_area), area});
    }
  }
}

std::span<const CellOverlap> OverlapFinder::find_overlaps(const Quadrilateral& corners,
                                                          const std::array<double, 4>& longitudes) {
  overlaps_.clear();
  if (!std::isfinite(corners[0].x + corners[1].x + corners[2].x + corners[3].x)) {
    return {};
  }
  trace_outline(corners, longitudes);
  Bounds bounds = find_bounds();
  bool is_enclosed = find_enclosing_cell(bounds);
  if (!is_enclosed) {
    if (bounds.max.sine < target_.lower_sines[rows_.begin] ||
        bounds.min.sine > target_.upper_sines[rows_.end - 1]) {
      return {};
    }
    snap_outline();
    bounds = find_bounds();
  }
  const double total_area = compute_outline_area();
  // A cell without an area counts where its first corner is.
  if (!is_enclosed && total_area == 0) {
    is_enclosed = find_enclosing_cell({outline_.front(), outline_.front()});
  }
  if (is_enclosed && rows_.contains(last_row_) && columns_.contains(last_column_)) {
    overlaps_.push_back({last_row_, last_column_, 1, std::abs(total_area)});
  }
  if (is_enclosed || total_area == 0) {
    return overlaps_;
  }
  const Axis& lon = *target_.lon;
  const IndexRange rows =
      intersect_ranges(rows_, find_overlapping_cells(target_.lower_sines, target_.upper_sines,
                                                     bounds.min.sine, bounds.max.sine));
  for (double turn = std::ceil((bounds.min.lon - lon.upper_bounds.back()) / kFullCircle);
       lon.lower_bounds.front() + turn * kFullCircle < bounds.max.lon; ++turn) {
    const double shift = turn * kFullCircle;
    const IndexRange columns = intersect_ranges(
        columns_, find_overlapping_cells(lon.lower_bounds, lon.upper_bounds, bounds.min.lon - shift,
                                         bounds.max.lon - shift));
    for (std::int64_t column = columns.begin; column < columns.end; ++column) {
      intersect_column(column, shift, rows, total_area);
    }
  }
  return overlaps_;
}

}  // namespace nearcut
