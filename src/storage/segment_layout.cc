#include "storage/segment_layout.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <vector>

#include "base/bytes.h"
#include "storage/chunk_grid.h"
#include "storage/shard_descriptor.h"

// Shapes are chosen by the least cost. A cost of 0.1 weighs as much as missing a size by 10%.

namespace nearcut {
namespace {

/// A halo costs whole chunks and a request along each edge of a tile, so its share of a query
/// depends on the tile's cells and not on its bytes (journal/measurements/query-shapes.md).
constexpr double kTargetTileCellCount = 1024 * 1024;
/// A shard is uploaded, verified and repaired as a whole.
constexpr double kMaxShardBytes = 256 * kMebibyte;
/// The segments of a small grid are deepened up to this size.
constexpr double kDeepSegmentBytes = 64 * kMebibyte;
constexpr std::int64_t kSegmentDepth = 64;
/// An append loads the time metadata of its whole segment.
constexpr std::int64_t kMaxSegmentDepth = 16384;
/// Smaller chunks compress worse, and their records make the header large.
constexpr std::int64_t kMinChunkCellCount = 4000;
constexpr double kTargetChunkCellCount = 30000;
/// Every point and halo row reads a whole chunk, so larger ones have a further cost.
constexpr std::int64_t kLargeChunkCellCount = 40000;
/// Rows are the unit of copying, so wide chunks are cheaper than tall ones.
constexpr double kTargetChunkAspect = 3;
/// A reader of chunks deeper than one time step holds that many steps of its whole tile.
constexpr std::int64_t kMaxBufferedCellCount = 262144;

double get_ratio_cost(double actual, double target) { return std::abs(std::log(actual / target)); }

/// Returns 0 if `cell_count` cells span a multiple of 10 degrees, and up to 0.5 for less round
/// spans. Boxes and regrid targets usually have round edges, and then need no halo.
double get_roundness_cost(const Axis& axis, std::int64_t cell_count) {
  if (cell_count >= axis.size()) {
    return 0;
  }
  const double spacing = (axis.values.back() - axis.values.front()) / (axis.size() - 1.0);
  double cost = 0;
  for (const double degrees : {10.0, 5.0, 2.0, 1.0, 0.5}) {
    if (std::abs(std::remainder(cell_count * spacing, degrees)) < 0.05 * spacing) {
      break;
    }
    cost += 0.1;
  }
  return cost;
}

std::int64_t choose_tile_extent(const Axis& axis, double target_extent) {
  constexpr double kTolerance = 1.3;
  constexpr std::int64_t kMaxUndividedExtent = 128;
  if (axis.size() <= kTolerance * target_extent) {
    // Chunks must divide the tile, so a long axis of prime length is padded.
    return axis.size() <= kMaxUndividedExtent ? axis.size() : round_up(axis.size(), 4);
  }
  std::int64_t best_extent = 1;
  double best_cost = std::numeric_limits<double>::infinity();
  for (auto extent = static_cast<std::int64_t>(std::ceil(target_extent / kTolerance));
       extent <= kTolerance * target_extent; ++extent) {
    const bool has_partial_tile = axis.size() % extent != 0;
    // Chunks must divide the tile.
    const double divisor_cost = extent % 20 == 0 || extent % 12 == 0 ? 0
                                : extent % 4 == 0                    ? 0.15
                                                                     : 1;
    const double cost = get_ratio_cost(extent, target_extent) + get_roundness_cost(axis, extent) +
                        (has_partial_tile ? 0.1 : 0) + divisor_cost;
    if (cost < best_cost) {
      best_cost = cost;
      best_extent = extent;
    }
  }
  return best_extent;
}

BlockShape choose_segment_shape(const Grid& grid, std::span<const DatasetVariable> variables,
                                double max_segment_bytes) {
  double cell_bytes = variables.empty() ? 1 : 0;
  double tile_cells = kTargetTileCellCount;
  for (const DatasetVariable& variable : variables) {
    const auto element_bytes = static_cast<double>(get_element_bytes(variable.stored_type));
    cell_bytes += element_bytes;
    tile_cells = std::min({tile_cells, kMaxShardBytes / kSegmentDepth / element_bytes,
                           max_segment_bytes / kSegmentDepth / cell_bytes});
  }
  const std::int64_t lat =
      choose_tile_extent(*grid.lat, std::max(std::sqrt(tile_cells), tile_cells / grid.lon->size()));
  const std::int64_t lon = choose_tile_extent(*grid.lon, tile_cells / lat);
  const auto depth_factor = static_cast<std::uint64_t>(
      std::max(kDeepSegmentBytes / kSegmentDepth / cell_bytes / lat / lon, 1.0));
  return {std::min<std::int64_t>(kSegmentDepth * std::bit_floor(depth_factor), kMaxSegmentDepth),
          lat, lon};
}

/// Returns the divisors of `value` up to `max_divisor`, in increasing order.
std::vector<std::int64_t> list_divisors(std::int64_t value, std::int64_t max_divisor) {
  std::vector<std::int64_t> divisors = {1};
  for (std::int64_t divisor = 2; divisor <= std::min(value, max_divisor); ++divisor) {
    if (value % divisor == 0) {
      divisors.push_back(divisor);
    }
  }
  return divisors;
}

double get_chunk_cost(const Grid& grid, const BlockShape& chunk) {
  const double lat_cost = get_roundness_cost(*grid.lat, chunk.lat);
  const double lon_cost = get_roundness_cost(*grid.lon, chunk.lon);
  // Tasks divide a large tile at the edges of its chunks.
  const bool spans_whole_degrees = std::max(lat_cost, lon_cost) < 0.35;
  return get_ratio_cost(chunk.time * chunk.lat * chunk.lon, kTargetChunkCellCount) +
         0.25 * get_ratio_cost(chunk.lon, kTargetChunkAspect * chunk.lat) +
         0.5 * get_ratio_cost(chunk.time, 1) + 0.5 * (lat_cost + lon_cost) +
         (spans_whole_degrees ? 0 : 0.2) + (chunk.lat * chunk.lon > kLargeChunkCellCount ? 0.1 : 0);
}

BlockShape choose_chunk_shape(const Grid& grid, const BlockShape& segment) {
  const auto depths =
      list_divisors(segment.time, kMaxBufferedCellCount / segment.lat / segment.lon);
  const auto widths = list_divisors(segment.lon, kMaxChunkCellCount);
  BlockShape best_chunk;
  double best_cost = std::numeric_limits<double>::infinity();
  for (const std::int64_t height : list_divisors(segment.lat, kMaxChunkCellCount)) {
    for (const std::int64_t width : widths) {
      for (const std::int64_t depth : depths) {
        if (depth * height * width > kMaxChunkCellCount) {
          break;
        }
        if (const double cost = get_chunk_cost(grid, {depth, height, width}); cost < best_cost) {
          best_cost = cost;
          best_chunk = {depth, height, width};
        }
      }
    }
  }
  return best_chunk;
}

/// Zarr requires chunks to divide their shard, so sizes with few divisors are rounded up, by at
/// most an eighth, until the chunks are large enough.
BlockShape pad_segment_shape(const Grid& grid, const BlockShape& segment) {
  constexpr std::int64_t kMaxUnit = 4096;
  const std::int64_t min_cell_count = std::min(
      kMinChunkCellCount, segment.time * std::min(kMinChunkCellCount, segment.lat * segment.lon));
  for (std::int64_t unit = 1; unit <= kMaxUnit; unit *= 2) {
    const auto pad_size = [unit](std::int64_t size) -> std::int64_t {
      return round_up(size,
                      std::clamp<std::int64_t>(std::bit_floor<std::uint64_t>(size / 8), 1, unit));
    };
    // The depth often has a meaning, such as a year, so it changes last.
    for (const std::int64_t depth : {segment.time, pad_size(segment.time)}) {
      const BlockShape padded{depth, pad_size(segment.lat), pad_size(segment.lon)};
      if (get_cell_count(choose_chunk_shape(grid, padded)) >= min_cell_count) {
        return padded;
      }
    }
  }
  return segment;
}

}  // namespace

Result<SegmentLayout> choose_segment_layout(const Grid& grid,
                                            std::span<const DatasetVariable> variables,
                                            std::optional<BlockShape> segment_shape,
                                            std::size_t max_segment_bytes) {
  const BlockShape requested =
      segment_shape ? *segment_shape
                    : choose_segment_shape(grid, variables, static_cast<double>(max_segment_bytes));
  if (std::min({requested.time, requested.lat, requested.lon}) < 1) {
    return make_error(ErrorCode::invalid_argument,
                      "segment shape {},{},{} must be positive on every axis", requested.time,
                      requested.lat, requested.lon);
  }
  BlockShape segment = requested;
  if (segment_shape) {
    segment.lat = std::min(segment.lat, grid.lat->size());
    segment.lon = std::min(segment.lon, grid.lon->size());
  }
  if (segment.time <= kMaxSegmentExtent) {
    segment = pad_segment_shape(grid, segment);
  }
  const BlockShape chunk = choose_chunk_shape(grid, segment);
  const std::int64_t tile_chunk_count = (segment.lat / chunk.lat) * (segment.lon / chunk.lon);
  if (segment.time > kMaxSegmentExtent ||
      segment.time / chunk.time > kMaxShardChunkCount / tile_chunk_count) {
    return make_error(
        ErrorCode::invalid_argument,
        "segment shape {},{},{} exceeds {} time steps or {} chunks of shape {},{},{}; "
        "choose smaller sizes",
        requested.time, requested.lat, requested.lon, kMaxSegmentExtent, kMaxShardChunkCount,
        chunk.time, chunk.lat, chunk.lon);
  }
  return SegmentLayout{.segment_shape = segment, .chunk_shape = chunk};
}

}  // namespace nearcut
