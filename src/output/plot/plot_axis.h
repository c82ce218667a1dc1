#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "output/plot/scale.h"
#include "result/description.h"

namespace nearcut {

/// An axis of a result, as a plot shows it.
struct PlotAxis {
  std::size_t axis_index = 0;
  PlotScale scale;
  /// The centres of the cells, strictly increasing.
  std::vector<double> centers;
  /// The open intervals that no cell covers, by the index of the following cell.
  std::map<std::int64_t, std::pair<double, double>> gaps;

  /// Returns the cells whose centres lie in a pixel, or else the nearest cell, or none in a gap.
  /// Pixel 0 is at the left or bottom.
  [[nodiscard]] IndexRange get_pixel_cells(int pixel_index, int pixel_count) const;
};

/// Requires an axis of at least two cells. If its coordinate does not increase, shows indices.
[[nodiscard]] PlotAxis make_plot_axis(const ResultDescription& description, std::size_t axis_index);

/// Returns the name of `variable` with its units.
[[nodiscard]] std::string format_variable_label(const ResultVariable& variable);

/// Returns the long name of `variable`, or else its name, with its cell methods.
[[nodiscard]] std::string format_variable_title(const ResultVariable& variable);

/// Names the dataset and the extent of each axis of one cell.
[[nodiscard]] std::string format_plot_subtitle(const ResultDescription& description);

}  // namespace nearcut
