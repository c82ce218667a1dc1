#pragma once

#include <cstdint>
#include <vector>

#include "grid/swath/pixel_position.h"

namespace nearcut {

/// Assigns the pixels of one page to tiles, and covers those of each tile with few rectangles.
class FootprintBuilder {
 public:
  /// `dataset` has the layout and the horizontal axes.
  explicit FootprintBuilder(const Dataset& dataset);

  /// Returns the row-major index of the pixel's tile. `row` is within the page, and never
  /// decreases.
  std::uint16_t add_pixel(std::int64_t row, std::int64_t column, double lat, double lon) {
    if (row >= band_end_) {
      finish_band();
      band_end_ = (row / layout_.chunk_shape.lat + 1) * layout_.chunk_shape.lat;
    }
    // The bounds hold for every type in which the positions may be stored later.
    const double max_shift = get_relative_shift(DataType::float32, /*scale=*/1, /*offset=*/0);
    const double y = std::clamp(shift_position(lat, 0), kSouthPole, kMaxShiftedLatitude);
    double x = shift_position(lon, 0);
    const double turn = x >= kFirstTileLongitude && x < kFirstTileLongitude + kFullCircle
                            ? 0
                            : kFullCircle * std::floor((x - kFirstTileLongitude) / kFullCircle);
    x -= turn;
    const auto tile_row = static_cast<std::int64_t>((y - kSouthPole) * tiles_per_lat_degree_);
    const auto tile_column =
        static_cast<std::int64_t>((x - kFirstTileLongitude) * tiles_per_lon_degree_);
    const std::int64_t tile = tile_row * tiles_.lon + std::min(tile_column, tiles_.lon - 1);
    Footprint& band = bands_[tile];
    if (band.pixel_count++ == 0) {
      band.rows.begin = row;
      band.columns = {column, column + 1};
    }
    band.rows.end = row + 1;
    band.columns = {std::min(band.columns.begin, column), std::max(band.columns.end, column + 1)};
    band.lat.include_interval({y, std::max(y, shift_position(lat, max_shift))});
    band.lon.include_interval({x, shift_position(lon, max_shift) - turn});
    return static_cast<std::uint16_t>(tile);
  }

  [[nodiscard]] std::vector<Footprint> finish();

 private:
  struct TileFootprints {
    /// In the indices of the page.
    std::vector<Footprint> footprints;
    /// The cells of the bands from which the last one was joined.
    std::int64_t band_cell_count = 0;
  };

  void finish_band();

  const SegmentLayout layout_;
  const TileCounts tiles_;
  const double tiles_per_lat_degree_;
  const double tiles_per_lon_degree_;
  /// A band is a row of chunks. By tile.
  std::vector<Footprint> bands_;
  std::vector<TileFootprints> finished_;
  std::int64_t band_end_ = 0;
};

}  // namespace nearcut
