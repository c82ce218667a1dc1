#include "filters/regrid/axis_weights.h"

#include <algorithm>
#include <cmath>

#include "filters/common/axis_search.h"
#include "filters/common/deterministic_math.h"
#include "grid/axis_factory.h"

namespace nearcut {

SourceAxis::SourceAxis(const Axis& axis, double tolerance, bool is_repeated)
    : axis_(axis),
      tolerance_(tolerance),
      indices_(is_repeated ? IndexRange{-2 * axis.size(), 3 * axis.size()}
                           : IndexRange{0, axis.size()}) {}

SourceAxis::Cell SourceAxis::get_cell(std::int64_t index) const {
  double shift = 0;
  for (; index < 0; index += axis_.size()) {
    shift -= kFullCircle;
  }
  for (; index >= axis_.size(); index -= axis_.size()) {
    shift += kFullCircle;
  }
  return {axis_.lower_bounds[index] + shift, axis_.values[index] + shift,
          axis_.upper_bounds[index] + shift};
}

std::int64_t SourceAxis::find_cell_above(double Cell::* member, double coordinate) const {
  return find_partition_index(axis_, indices_, coordinate, [&](std::int64_t index) {
    return !(get_cell(index).*member > coordinate);
  });
}

double SourceAxis::get_tolerance(std::int64_t index, double target_width) const {
  const Cell cell = get_cell(std::clamp(index, indices_.begin, indices_.end - 1));
  return std::max(tolerance_,
                  get_coordinate_tolerance(axis_, std::min(cell.upper - cell.lower, target_width)));
}

std::vector<Tap> SourceAxis::compute_overlap_taps(double lower, double upper,
                                                  std::vector<Tap> previous_taps) const {
  std::vector<Tap> taps = std::move(previous_taps);
  std::int64_t index = taps.empty() ? indices_.begin : taps.back().source_index;
  if (index == indices_.begin || index + 1 == indices_.end || get_cell(index - 1).upper > lower ||
      get_cell(index + 1).upper < lower) {
    index = find_cell_above(&Cell::upper, lower);
  }
  for (taps.clear(); index < indices_.end; ++index) {
    const Cell cell = get_cell(index);
    if (cell.lower >= upper) {
      break;
    }
    const double overlap_lower = std::max(cell.lower, lower);
    const double overlap_upper = std::min(cell.upper, upper);
    if (cell.upper > lower &&
        overlap_upper - overlap_lower >= get_tolerance(index, upper - lower)) {
      taps.push_back({index, compute_interval_weight(axis_, overlap_lower, overlap_upper)});
    }
  }
  return taps;
}

std::vector<Tap> SourceAxis::compute_linear_taps(double centre) const {
  const double tolerance = get_tolerance(find_cell_above(&Cell::upper, centre));
  const std::int64_t index = find_cell_above(&Cell::centre, centre - tolerance);
  if (index == indices_.end) {
    return {};
  }
  const Cell above = get_cell(index);
  if (above.centre - centre < tolerance) {
    return {{index, 1}};
  }
  if (index == indices_.begin || !is_adjacent_to_next(axis_, index - 1)) {
    return {};
  }
  const Cell below = get_cell(index - 1);
  const double spacing = above.centre - below.centre;
  return {{index - 1, (above.centre - centre) / spacing},
          {index, (centre - below.centre) / spacing}};
}

std::vector<Tap> SourceAxis::compute_nearest_taps(double centre) const {
  const std::int64_t index = find_cell_above(&Cell::centre, centre);
  const double tolerance = get_tolerance(index);
  const std::int64_t below_index = std::max(index - 1, indices_.begin);
  const std::int64_t above_index = std::min(index, indices_.end - 1);
  const Cell below = get_cell(below_index);
  const Cell above = get_cell(above_index);
  const auto contains_centre = [&](const Cell& cell) {
    return cell.lower - centre < tolerance && centre - cell.upper < tolerance;
  };
  if (!contains_centre(below) && !contains_centre(above)) {
    return {};
  }
  return {{(below.centre + above.centre) / 2 - centre < tolerance ? above_index : below_index, 1}};
}

double compute_interval_weight(const Axis& axis, double lower, double upper) {
  return axis.name == "lat" ? compute_latitude_band_weight(lower, upper) : upper - lower;
}

Status check_cell_bounds(const Axis& axis) {
  constexpr std::int64_t kMaxOverlappingCellCount = 8;
  for (std::int64_t index = 0; index < axis.size(); ++index) {
    const double lower = axis.lower_bounds[index];
    const double upper = axis.upper_bounds[index];
    const std::int64_t previous = std::max<std::int64_t>(index - 1, 0);
    const std::int64_t distant = index - kMaxOverlappingCellCount;
    if (!(axis.values[index] - kFullCircle <= lower && lower <= upper &&
          upper <= axis.values[index] + kFullCircle && axis.lower_bounds[previous] <= lower &&
          axis.upper_bounds[previous] <= upper &&
          (distant < 0 || axis.upper_bounds[distant] <= lower))) {
      return make_error(ErrorCode::invalid_argument,
                        "filter 'regrid': the bounds [{}, {}] of {}={} are out of order or overlap "
                        "those of {} other cells",
                        lower, upper, axis.name, axis.values[index], kMaxOverlappingCellCount);
    }
  }
  return {};
}

AxisMapping compute_axis_weights(const Axis& source, const Axis& target, const BoxExtent& extent,
                                 RegridMethod method, bool is_modular) {
  const SourceAxis source_axis(source, std::max(source.overlap_tolerance, target.overlap_tolerance),
                               is_modular || source.is_periodic);
  const double distance = source.values.front() - target.values.front();
  const double shift = is_modular ? kFullCircle * std::round(distance / kFullCircle) : 0;
  AxisMapping mapping(source);
  std::vector<Tap> taps;
  for (std::int64_t index = 0; index < target.size(); ++index) {
    if (method == RegridMethod::conservative) {
      taps = source_axis.compute_overlap_taps(target.lower_bounds[index] + shift,
                                              target.upper_bounds[index] + shift, std::move(taps));
    } else if (method == RegridMethod::bilinear) {
      taps = source_axis.compute_linear_taps(target.values[index] + shift);
    } else {
      taps = source_axis.compute_nearest_taps(target.values[index] + shift);
    }
    if (!extent.overlaps_cell(target.lower_bounds[index], target.upper_bounds[index])) {
      taps.clear();
    }
    if (is_modular && !source.is_periodic) {
      for (Tap& tap : taps) {
        tap.source_index = wrap_index(tap.source_index, source.size());
      }
      std::ranges::stable_sort(taps, {}, &Tap::source_index);
    }
    mapping.append_target(taps);
  }
  mapping.share_taps();
  return mapping;
}

}  // namespace nearcut
