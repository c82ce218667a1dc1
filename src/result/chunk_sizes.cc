#include "result/chunk_sizes.h"

#include <algorithm>
#include <numeric>

namespace nearcut {
namespace {

constexpr std::int64_t kMinChunkWidth = 64;
constexpr double kMaxPaddingFraction = 0.125;
/// If chunks cannot be aligned with result segments, one in this many is shared by two of them.
constexpr std::int64_t kMaxChunksPerSegmentRow = 4;
/// A chunk has several time steps only if one step of a result segment fills fewer of its cells.
constexpr std::int64_t kMinStepCellCount = 16 << 10;
constexpr std::int64_t kMultiStepChunkCellCount = 64 << 10;
constexpr std::int64_t kSingleStepChunkCellCount = 2 << 20;

std::int64_t get_largest_extent(const ResultAxis& axis) {
  std::int64_t extent = 1;
  for (std::size_t index = 1; index < axis.edges.size(); ++index) {
    extent = std::max(extent, axis.edges[index] - axis.edges[index - 1]);
  }
  return extent;
}

/// Returns the size of the fewest equal chunks of at most `max_size` that cover `axis`.
std::int64_t divide_evenly(const ResultAxis& axis, std::int64_t max_size) {
  return divide_rounding_up(axis.size(),
                            divide_rounding_up(axis.size(), std::max<std::int64_t>(max_size, 1)));
}

std::int64_t choose_chunk_width(const ResultAxis& axis) {
  if (axis.edges.size() == 2) {
    return axis.size();
  }
  const std::int64_t min_width =
      std::max(kMinChunkWidth, get_largest_extent(axis) / kMaxChunksPerSegmentRow);
  const std::int64_t common_divisor =
      std::reduce(axis.edges.begin(), axis.edges.end() - 1, std::int64_t{0},
                  [](std::int64_t left, std::int64_t right) { return std::gcd(left, right); });
  for (std::int64_t width = common_divisor; width >= min_width; --width) {
    const auto padding = static_cast<double>(round_up(axis.size(), width) - axis.size());
    if (common_divisor % width == 0 &&
        padding <= kMaxPaddingFraction * static_cast<double>(axis.size())) {
      return width;
    }
  }
  return divide_evenly(axis, min_width);
}

}  // namespace

void choose_chunk_sizes(std::array<ResultAxis, kResultAxisCount>& axes) {
  auto& [time, level, lat, lon] = axes;
  level.chunk_size = 1;
  lon.chunk_size = choose_chunk_width(lon);
  const std::int64_t step_cell_count = get_largest_extent(lat) * lon.chunk_size;
  time.chunk_size = step_cell_count < kMinStepCellCount
                        ? divide_evenly(time, kMultiStepChunkCellCount / step_cell_count)
                        : 1;
  const std::int64_t cell_count =
      time.chunk_size == 1 ? kSingleStepChunkCellCount : kMultiStepChunkCellCount;
  lat.chunk_size = divide_evenly(lat, cell_count / (time.chunk_size * lon.chunk_size));
}

}  // namespace nearcut
