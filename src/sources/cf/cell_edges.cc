#include "sources/cf/cell_edges.h"

#include <algorithm>
#include <cmath>

namespace nearcut {
namespace {

/// Cells do not adjoin if their width and their spacing differ by more than this factor.
constexpr double kMinWidthMismatch = 1.1;

/// Returns, for each pair of neighbours, the fraction of their distance that their cells cover.
std::vector<double> compute_coverage_ratios(const Axis& axis) {
  std::vector<double> ratios;
  for (std::size_t index = 1; index < axis.lower_bounds.size(); ++index) {
    ratios.push_back(1 - (axis.lower_bounds[index] - axis.upper_bounds[index - 1]) /
                             (axis.values[index] - axis.values[index - 1]));
  }
  return ratios;
}

/// Returns whether all cells are too narrow or too wide for their spacing, by about the same
/// factor. Tools that subsample, coarsen or interpolate a grid keep the former widths.
bool has_bounds_of_other_resolution(const Axis& axis) {
  constexpr double kMaxRatioSpread = 1.25;
  const std::vector<double> ratios = compute_coverage_ratios(axis);
  if (ratios.size() < 2) {
    return false;
  }
  const auto [minimum, maximum] = std::ranges::minmax(ratios);
  return (minimum > kMinWidthMismatch || maximum < 1 / kMinWidthMismatch) &&
         maximum <= kMaxRatioSpread * minimum;
}

/// Regridding needs increasing cells that contain their centres.
bool do_bounds_enclose_values(const Axis& axis) {
  bool is_valid =
      std::ranges::is_sorted(axis.lower_bounds) && std::ranges::is_sorted(axis.upper_bounds);
  for (std::size_t index = 0; index < axis.lower_bounds.size(); ++index) {
    const double lower = axis.lower_bounds[index];
    const double upper = axis.upper_bounds[index];
    is_valid &= lower < upper && lower - kAngleTolerance <= axis.values[index] &&
                axis.values[index] <= upper + kAngleTolerance;
  }
  return is_valid;
}

std::vector<double> list_distances(std::span<const double> values) {
  std::vector<double> distances;
  for (std::size_t index = 1; index < values.size(); ++index) {
    distances.push_back(values[index] - values[index - 1]);
  }
  return distances;
}

}  // namespace

void choose_cell_edges(const SourceProfile& profile, const std::string& axis_name, CfAxis& result,
                       std::vector<std::string>& warnings) {
  Axis& axis = result.axis;
  const auto choice = profile.cell_edges.find(axis_name);
  const bool has_choice = choice != profile.cell_edges.end();
  const CellEdges edges = has_choice ? choice->second : CellEdges::bounds;
  const bool is_valid = do_bounds_enclose_values(axis);
  const bool is_ignored = !is_valid || (!has_choice && has_bounds_of_other_resolution(axis));
  if (edges == CellEdges::bounds && is_ignored) {
    warnings.push_back(fmt::format(
        "the bounds of '{}' do not {}; cell edges are midpoints instead", result.coordinate_name,
        is_valid ? "match the spacing of its values" : "enclose its values in order"));
  }
  if (edges != CellEdges::bounds || is_ignored) {
    axis.lower_bounds.clear();
    axis.upper_bounds.clear();
  }
  result.has_stated_bounds = !axis.lower_bounds.empty();
  if (edges == CellEdges::spacing && axis.size() > 1) {
    derive_bounds_from_spacing(axis);
  }
}

std::int64_t count_detached_cells(const Axis& axis) {
  return std::ranges::count_if(compute_coverage_ratios(axis), [](double ratio) {
    return ratio > kMinWidthMismatch || ratio < 1 / kMinWidthMismatch;
  });
}

std::vector<std::size_t> list_spacing_gaps(std::span<const double> values) {
  // One dropped cell doubles the distance, and a stretched grid grows more slowly.
  constexpr double kMinRatio = 1.9;
  constexpr double kMinOneSidedRatio = 3.9;
  constexpr double kSpacingTolerance = 0.01;
  const std::vector<double> distances = list_distances(values);
  std::vector<std::size_t> gaps;
  for (std::size_t index = 0; distances.size() > 1 && index < distances.size(); ++index) {
    const bool is_inner = index > 0 && index + 1 < distances.size();
    const auto [smaller, larger] =
        std::minmax(distances[index > 0 ? index - 1 : 1],
                    distances[index + 1 < distances.size() ? index + 1 : index - 1]);
    const double distance = distances[index];
    const bool starts_other_spacing = std::abs(larger - distance) <= kSpacingTolerance * distance;
    if ((is_inner && distance >= kMinRatio * larger) ||
        (distance >= kMinOneSidedRatio * smaller && !starts_other_spacing)) {
      gaps.push_back(index);
    }
  }
  return gaps;
}

void derive_bounds_from_spacing(Axis& axis) {
  const std::vector<double>& values = axis.values;
  const std::vector<double> distances = list_distances(values);
  const double min_distance = std::ranges::min(distances);
  std::vector<bool> is_gap(distances.size());
  for (const std::size_t index : list_spacing_gaps(values)) {
    is_gap[index] = true;
  }
  axis.lower_bounds.clear();
  axis.upper_bounds.clear();
  for (std::size_t index = 0; index < values.size(); ++index) {
    const bool adjoins_previous = index > 0 && !is_gap[index - 1];
    const bool adjoins_next = index < distances.size() && !is_gap[index];
    double width = min_distance;
    if (adjoins_previous || adjoins_next) {
      width = distances[adjoins_previous ? index - 1 : index];
    }
    axis.lower_bounds.push_back(adjoins_previous ? axis.upper_bounds.back()
                                                 : values[index] - width / 2);
    axis.upper_bounds.push_back(values[index] + (adjoins_next ? distances[index] : width) / 2);
  }
}

}  // namespace nearcut
