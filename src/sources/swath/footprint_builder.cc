#include "sources/swath/footprint_builder.h"

#include "base/bytes.h"

namespace nearcut {
namespace {

/// The codec decodes strips of this many columns.
constexpr std::int64_t kStripWidth = 32;
/// Every node holds all footprints in memory, while a task reads all cells of those that it needs.
constexpr double kMaxCellsPerBandCell = 1.2;
constexpr std::int64_t kMaxFootprintCellCount = 1 << 20;
constexpr std::int64_t kMaxFootprintRowCount = 1024;

std::int64_t count_cells(const Footprint& footprint) {
  return footprint.rows.size() * footprint.columns.size();
}

Footprint join_footprints(Footprint upper, const Footprint& lower) {
  upper.rows.end = lower.rows.end;
  upper.columns = {std::min(upper.columns.begin, lower.columns.begin),
                   std::max(upper.columns.end, lower.columns.end)};
  upper.pixel_count += lower.pixel_count;
  upper.lat.include_interval(lower.lat);
  upper.lon.include_interval(lower.lon);
  return upper;
}

}  // namespace

FootprintBuilder::FootprintBuilder(const Dataset& dataset)
    : layout_(dataset.layout),
      tiles_(get_tile_counts(dataset)),
      tiles_per_lat_degree_(static_cast<double>(tiles_.lat) / (-2 * kSouthPole)),
      tiles_per_lon_degree_(static_cast<double>(tiles_.lon) / kFullCircle),
      bands_(tiles_.lat * tiles_.lon),
      finished_(bands_.size()) {}

void FootprintBuilder::finish_band() {
  for (std::size_t tile = 0; tile < bands_.size(); ++tile) {
    Footprint band = std::exchange(bands_[tile], {});
    if (band.pixel_count == 0) {
      continue;
    }
    band.columns = {band.columns.begin / kStripWidth * kStripWidth,
                    std::min(round_up(band.columns.end, kStripWidth), layout_.segment_shape.lon)};
    auto& [footprints, band_cell_count] = finished_[tile];
    band_cell_count += count_cells(band);
    if (!footprints.empty()) {
      const Footprint joined = join_footprints(footprints.back(), band);
      if (count_cells(joined) <= kMaxFootprintCellCount &&
          joined.rows.size() <= kMaxFootprintRowCount &&
          static_cast<double>(count_cells(joined)) <=
              kMaxCellsPerBandCell * static_cast<double>(band_cell_count)) {
        footprints.back() = joined;
        continue;
      }
    }
    footprints.push_back(band);
    band_cell_count = count_cells(band);
  }
}

std::vector<Footprint> FootprintBuilder::finish() {
  finish_band();
  std::vector<Footprint> footprints;
  for (std::int64_t tile = 0; tile < std::ssize(finished_); ++tile) {
    for (Footprint footprint : finished_[tile].footprints) {
      footprint.rows = shift_range(footprint.rows, tile / tiles_.lon * layout_.segment_shape.lat);
      footprint.columns =
          shift_range(footprint.columns, tile % tiles_.lon * layout_.segment_shape.lon);
      footprints.push_back(footprint);
    }
  }
  return footprints;
}

}  // namespace nearcut
