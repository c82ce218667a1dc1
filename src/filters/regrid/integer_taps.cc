#include "filters/regrid/integer_taps.h"

#include <algorithm>
#include <cmath>

#include "grid/grid.h"
#include "stream/buffer.h"

namespace nearcut {
namespace {

/// With fewer taps, summing the rows first is faster (journal/design/integer-regrid.md). With more,
/// four cells may exceed a validity window.
constexpr IndexRange kTapCounts{5, 31};
constexpr int kMaxMultiplier = 100;
/// The relative change of a weight that counts as rounding noise of the coordinates. It changes a
/// mean by at most the same fraction of the largest input, within the guaranteed 1e-11.
constexpr double kWeightTolerance = 4e-12;

/// Adds the `taps` of one cell, the first of which is at `column` of a row of `row_stride`.
void add_cell(std::span<const Tap> taps, std::int64_t column, std::int64_t row_stride,
              std::int64_t cell, const IntegerTaps& output) {
  IntegerGroup& group = output.groups[cell / kTargetGroupSize];
  PairLanes* const multipliers = &output.multipliers[cell / kTargetGroupSize * output.pair_stride];
  const std::int64_t lane = cell % kTargetGroupSize;
  const std::int64_t offset = std::min(column, row_stride - 2 * output.pair_stride);
  group.offsets[lane] = static_cast<std::int32_t>(offset);
  for (std::int64_t index = 0; index < kSliceWidth; ++index) {
    group.validity_bits[index / 2].lanes[lane][index % 2] =
        static_cast<std::int16_t>(1 << (offset % 8 + index));
  }
  auto index = static_cast<std::int32_t>(column - offset);
  for (const Tap& tap : taps) {
    multipliers[index / 2].lanes[lane][index % 2] =
        static_cast<std::int16_t>(std::lrint(tap.weight / output.unit_weight));
    ++index;
  }
  group.pair_count = std::max(group.pair_count, (index + 1) / 2);
}

/// Returns false if the cells of one `half` of `group` exceed a validity window.
bool fill_window(std::span<const std::int64_t> last_columns, std::int64_t row_stride,
                 std::int64_t half, IntegerGroup& group) {
  const IndexRange lanes{half * kTargetGroupSize / 2, (half + 1) * kTargetGroupSize / 2};
  std::int64_t window_offset = std::max<std::int64_t>(row_stride / 8 - kValidityWindowBytes, 0);
  std::int64_t last_column = 0;
  for (std::int64_t lane = lanes.begin; lane < lanes.end; ++lane) {
    if (last_columns[lane] >= 0) {
      window_offset = std::min<std::int64_t>(window_offset, group.offsets[lane] / 8);
      last_column = std::max(last_column, last_columns[lane]);
    }
  }
  group.window_offsets[half] = static_cast<std::int32_t>(window_offset);
  for (std::int64_t lane = lanes.begin; lane < lanes.end; ++lane) {
    for (std::int64_t byte = 0; byte < 4; ++byte) {
      group.byte_indices[lane][byte] = group.offsets[lane] / 8 - window_offset + byte % 2;
    }
  }
  return last_column / 8 < window_offset + kValidityWindowBytes;
}

}  // namespace

std::optional<double> find_unit_weight(const AxisMapping& mapping) {
  std::int64_t max_tap_count = 0;
  for (std::int64_t index = 0; index < mapping.get_target_count(); ++index) {
    const std::span<const Tap> taps = mapping.get_taps(index);
    const auto has_gap = [](const Tap& tap, const Tap& next) {
      return next.source_index != tap.source_index + 1;
    };
    if (std::ranges::adjacent_find(taps, has_gap) != taps.end()) {
      return std::nullopt;
    }
    max_tap_count = std::max(max_tap_count, std::ssize(taps));
  }
  if (!kTapCounts.contains(max_tap_count)) {
    return std::nullopt;
  }
  const std::span<const Tap> taps = mapping.get_all_taps();
  const double max_weight = std::ranges::max(taps, {}, &Tap::weight).weight;
  for (int max_multiplier = 1; max_multiplier <= kMaxMultiplier; ++max_multiplier) {
    // A divisor of the circle is free of the noise, and therefore equal for all boxes of a grid.
    const double unit = kFullCircle / std::rint(kFullCircle * max_multiplier / max_weight);
    if (std::ranges::all_of(taps, [&](const Tap& tap) {
          return std::abs(std::rint(tap.weight / unit) * unit - tap.weight) <=
                 kWeightTolerance * tap.weight;
        })) {
      return unit;
    }
  }
  return std::nullopt;
}

IntegerTaps allocate_integer_taps(const AxisMapping& mapping, double unit_weight, IndexRange lon,
                                  Arena& arena) {
  std::int64_t max_tap_count = 1;
  mapping.visit_targets(lon, [&](std::span<const Tap> taps, std::int64_t) {
    max_tap_count = std::max(max_tap_count, std::ssize(taps));
  });
  const std::int64_t pair_stride = round_up(max_tap_count, kSliceWidth) / 2;
  const std::int64_t group_count = divide_rounding_up(lon.size(), kTargetGroupSize);
  return {unit_weight, pair_stride, arena.allocate_array<IntegerGroup>(group_count),
          arena.allocate_array<PairLanes>(group_count * pair_stride)};
}

void fill_integer_taps(const AxisMapping& mapping, IndexRange lon, const IntegerTaps& taps) {
  const IndexRange source_lon = mapping.get_source_range(lon);
  const std::int64_t row_stride = get_row_stride(source_lon.size());
  std::ranges::fill(taps.multipliers, PairLanes{});
  std::int64_t cell = 0;
  for (IntegerGroup& group : taps.groups) {
    group = {.pair_count = 1};
    std::array<std::int64_t, kTargetGroupSize> last_columns{};
    last_columns.fill(-1);
    const std::int64_t first = lon.begin + cell;
    mapping.visit_targets(
        {first, std::min(first + kTargetGroupSize, lon.end)},
        [&](std::span<const Tap> cell_taps, std::int64_t shift) {
          if (!cell_taps.empty()) {
            const std::int64_t column = cell_taps.front().source_index + shift - source_lon.begin;
            add_cell(cell_taps, column, row_stride, cell, taps);
            last_columns[cell % kTargetGroupSize] = column + std::ssize(cell_taps) - 1;
          }
          ++cell;
        });
    if (!fill_window(last_columns, row_stride, 0, group) ||
        !fill_window(last_columns, row_stride, 1, group)) {
      group.pair_count = 0;
    }
  }
}

}  // namespace nearcut
