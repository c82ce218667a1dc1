#include "grid/swath/granule_page.h"

#include "grid/axis_kind.h"

namespace nearcut {
namespace {

bool is_within_one_block(IndexRange range, std::int64_t block_size, const Axis& axis) {
  return range.begin >= 0 && !range.empty() && range.end <= axis.size() &&
         range.begin / block_size == (range.end - 1) / block_size;
}

bool is_valid_page(const Dataset& dataset, const GranulePage& page) {
  const BlockShape& shape = dataset.layout.segment_shape;
  const auto is_valid_footprint = [&](const Footprint& footprint) {
    return is_within_one_block(footprint.rows, shape.lat, *dataset.grid.lat) &&
           is_within_one_block(footprint.columns, shape.lon, *dataset.grid.lon) &&
           IndexRange{1, footprint.rows.size() * footprint.columns.size() + 1}.contains(
               footprint.pixel_count);
  };
  return !page.time.empty() && Interval{-kMaxTimeValue, kMaxTimeValue}.contains(page.time) &&
         std::ranges::all_of(page.footprints, is_valid_footprint);
}

}  // namespace

std::int64_t GranulePage::count_pixels() const {
  std::int64_t pixel_count = 0;
  for (const Footprint& footprint : footprints) {
    pixel_count += footprint.pixel_count;
  }
  return pixel_count;
}

std::int64_t count_swath_pixels(const Dataset& dataset) {
  std::int64_t pixel_count = 0;
  for (const auto& page : dataset.granule_pages) {
    pixel_count += page->count_pixels();
  }
  return pixel_count;
}

Interval find_swath_time(const Dataset& dataset) {
  Interval time;
  for (const auto& page : dataset.granule_pages) {
    time.include_interval(page->time);
  }
  return time;
}

std::size_t estimate_page_memory_bytes(const Dataset& dataset) {
  constexpr std::size_t kAllocationBytes = 128;
  std::size_t byte_count = 0;
  for (const auto& page : dataset.granule_pages) {
    byte_count += kAllocationBytes + sizeof(GranulePage) + page->granule.name.size() +
                  page->granule.platform.size() + page->granule.instrument.size() +
                  2 * page->granule.edge_checksums.front().size() +
                  sizeof(ObservedCell) * page->granule.sample.size() +
                  sizeof(Footprint) * page->footprints.size();
  }
  return byte_count;
}

TileCounts get_tile_counts(const Dataset& dataset) {
  const BlockShape& shape = dataset.layout.segment_shape;
  return {dataset.grid.lat->size() / shape.lat, dataset.grid.lon->size() / shape.lon};
}

Status validate_granule_pages(const Dataset& dataset) {
  const Grid& grid = dataset.grid;
  if (!is_swath(dataset) && !is_swath(grid) && !has_kind(*grid.lon, AxisKind::scan_pixel)) {
    return {};
  }
  const BlockShape& shape = dataset.layout.segment_shape;
  const bool is_valid =
      is_swath(grid) && has_kind(*grid.lon, AxisKind::scan_pixel) &&
      is_dimension_of_kind(*grid.time, AxisKind::time) && !grid.level->is_dimension &&
      dataset.layout.chunk_shape.time == 1 && dataset.quality_variable_name.empty() &&
      grid.lat->size() % shape.lat == 0 && grid.lon->size() % shape.lon == 0 &&
      std::ssize(dataset.granule_pages) == grid.time->size() &&
      std::ranges::mismatch(kPositionNames, dataset.variables, {}, {}, &DatasetVariable::name)
              .in1 == kPositionNames.end() &&
      std::ranges::all_of(dataset.granule_pages,
                          [&](const auto& page) { return is_valid_page(dataset, *page); });
  return is_valid ? Status()
                  : make_error(ErrorCode::invalid_argument,
                               "the granule pages of dataset '{}' do not match its grid: "
                               "page_count={}, step_count={}",
                               dataset.name, dataset.granule_pages.size(), grid.time->size());
}

}  // namespace nearcut
