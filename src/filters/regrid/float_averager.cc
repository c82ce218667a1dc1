#include <algorithm>

#include "filters/regrid/float_kernels.h"
#include "filters/regrid/row_averager.h"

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

TargetColumns allocate_target_columns(const AxisMapping& mapping, IndexRange lon, Arena& arena) {
  TargetColumns columns{.width = lon.size(), .blocks_per_cell = 1};
  mapping.visit_targets(lon, [&](std::span<const Tap> taps, std::int64_t) {
    visit_tap_blocks(taps, [&](std::int64_t block_index, std::int64_t, const Tap&) {
      columns.blocks_per_cell = std::max(columns.blocks_per_cell, block_index + 1);
    });
  });
  const std::int64_t cell_count = round_up(columns.width, kTargetGroupSize);
  const std::int64_t block_count = cell_count * columns.blocks_per_cell;
  columns.block_offsets = arena.allocate_array<std::int32_t>(block_count);
  columns.block_weights = arena.allocate_array<double>(block_count * kTapBlockSize);
  columns.threshold_factors = arena.allocate_array<double>(cell_count);
  columns.group_windows = arena.allocate_array<GroupWindow>(cell_count / kTargetGroupSize);
  return columns;
}

/// `source_columns` are offsets in the source region.
GroupWindow make_group_window(IndexRange source_columns) {
  if (source_columns.empty()) {
    return {};
  }
  const std::int64_t first_group = source_columns.begin / kSourceGroupSize;
  const std::int64_t byte_offset = first_group / 8;
  const std::int64_t last_bit = (source_columns.end - 1) / kSourceGroupSize - byte_offset * 8;
  if (last_bit >= 64) {
    return {.is_truncated = true};
  }
  return {.mask = (UINT64_MAX << first_group % 8) & (UINT64_MAX >> (63 - last_bit)),
          .byte_offset = static_cast<std::uint32_t>(byte_offset)};
}

void fill_target_columns(const RegridWeights& weights, IndexRange lon, IndexRange source_lon,
                         const TargetColumns& columns) {
  std::ranges::fill(columns.block_offsets, 0);
  std::ranges::fill(columns.block_weights, 0);
  weights.copy_threshold_factors(lon.begin, columns.threshold_factors);
  std::int64_t cell = 0;
  weights.mapping.lon.visit_targets(lon, [&](std::span<const Tap> taps, std::int64_t shift) {
    visit_tap_blocks(taps, [&](std::int64_t block_index, std::int64_t block_begin, const Tap& tap) {
      const std::int64_t block = cell * columns.blocks_per_cell + block_index;
      columns.block_offsets[block] =
          static_cast<std::int32_t>(block_begin + shift - source_lon.begin);
      columns.block_weights[block * kTapBlockSize + tap.source_index - block_begin] += tap.weight;
    });
    ++cell;
  });
  for (std::int64_t group = 0; group < std::ssize(columns.group_windows); ++group) {
    const std::int64_t first = lon.begin + group * kTargetGroupSize;
    const IndexRange sources = intersect_ranges(
        source_lon, weights.mapping.lon.get_source_range(
                        {first, std::clamp(lon.end, first, first + kTargetGroupSize)}));
    columns.group_windows[group] =
        make_group_window({sources.begin - source_lon.begin, sources.end - source_lon.begin});
  }
}

class FloatAverager final : public RowAverager {
 public:
  explicit FloatAverager(const RegridWeights& weights) : weights_(weights) {}

  void allocate_scratch(IndexRange lon, std::int64_t slot_count, Arena& arena) override {
    source_lon_ = weights_.mapping.lon.get_source_range(lon);
    columns_ = allocate_target_columns(weights_.mapping.lon, lon, arena);
    arrays_ = arena.allocate_array<double>(slot_count * 2 * get_array_size());
    occupied_groups_ =
        arena.allocate_array<std::uint64_t>(slot_count * get_group_word_count(source_lon_.size()));
  }

  void init_scratch(IndexRange lon) override {
    fill_target_columns(weights_, lon, source_lon_, columns_);
    std::ranges::fill(arrays_, 0);
    std::ranges::fill(occupied_groups_, 0);
  }

  void add_rows(const SourceRows& source, std::int64_t slot_index, const MeanRow* output) override {
    double* values = &arrays_[slot_index * 2 * get_array_size()];
    const RowSums sums{values, values + get_array_size(),
                       &occupied_groups_[slot_index * get_group_word_count(source_lon_.size())],
                       source_lon_.size()};
    accumulate_source_rows(source, sums);
    if (output != nullptr) {
      compute_row_means(sums, columns_, source.column.type, *output);
    }
  }

 private:
  [[nodiscard]] std::int64_t get_array_size() const {
    return get_row_stride(source_lon_.size()) + kSourceGroupSize;
  }

  const RegridWeights& weights_;
  IndexRange source_lon_;
  TargetColumns columns_;
  std::span<double> arrays_;
  std::span<std::uint64_t> occupied_groups_;
};

}  // namespace

std::unique_ptr<RowAverager> create_float_averager(const RegridWeights& weights) {
  return std::make_unique<FloatAverager>(weights);
}

}  // namespace nearcut
