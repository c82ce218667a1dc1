#include "job/detached/result_target.h"

#include <algorithm>

namespace nearcut {
namespace {

std::vector<IndexRange> split_range(IndexRange range, std::int64_t block_size) {
  std::vector<IndexRange> parts;
  while (!range.empty()) {
    const std::int64_t end = std::min(range.end, (range.begin / block_size + 1) * block_size);
    parts.push_back({std::exchange(range.begin, end), end});
  }
  return parts;
}

/// Returns the index of each tile that overlaps `range`, and the size of the overlap.
std::vector<std::pair<std::int64_t, std::int64_t>> list_overlaps(
    const std::vector<std::int64_t>& edges, IndexRange range) {
  std::vector<std::pair<std::int64_t, std::int64_t>> overlaps;
  for (std::int64_t index = std::ranges::upper_bound(edges, range.begin) - edges.begin() - 1;
       index + 1 < std::ssize(edges) && edges[index] < range.end; ++index) {
    overlaps.emplace_back(index, intersect_ranges(range, {edges[index], edges[index + 1]}).size());
  }
  return overlaps;
}

}  // namespace

Region ResultTarget::convert_to_upload(Region result_region) const {
  result_region.time = shift_range(result_region.time, extent_.time.begin);
  return result_region;
}

std::vector<Region> ResultTarget::split_at_segments(const Region& upload_region) const {
  const BlockShape& shape = dataset_->layout.segment_shape;
  std::vector<Region> parts;
  for (const IndexRange time : split_range(upload_region.time, shape.time)) {
    for (const IndexRange lat : split_range(upload_region.lat, shape.lat)) {
      for (const IndexRange lon : split_range(upload_region.lon, shape.lon)) {
        parts.push_back({time, upload_region.level_index, lat, lon});
      }
    }
  }
  return parts;
}

Region ResultTarget::get_upload_region(const SegmentPosition& position) const {
  return describe_shard(*dataset_, 0, position, extent_).region;
}

std::vector<std::pair<std::int64_t, std::int64_t>> ResultTarget::list_result_segments(
    const Tiling& result_tiling, Region upload_region) const {
  upload_region.time = shift_range(upload_region.time, -extent_.time.begin);
  std::vector<std::pair<std::int64_t, std::int64_t>> segments;
  for (const auto& [time, step_count] :
       list_overlaps(result_tiling.time_edges, upload_region.time)) {
    const std::int64_t plane = time * result_tiling.levels.size() + upload_region.level_index;
    for (const auto& [lat, row_count] : list_overlaps(result_tiling.lat_edges, upload_region.lat)) {
      const std::int64_t row = plane * (std::ssize(result_tiling.lat_edges) - 1) + lat;
      for (const auto& [lon, width] : list_overlaps(result_tiling.lon_edges, upload_region.lon)) {
        segments.emplace_back(row * (std::ssize(result_tiling.lon_edges) - 1) + lon,
                              step_count * row_count * width);
      }
    }
  }
  return segments;
}

}  // namespace nearcut
