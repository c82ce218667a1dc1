#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "grid/dataset.h"

// A swath is stored as an ordinary dataset. Each time step is a page: a block of the rows and
// columns of one granule. The Earth is divided into equal tiles of latitude and longitude, and each
// tile is one segment of the size of a page, in which the pixels of other tiles have no position.
// See docs/internals/storage-format.md.

namespace nearcut {

/// The names of the first variables of a swath. Decoded, they are degrees and time values.
inline constexpr std::array<std::string_view, 3> kPositionNames = {"lat", "lon", "time"};
inline constexpr std::size_t kPixelLatIndex = 0;
inline constexpr std::size_t kPixelLonIndex = 1;
inline constexpr std::size_t kPixelTimeIndex = 2;

/// The south-western corner of the first tile.
inline constexpr double kSouthPole = -90;
inline constexpr double kFirstTileLongitude = -180;

/// A position this close to an edge, in degrees, lies on it. That covers the rounding errors of
/// unpacking an integer.
inline constexpr double kEdgeTolerance = 1e-9;

/// Inclusive bounds. The default contains nothing.
struct Interval {
  double min = HUGE_VAL;
  double max = -HUGE_VAL;

  void include_value(double value) {
    min = std::min(min, value);
    max = std::max(max, value);
  }
  void include_interval(const Interval& other) {
    min = std::min(min, other.min);
    max = std::max(max, other.max);
  }
  [[nodiscard]] bool empty() const { return !(min <= max); }
  [[nodiscard]] bool overlaps(const Interval& other) const {
    return min <= other.max && other.min <= max;
  }
  [[nodiscard]] bool contains(const Interval& other) const {
    return min <= other.min && other.max <= max;
  }
  bool operator==(const Interval&) const = default;
};

/// A rectangle of stored cells within one tile. Those of a page are disjoint, and hold its pixels.
struct Footprint {
  IndexRange rows;
  IndexRange columns;
  std::int64_t pixel_count = 0;
  /// Contain the pixels' positions after the shift that puts them into the cell north or east of an
  /// edge. The longitudes are those of the tiles.
  Interval lat;
  Interval lon;
};

/// A cell of half a degree that holds pixels, and their times in seconds since 1970, modulo 2^32.
struct ObservedCell {
  std::uint32_t hash = 0;
  std::uint32_t first_second = 0;
  std::uint32_t last_second = 0;
  std::uint32_t pixel_count = 0;

  bool operator==(const ObservedCell&) const = default;
};

/// Decoded values, with the longitude in the granule's own convention.
struct LocatedPixel {
  double lat = 0;
  double lon = 0;
  double time = 0;

  bool operator==(const LocatedPixel&) const = default;
};

/// The first, a middle and the last pixel of a row of a granule. Each sample of a track is a line.
using ScanLine = std::array<LocatedPixel, 3>;

inline constexpr IndexRange kAllScanLines{0, INT64_MAX};

/// What all pages of one granule state.
struct GranuleIdentity {
  /// The file name.
  std::string name;
  /// Empty if the file names no satellite.
  std::string platform;
  /// Covers the stored values and the packings of all variables.
  std::uint64_t digest = 0;
  Interval time;
  /// Only pages with pixels are stored.
  std::int64_t page_count = 0;
  std::int64_t column_count = 0;
  /// Empty if the file names none.
  std::string instrument;
  /// See sources/swath/cell_sample.h.
  std::vector<ObservedCell> sample;
  /// Excludes the scan lines at either end that another granule stores. `digest`, `time` and
  /// `sample` cover those too.
  IndexRange stored_lines = kAllScanLines;
  /// The first and the last of `stored_lines` that have pixels.
  std::array<ScanLine, 2> edge_lines{};
  /// The omitted lines next to those, if there are any. Each is an edge line of another granule.
  std::array<ScanLine, 2> adjacent_lines{};
  /// Of the stored lines from each edge inward. See sources/swath/outer_lines.h.
  std::array<std::string, 2> edge_checksums;
  /// The number of `stored_lines` that have pixels.
  std::int64_t line_count = 0;

  bool operator==(const GranuleIdentity&) const = default;
};

struct GranulePage {
  GranuleIdentity granule;
  /// The indices in the granule of the page's first cell.
  std::int64_t first_row = 0;
  std::int64_t first_column = 0;
  Interval time;
  /// In the granule's own convention.
  Interval lon;
  /// By tile, then by row.
  std::vector<Footprint> footprints;

  [[nodiscard]] std::int64_t count_pixels() const;
};

[[nodiscard]] inline bool is_swath(const Dataset& dataset) {
  return !dataset.granule_pages.empty();
}

/// Requires that `dataset` is a swath, and that the step is not omitted.
[[nodiscard]] inline const GranulePage& get_granule_page(const Dataset& dataset,
                                                         std::int64_t time_index) {
  return *dataset.granule_pages[time_index - dataset.omitted_step_count];
}

/// Ignores the omitted steps.
[[nodiscard]] std::int64_t count_swath_pixels(const Dataset& dataset);
[[nodiscard]] Interval find_swath_time(const Dataset& dataset);
[[nodiscard]] std::size_t estimate_page_memory_bytes(const Dataset& dataset);

/// The number of tiles of a swath along each axis.
struct TileCounts {
  std::int64_t lat = 1;
  std::int64_t lon = 1;
};

[[nodiscard]] TileCounts get_tile_counts(const Dataset& dataset);

/// Returns ErrorCode::invalid_argument unless the pages of `dataset` agree with its grid.
[[nodiscard]] Status validate_granule_pages(const Dataset& dataset);

}  // namespace nearcut
