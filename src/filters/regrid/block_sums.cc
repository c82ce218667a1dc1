#include "filters/regrid/block_sums.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "filters/regrid/target_columns.h"
#include "grid/axis_factory.h"

#ifdef __x86_64__
#include "filters/regrid/block_kernels_x86.h"
#endif

namespace nearcut {
namespace {

static_assert(kMaxBlockSize <= MaskedRows::kLeadingPadding &&
              get_block_row_padding(kMaxBlockSize) <= MaskedRows::kMaxRowPadding);

/// The relative difference between the weight of a source column and that of a block's columns. A
/// mean changes by at most this fraction of its largest input. It admits the rounding noise of
/// float64 longitudes up to 180 degrees at a spacing of 0.01.
constexpr double kMaxWeightError = 6e-12;

/// This is the definition of the arithmetic, and accepts any taps.
void accumulate_any_blocks(const MaskedRows& rows, std::span<const Tap> taps,
                           const ColumnBlocks& blocks, const RowSums& sums) {
  const std::size_t word_stride = rows.get_word_stride();
  std::int64_t target = 0;
  blocks.mapping->visit_targets(
      blocks.targets, [&](std::span<const Tap> columns, std::int64_t shift) {
        if (const std::int64_t group = target / kTargetGroupSize;
            !get_bit(sums.occupied_groups, group)) {
          set_bit_if(true, sums.occupied_groups, group);
          std::fill_n(sums.values + target, kTargetGroupSize, 0);
          std::fill_n(sums.weights + target, kTargetGroupSize, 0);
        }
        for (std::size_t row = 0; row < taps.size(); ++row) {
          const std::int16_t* const cells = rows.get_cells(row);
          std::int32_t sum = 0;
          std::int32_t count = 0;
          for (const Tap& column : columns) {
            const std::int64_t x = column.source_index + shift - blocks.source_begin;
            sum += cells[x] - rows.zero;
            count += get_bit(rows.validity + row * word_stride, x) ? 1 : 0;
          }
          sums.values[target] = std::fma(sum, taps[row].weight, sums.values[target]);
          sums.weights[target] = std::fma(count, taps[row].weight, sums.weights[target]);
        }
        ++target;
      });
}

}  // namespace

std::int64_t find_block_size(const Axis& whole_axis, double resolution) {
  const double west = whole_axis.lower_bounds.front();
  const double span = whole_axis.upper_bounds.back() - west;
  const double block_size = std::round(resolution * static_cast<double>(whole_axis.size()) / span);
  // A target must not hold both ends of a regional axis.
  if (!(block_size >= 2 && block_size <= kMaxBlockSize) ||
      (!whole_axis.is_periodic && span + resolution > kFullCircle)) {
    return 0;
  }
  const double spacing = resolution / block_size;
  const auto is_spacing = [&](double width) {
    return std::abs(width - spacing) <= kMaxWeightError * spacing;
  };
  double target_number = std::floor((west + spacing / 2) / resolution);
  for (std::int64_t index = 0; index < whole_axis.size(); ++index) {
    const double lower = whole_axis.lower_bounds[index];
    const double upper = whole_axis.upper_bounds[index];
    target_number += lower + spacing / 2 > (target_number + 1) * resolution ? 1 : 0;
    if (!is_spacing(upper - lower) ||
        !is_spacing(std::min(upper, (target_number + 1) * resolution) -
                    std::max(lower, target_number * resolution))) {
      return 0;
    }
  }
  return static_cast<std::int64_t>(block_size);
}

BlockTables::BlockTables(std::int64_t block_size, std::int64_t first_bit) {
  std::fill_n(column_factors, block_size, 1);
  for (std::int64_t target = 0; target < 8; ++target) {
    const std::int64_t target_bit = first_bit + target * block_size;
    for (std::int64_t part = 0; part * kPartSize < block_size; ++part) {
      const std::int64_t bit = target_bit + part * kPartSize;
      const std::int64_t bit_count = std::min(kPartSize, block_size - part * kPartSize);
      std::iota(part_bytes[part][target], part_bytes[part][target] + 8, bit / 8);
      part_masks[part][target] = ((std::uint64_t{1} << bit_count) - 1) << bit % 8;
    }
    group_masks[target] = part_masks[0][target] << target_bit / 8 * 8 % 64;
    std::copy_n(part_bytes[0][target], 4, narrow_bytes[target]);
    narrow_masks[target] = static_cast<std::uint32_t>(part_masks[0][target]);
    for (std::int64_t tap = 0; tap < std::min<std::int64_t>(block_size, 8); ++tap) {
      tap_columns[tap / 4][target][tap % 4] = static_cast<std::int16_t>(target * block_size + tap);
      tap_factors[tap / 4][target][tap % 4] = 1;
    }
  }
}

ColumnBlocks::ColumnBlocks(const AxisMapping& lon_mapping, IndexRange target_lon, std::int64_t size)
    : mapping(&lon_mapping), targets(target_lon), block_size(size) {
  const IndexRange sources = lon_mapping.get_source_range(targets);
  source_begin = sources.begin;
  std::int64_t target = 0;
  lon_mapping.visit_targets(targets, [&](std::span<const Tap> taps, std::int64_t shift) {
    if (target == 0) {
      first_column = std::ssize(taps) - block_size;
    }
    const std::int64_t begin = first_column + target++ * block_size;
    const IndexRange columns = intersect_ranges({begin, begin + block_size}, {0, sources.size()});
    is_contiguous = is_contiguous && first_column <= 0 && !taps.empty() &&
                    std::ssize(taps) == columns.size() &&
                    taps.front().source_index + shift - source_begin == columns.begin &&
                    taps.back().source_index + shift - source_begin == columns.end - 1;
  });
  tables = BlockTables(block_size, first_column & 7);
}

void accumulate_blocks(const MaskedRows& all_rows, std::size_t first_row, std::span<const Tap> taps,
                       const ColumnBlocks& blocks, const RowSums& sums) {
  const MaskedRows rows = all_rows.skip_rows(first_row);
#ifdef __x86_64__
  if (blocks.is_contiguous && get_simd_target() != SimdTarget::scalar) {
    select_block_kernel(blocks.block_size)(rows, taps, blocks, sums);
    return;
  }
#endif
  accumulate_any_blocks(rows, taps, blocks, sums);
}

}  // namespace nearcut
