#include "filters/regrid/integer_taps.h"

#include <algorithm>
#include <cmath>

namespace nearcut {
namespace {

constexpr std::int64_t kCellCount = IntegerBlock::kCellCount;
constexpr std::int64_t kTapCount = IntegerBlock::kTapCount;
constexpr std::int64_t kCellsPerWindow = kCellCount / 2;

/// With kMaxSpan, this keeps the sum of a target cell within int32.
constexpr int kMaxWeight = 32;
constexpr std::int64_t kMaxSpan = 40;
/// The distance between the first taps of adjacent cells, up to which a window holds their bits.
constexpr std::int64_t kMaxCellDistance = 32;
/// The relative rounding error of float64 cell widths, down to 0.03 degrees. A mean changes by at
/// most this fraction of its largest input.
constexpr double kWeightTolerance = 2e-12;

/// Returns the largest weight of which those of all `taps` are small multiples.
std::optional<double> find_weight_unit(std::span<const Tap> taps) {
  const double max_weight = taps.empty() ? 1 : std::ranges::max(taps, {}, &Tap::weight).weight;
  for (int multiple = 1; multiple <= kMaxWeight; ++multiple) {
    const double unit = max_weight / multiple;
    if (std::ranges::all_of(taps, [&](const Tap& tap) {
          return std::abs(std::remainder(tap.weight, unit)) <= kWeightTolerance * tap.weight;
        })) {
      return unit;
    }
  }
  return std::nullopt;
}

bool fits_integer_blocks(const AxisMapping& mapping, IndexRange targets) {
  bool fits = true;
  std::optional<std::int64_t> previous_begin;
  mapping.visit_targets(targets, [&](std::span<const Tap> taps, std::int64_t shift) {
    if (!taps.empty()) {
      const std::int64_t begin = taps.front().source_index + shift;
      const std::int64_t distance = begin - previous_begin.value_or(begin);
      fits = fits && 0 <= distance && distance <= kMaxCellDistance &&
             taps.back().source_index - taps.front().source_index < kMaxSpan;
      previous_begin = begin;
    }
  });
  return fits;
}

struct BlockTap {
  std::int64_t cell = 0;
  std::int64_t block_index = 0;
  /// The offset in the source region of the block's first column of this cell.
  std::int64_t first_column = 0;
  std::int64_t position = 0;
  std::uint16_t weight = 0;
};

template <typename Visitor>
void visit_block_taps(const AxisMapping& mapping, IndexRange lon, const Visitor& visitor) {
  const IndexRange source = mapping.get_source_range(lon);
  std::int64_t cell = 0;
  mapping.visit_targets(lon, [&](std::span<const Tap> taps, std::int64_t shift) {
    for (const Tap& tap : taps) {
      const std::int64_t column = tap.source_index + shift - source.begin;
      const std::int64_t distance = tap.source_index - taps.front().source_index;
      // A block must end within the padded row.
      const std::int64_t first_column =
          std::min(column - distance % kTapCount, get_row_stride(source.size()) - kTapCount);
      visitor(BlockTap{cell, distance / kTapCount, first_column, column - first_column,
                       static_cast<std::uint16_t>(tap.weight)});
    }
    ++cell;
  });
}

void add_tap(const BlockTap& tap, std::int64_t row_bytes, IntegerBlock& block) {
  const std::int64_t cell = tap.cell % kCellCount;
  const std::int64_t window = cell / kCellsPerWindow;
  const std::span<std::uint8_t> mask =
      std::span(block.window_masks)
          .subspan(window * IntegerBlock::kWindowBytes, IntegerBlock::kWindowBytes);
  if (std::ranges::max(mask) == 0) {
    block.window_offsets[window] = std::max<std::int64_t>(
        0, std::min(tap.first_column / 8, row_bytes - IntegerBlock::kWindowBytes));
  }
  const std::int64_t first_bit = tap.first_column - std::int64_t{block.window_offsets[window]} * 8;
  const std::int64_t lane = 2 * cell + tap.position % 2;
  block.first_columns[cell] = tap.first_column;
  block.pair_weights[tap.position / 2][lane] += tap.weight;
  block.byte_indices[lane] = first_bit / 8 | (first_bit / 8 + 1) << 8;
  block.bit_multipliers[lane] =
      1 << (IntegerBlock::kFirstPairBit - first_bit % 8 - tap.position % 2);
  mask[(first_bit + tap.position) / 8] |= 1 << (first_bit + tap.position) % 8;
}

}  // namespace

std::optional<RegridWeights> convert_to_integer_taps(const RegridWeights& weights,
                                                     bool is_target_periodic) {
  const std::int64_t target_count = weights.mapping.lon.get_target_count();
  if (!fits_integer_blocks(weights.mapping.lon,
                           {0, target_count + (is_target_periodic ? kCellsPerWindow : 0)})) {
    return std::nullopt;
  }
  RegridWeights converted = weights;
  for (std::int64_t target = 0; target < target_count; ++target) {
    const std::span<Tap> taps = converted.mapping.lon.get_mutable_taps(target);
    const std::optional<double> unit = find_weight_unit(taps);
    if (!unit) {
      return std::nullopt;
    }
    for (Tap& tap : taps) {
      tap.weight = std::round(tap.weight / *unit);
    }
    converted.column_threshold_factors[target] /= *unit;
  }
  return converted;
}

IntegerColumns allocate_integer_columns(const AxisMapping& mapping, IndexRange lon, Arena& arena) {
  IntegerColumns columns{.width = lon.size(), .blocks_per_group = 1, .pair_count = 1};
  visit_block_taps(mapping, lon, [&](const BlockTap& tap) {
    columns.blocks_per_group = std::max(columns.blocks_per_group, tap.block_index + 1);
    columns.pair_count = std::max(columns.pair_count, tap.position / 2 + 1);
  });
  const std::int64_t group_count = divide_rounding_up(columns.width, kCellCount);
  columns.blocks = arena.allocate_array<IntegerBlock>(group_count * columns.blocks_per_group);
  columns.threshold_factors = arena.allocate_array<double>(group_count * kCellCount);
  columns.valid_columns =
      arena.allocate_array<std::uint64_t>(get_row_word_count(mapping.get_source_range(lon).size()));
  return columns;
}

void fill_integer_columns(const RegridWeights& weights, IndexRange lon,
                          const IntegerColumns& columns) {
  std::ranges::fill(columns.blocks, IntegerBlock{});
  weights.copy_threshold_factors(lon.begin, columns.threshold_factors);
  visit_block_taps(weights.mapping.lon, lon, [&](const BlockTap& tap) {
    add_tap(tap, std::ssize(std::as_bytes(columns.valid_columns)),
            columns.blocks[tap.cell / kCellCount * columns.blocks_per_group + tap.block_index]);
  });
}

}  // namespace nearcut
