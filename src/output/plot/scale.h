#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "grid/calendar.h"
#include "output/plot/canvas.h"

namespace nearcut {

enum class TickStyle : std::uint8_t { number, integer, latitude, longitude, time };

/// A linear axis of a plot. Requires `min` < `max`.
struct PlotScale {
  double min = 0;
  double max = 1;
  std::string title;
  TickStyle tick_style = TickStyle::number;
  Calendar calendar = Calendar::standard;
  /// True if `min` is at the top, as for depth.
  bool is_reversed = false;

  /// Returns 0 at the left or bottom end and 1 at the other.
  [[nodiscard]] double get_fraction(double value) const;
  [[nodiscard]] double get_value(double fraction) const;
};

struct PlotTick {
  double value = 0;
  std::string label;
};

/// Returns at most about `max_count` ticks at round numbers or dates.
[[nodiscard]] std::vector<PlotTick> choose_ticks(const PlotScale& scale, int max_count);

/// Returns a scale that covers the finite `values`.
[[nodiscard]] PlotScale fit_scale(std::span<const double> values);

struct ColorScale {
  PlotScale scale;
  bool is_diverging = false;

  /// Returns grey for NaN.
  [[nodiscard]] Color get_color(double value) const;
};

/// The scale diverges from 0 if `values` extend similarly far in both directions.
[[nodiscard]] ColorScale fit_color_scale(std::span<const double> values);

}  // namespace nearcut
