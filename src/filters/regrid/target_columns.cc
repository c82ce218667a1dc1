#include "filters/regrid/target_columns.h"

#include <algorithm>

#include "filters/regrid/row_sums.h"

namespace nearcut {
namespace {

/// Calls `visitor(block_index, block_begin, tap)` for the `taps` of one target cell.
template <typename Visitor>
void visit_tap_blocks(std::span<const Tap> taps, const Visitor& visitor) {
  std::int64_t block_index = -1;
  std::int64_t block_begin = 0;
  for (const Tap& tap : taps) {
    if (block_index < 0 || tap.source_index >= block_begin + kTapBlockSize) {
      ++block_index;
      block_begin = tap.source_index;
    }
    visitor(block_index, block_begin, tap);
  }
}

/// Calls `visitor(group_index, targets, sources)` for each target group of `lon`.
template <typename Visitor>
void visit_groups(const AxisMapping& mapping, IndexRange lon, const Visitor& visitor) {
  for (std::int64_t first = lon.begin; first < lon.end; first += kTargetGroupSize) {
    const IndexRange targets{first, std::min(first + kTargetGroupSize, lon.end)};
    visitor((first - lon.begin) / kTargetGroupSize, targets, mapping.get_source_range(targets));
  }
}

std::optional<std::size_t> find_permutation_shape(const AxisMapping& mapping, IndexRange lon,
                                                  std::int64_t tap_count) {
  std::int64_t column_count = 0;
  visit_groups(mapping, lon, [&](std::int64_t, IndexRange, IndexRange sources) {
    column_count = std::max(column_count, sources.size());
  });
  for (std::size_t index = 0; index < kPermutationShapes.size(); ++index) {
    const PermutationShape& shape = kPermutationShapes[index];
    if (tap_count <= shape.tap_count && column_count <= shape.vector_count * kTargetGroupSize) {
      return index;
    }
  }
  return std::nullopt;
}

void fill_blocks(const AxisMapping& mapping, IndexRange lon, std::int64_t source_begin,
                 const TargetColumns& columns) {
  std::ranges::fill(columns.block_offsets, 0);
  std::ranges::fill(columns.block_weights, 0);
  std::int64_t first_block = 0;
  mapping.visit_targets(lon, [&](std::span<const Tap> taps, std::int64_t shift) {
    visit_tap_blocks(taps, [&](std::int64_t block_index, std::int64_t block_begin, const Tap& tap) {
      const std::int64_t block = first_block + block_index;
      columns.block_offsets[block] = static_cast<std::int32_t>(block_begin + shift - source_begin);
      columns.block_weights[block * kTapBlockSize + tap.source_index - block_begin] += tap.weight;
    });
    first_block += columns.blocks_per_cell;
  });
}

void fill_permutations(const AxisMapping& mapping, IndexRange lon, IndexRange source_lon,
                       std::int64_t tap_count, const TargetColumns& columns) {
  std::ranges::fill(columns.tap_columns, 0);
  std::ranges::fill(columns.tap_weights, 0);
  visit_groups(mapping, lon, [&](std::int64_t group, IndexRange targets, IndexRange sources) {
    // The sources of a group without taps may lie outside the region.
    columns.group_offsets[group] = static_cast<std::int32_t>(
        source_lon.contains(sources.begin) ? sources.begin - source_lon.begin : 0);
    std::int64_t first_element = group * tap_count * kTargetGroupSize;
    mapping.visit_targets(targets, [&](std::span<const Tap> taps, std::int64_t shift) {
      std::int64_t element = first_element++;
      for (const Tap& tap : taps) {
        columns.tap_columns[element] =
            static_cast<std::uint8_t>(tap.source_index + shift - sources.begin);
        columns.tap_weights[element] = tap.weight;
        element += kTargetGroupSize;
      }
    });
  });
}

void fill_word_windows(const AxisMapping& mapping, IndexRange lon, IndexRange source_lon,
                       std::span<WordWindow> windows) {
  visit_groups(mapping, lon, [&](std::int64_t group, IndexRange, IndexRange sources) {
    const IndexRange offsets = source_lon.contains(sources.begin)
                                   ? shift_range(sources, -source_lon.begin)
                                   : IndexRange{0, 1};
    WordWindow& window = windows[group / kTargetGroupsPerWord];
    const std::int64_t index = group % kTargetGroupsPerWord;
    if (index == 0) {
      window = {.byte_offset = static_cast<std::uint32_t>(offsets.begin / kSourceGroupSize / 8)};
    }
    const std::int64_t first_group = std::int64_t{window.byte_offset} * 8;
    const std::int64_t first_bit = offsets.begin / kSourceGroupSize - first_group;
    const std::int64_t last_bit = (offsets.end - 1) / kSourceGroupSize - first_group;
    if (first_bit < 0 || last_bit >= 64) {
      window.truncated_groups |= 1U << index;
    } else {
      window.masks[index] = (UINT64_MAX << first_bit) & (UINT64_MAX >> (63 - last_bit));
    }
  });
}

}  // namespace

TargetColumns allocate_target_columns(const AxisMapping& mapping, IndexRange lon, Arena& arena) {
  TargetColumns columns{.width = lon.size(), .blocks_per_cell = 1};
  std::int64_t tap_count = 0;
  bool has_consecutive_taps = true;
  mapping.visit_targets(lon, [&](std::span<const Tap> taps, std::int64_t) {
    tap_count = std::max(tap_count, std::ssize(taps));
    visit_tap_blocks(taps, [&](std::int64_t block_index, std::int64_t, const Tap& tap) {
      columns.blocks_per_cell = std::max(columns.blocks_per_cell, block_index + 1);
      has_consecutive_taps &= tap.source_index - taps.front().source_index == &tap - taps.data();
    });
  });
  const std::int64_t cell_count = round_up(columns.width, kTargetGroupSize);
  const std::int64_t block_count = cell_count * columns.blocks_per_cell;
  columns.block_offsets = arena.allocate_array<std::int32_t>(block_count);
  columns.block_weights = arena.allocate_array<double>(block_count * kTapBlockSize);
  columns.threshold_factors = arena.allocate_array<double>(cell_count);
  columns.word_windows = arena.allocate_array<WordWindow>(get_row_word_count(columns.width));
  if (has_consecutive_taps) {
    columns.shape_index = find_permutation_shape(mapping, lon, tap_count);
  }
  if (columns.shape_index) {
    const std::int64_t element_count =
        cell_count * kPermutationShapes[*columns.shape_index].tap_count;
    columns.group_offsets = arena.allocate_array<std::int32_t>(cell_count / kTargetGroupSize);
    columns.tap_columns = arena.allocate_array<std::uint8_t>(element_count);
    columns.tap_weights = arena.allocate_array<double>(element_count);
  }
  return columns;
}

void fill_target_columns(const AxisMapping& mapping, std::span<const double> threshold_factors,
                         IndexRange lon, const TargetColumns& columns) {
  const IndexRange source_lon = mapping.get_source_range(lon);
  fill_blocks(mapping, lon, source_lon.begin, columns);
  fill_word_windows(mapping, lon, source_lon, columns.word_windows);
  if (columns.shape_index) {
    fill_permutations(mapping, lon, source_lon, kPermutationShapes[*columns.shape_index].tap_count,
                      columns);
  }
  std::ranges::fill(columns.threshold_factors, 0);
  for (std::int64_t cell = 0; cell < columns.width; ++cell) {
    columns.threshold_factors[cell] =
        threshold_factors[wrap_index(lon.begin + cell, std::ssize(threshold_factors))];
  }
}

}  // namespace nearcut
