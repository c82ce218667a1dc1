#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sources/array/array_source.h"

namespace nearcut {

/// The arrays of a source that locate its pixels.
struct PixelCoordinates {
  const SourceArray* lat = nullptr;
  const SourceArray* lon = nullptr;
  /// The one or two dimensions of both that have more than one element.
  std::vector<std::string> dimensions;
  /// Dates for each pixel, for each scan line or for the whole file. May be null.
  const SourceArray* time = nullptr;
  /// Null, or the durations that are added to a single `time`, such as `sst_dtime`.
  const SourceArray* time_offset = nullptr;
};

/// Returns the dimensions of `array` that have more than one element.
[[nodiscard]] std::vector<std::string> list_varying_dimensions(const SourceArray& array);

/// Returns whether `array` varies along no other dimension than those of the pixels.
[[nodiscard]] bool is_along_pixels(const SourceArray& array, const PixelCoordinates& coordinates);

/// Returns whether `array` has one value for each pixel.
[[nodiscard]] bool has_value_per_pixel(const SourceArray& array,
                                       const PixelCoordinates& coordinates);

/// Of several pairs of positions, returns the one that locates most of `variable_names`, or else
/// most variables.
[[nodiscard]] std::optional<PixelCoordinates> find_pixel_coordinates(
    const ArraySource& source, const std::vector<std::string>& variable_names);

/// Returns whether a dimension of the pixels has a latitude or a longitude coordinate.
[[nodiscard]] bool has_geographic_axes(const ArraySource& source,
                                       const PixelCoordinates& coordinates);

/// Returns whether the units of `array` are a duration since a date.
[[nodiscard]] bool has_dates(const SourceArray& array);

}  // namespace nearcut
