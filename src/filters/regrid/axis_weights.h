#pragma once

#include <cstdint>
#include <vector>

#include "filters/common/axis_mapping.h"
#include "filters/regrid/box_extent.h"

// Both grids are rectilinear, so the weight of a source cell in a target cell is the product of a
// latitude weight and a longitude weight.

namespace nearcut {

enum class RegridMethod : std::uint8_t { conservative, bilinear, nearest };

/// Finds the source cells of target cells along one axis.
class SourceAxis {
 public:
  /// `axis` must outlive this object and pass check_cell_bounds(). A distance below the
  /// coordinate tolerance or below `tolerance` counts as none. If `is_repeated`, coordinates are
  /// matched modulo 360, within two turns of the axis, and index i + size lies 360 degrees east of
  /// index i.
  SourceAxis(const Axis& axis, double tolerance, bool is_repeated);

  /// The weights are the compute_interval_weight() of each overlap. The `previous_taps` of an
  /// adjacent target save a search and an allocation.
  [[nodiscard]] std::vector<Tap> compute_overlap_taps(double lower, double upper,
                                                      std::vector<Tap> previous_taps = {}) const;
  /// The weights add up to 1, unless `centre` is not between the centres of adjacent cells.
  [[nodiscard]] std::vector<Tap> compute_linear_taps(double centre) const;
  /// Returns no tap if no cell contains `centre`.
  [[nodiscard]] std::vector<Tap> compute_nearest_taps(double centre) const;

 private:
  struct Cell {
    double lower;
    double centre;
    double upper;
  };

  [[nodiscard]] Cell get_cell(std::int64_t index) const;
  /// Returns the first index whose `member` exceeds `coordinate`, or the end of the indices.
  [[nodiscard]] std::int64_t find_cell_above(double Cell::* member, double coordinate) const;
  /// Returns the tolerance between the target coordinates and the cell nearest to `index`.
  [[nodiscard]] double get_tolerance(std::int64_t index, double target_width = kFullCircle) const;

  const Axis& axis_;
  double tolerance_;
  IndexRange indices_;
};

/// Returns the factor that an interval of `axis` contributes to a spherical area.
[[nodiscard]] double compute_interval_weight(const Axis& axis, double lower, double upper);

/// Returns ErrorCode::invalid_argument unless the cell edges of `axis` ascend and each cell
/// overlaps only its near neighbours.
[[nodiscard]] Status check_cell_bounds(const Axis& axis);

/// `is_modular` matches longitudes modulo 360 even if the source is not periodic. Target
/// cells outside `extent` get no taps.
[[nodiscard]] AxisMapping compute_axis_weights(const Axis& source, const Axis& target,
                                               const BoxExtent& extent, RegridMethod method,
                                               bool is_modular);

}  // namespace nearcut
