#pragma once

#include <optional>

#include "filters/swath/pixel_scope.h"

namespace nearcut {

/// The length of the time steps into which pixels are binned.
enum class PixelPeriod : std::uint8_t { hour, day, month, season, year, all };

/// Reads the member "period".
[[nodiscard]] std::optional<PixelPeriod> read_pixel_period(JsonObjectReader& parameters);

/// The periods in which a granule of a scope has a pixel within the scope's time, anywhere.
struct PixelPeriods {
  /// Each value is the start of its period.
  Axis axis;
  /// For each period, a range of the stream's steps that has all its pixels.
  std::vector<IndexRange> steps;

  [[nodiscard]] Interval get_time(std::int64_t index) const {
    return {axis.lower_bounds[index], std::nextafter(axis.upper_bounds[index], -HUGE_VAL)};
  }
};

/// Requires that a page of `scope` overlaps its time.
[[nodiscard]] Result<PixelPeriods> list_pixel_periods(const PixelScope& scope, PixelPeriod period);

}  // namespace nearcut
