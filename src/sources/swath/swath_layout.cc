#include "sources/swath/swath_layout.h"

#include <bit>
#include <numeric>

#include "base/bytes.h"
#include "grid/axis_factory.h"
#include "grid/axis_kind.h"
#include "storage/shard_descriptor.h"

namespace nearcut {
namespace {

constexpr std::int64_t kHalfCircle = 180;
constexpr std::int64_t kMinTileDegrees = 5;
/// The width of a strip of the codec.
constexpr std::int64_t kStripWidth = 32;
constexpr std::int64_t kChunkRowCount = 128;
constexpr std::int64_t kMaxChunkColumnCount = 256;
constexpr std::int64_t kMaxPageColumnCount = 4096;
/// Bounds the memory of a thread of the ingest. A granule of MODIS is one page.
constexpr std::int64_t kMaxPageCellCount = 3 << 20;
/// Most chunks of a shard are empty, but each has a record in memory.
constexpr std::int64_t kTargetShardChunkCount = 8192;
constexpr std::int64_t kMaxSegmentPageCount = 2048;
/// Tiles are as small as possible if their segments have this many pixels on average.
constexpr std::int64_t kMinSegmentPixelCount = 4 << 20;

std::shared_ptr<const Axis> make_index_axis(AxisKind kind, std::int64_t size) {
  Axis axis{.name = std::string(get_axis_name(kind)), .values = std::vector<double>(size)};
  std::iota(axis.values.begin(), axis.values.end(), 0);
  return std::make_shared<Axis>(std::move(axis));
}

/// Sets the rows and columns of a page and of a chunk.
void choose_page_shape(std::span<const GranuleShape> shapes, SegmentLayout& layout) {
  std::int64_t width = 0;
  for (const GranuleShape& shape : shapes) {
    width = std::max(width, shape.row_count == 1 ? kStripWidth : shape.column_count);
  }
  width = std::clamp(width, kStripWidth / 2, kMaxPageColumnCount);
  const std::int64_t chunk_count = divide_rounding_up(width, kMaxChunkColumnCount);
  BlockShape& chunk = layout.chunk_shape;
  chunk = {
      1, kChunkRowCount,
      chunk_count == 1 ? width : round_up(divide_rounding_up(width, chunk_count), kStripWidth)};
  BlockShape& page = layout.segment_shape;
  page.lon = round_up(width, chunk.lon);
  std::int64_t height = 1;
  for (const GranuleShape& shape : shapes) {
    height =
        std::max(height, shape.row_count == 1 ? divide_rounding_up(shape.column_count, page.lon)
                                              : shape.row_count);
  }
  const std::int64_t chunk_row_count = divide_rounding_up(height, chunk.lat);
  const std::int64_t page_count =
      divide_rounding_up(chunk_row_count, kMaxPageCellCount / (chunk.lat * page.lon));
  page.lat = divide_rounding_up(chunk_row_count, page_count) * chunk.lat;
}

/// Returns the pages per segment and the size of a tile in degrees.
BlockShape choose_segment_degrees(std::span<const GranuleShape> shapes, const BlockShape& page,
                                  std::int64_t page_chunk_count) {
  const auto page_count =
      static_cast<std::int64_t>(std::bit_floor<std::uint64_t>(std::clamp<std::int64_t>(
          kTargetShardChunkCount / page_chunk_count, 1, kMaxSegmentPageCount)));
  std::int64_t page_pixel_count = 0;
  for (const GranuleShape& shape : shapes) {
    page_pixel_count = std::max(
        page_pixel_count, std::min(shape.row_count * shape.column_count, page.lat * page.lon));
  }
  for (const std::int64_t degrees : {45, 60, 90}) {
    const std::int64_t tile_count = 2 * (kHalfCircle / degrees) * (kHalfCircle / degrees);
    if (page_count * page_pixel_count >= tile_count * kMinSegmentPixelCount) {
      return {page_count, degrees, degrees};
    }
  }
  return {page_count, kHalfCircle, kHalfCircle};
}

}  // namespace

Status choose_swath_layout(std::span<const GranuleShape> shapes,
                           std::optional<BlockShape> segment_shape, Dataset& dataset) {
  SegmentLayout& layout = dataset.layout;
  choose_page_shape(shapes, layout);
  BlockShape& page = layout.segment_shape;
  const std::int64_t page_chunk_count =
      page.lat / layout.chunk_shape.lat * (page.lon / layout.chunk_shape.lon);
  const auto [page_count, lat_degrees, lon_degrees] =
      segment_shape.value_or(choose_segment_degrees(shapes, page, page_chunk_count));
  const std::int64_t max_page_count = kMaxShardChunkCount / page_chunk_count;
  if (std::min(lat_degrees, lon_degrees) < kMinTileDegrees || kHalfCircle % lat_degrees != 0 ||
      2 * kHalfCircle % lon_degrees != 0 || page_count > max_page_count) {
    return make_error(ErrorCode::invalid_argument,
                      "--segment-shape is {},{},{}, but a swath needs at most {} pages, and then "
                      "the size of a tile in degrees: at least {}, and divisors of 180 and 360",
                      page_count, lat_degrees, lon_degrees, max_page_count, kMinTileDegrees);
  }
  page.time = page_count;
  dataset.grid.level = std::make_shared<Axis>(make_absent_axis("level"));
  dataset.grid.lat = make_index_axis(AxisKind::scan_line, kHalfCircle / lat_degrees * page.lat);
  dataset.grid.lon =
      make_index_axis(AxisKind::scan_pixel, 2 * kHalfCircle / lon_degrees * page.lon);
  return {};
}

BlockShape get_segment_degrees(const Dataset& dataset) {
  const TileCounts tiles = get_tile_counts(dataset);
  return {dataset.layout.segment_shape.time, kHalfCircle / tiles.lat, 2 * kHalfCircle / tiles.lon};
}

std::int64_t choose_swath_run_length(const Dataset& dataset) {
  constexpr double kTargetRunSeconds = 4 * kSecondsPerDay;
  constexpr double kMaxRunLength = 32;
  double page_seconds = 0;
  for (const auto& page : dataset.granule_pages) {
    page_seconds = std::max(page_seconds, page->time.max - page->time.min);
  }
  const auto min_length = static_cast<double>(SegmentLayout().run_length);
  const double segment_seconds =
      page_seconds * static_cast<double>(dataset.layout.segment_shape.time);
  return static_cast<std::int64_t>(
      segment_seconds > 0
          ? std::clamp(std::ceil(kTargetRunSeconds / segment_seconds), min_length, kMaxRunLength)
          : min_length);
}

}  // namespace nearcut
