#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "filters/common/axis_mapping.h"
#include "memory/arena.h"

namespace nearcut {

inline constexpr std::int64_t kTapBlockSize = 4;
/// Target cells without a valid source cell are skipped in groups of one validity byte.
inline constexpr std::int64_t kTargetGroupSize = 8;
inline constexpr std::int64_t kTargetGroupsPerWord = 8;

/// The source groups that the target groups of one validity word read.
struct alignas(64) WordWindow {
  /// For each target group, selects from the 64 bits at `byte_offset` of RowSums::occupied_groups.
  std::array<std::uint64_t, kTargetGroupsPerWord> masks{};
  std::uint32_t byte_offset = 0;
  /// A bit for each target group that also reads other source groups, and is never skipped.
  std::uint32_t truncated_groups = 0;
};

/// Bounds under which a target group's taps are permutations of a few vectors of source columns.
struct PermutationShape {
  /// The source columns of a group lie in this many consecutive vectors of kTargetGroupSize.
  std::int64_t vector_count = 0;
  /// The taps of a cell are at most this many consecutive source columns.
  std::int64_t tap_count = 0;
};

/// In order of cost.
inline constexpr auto kPermutationShapes =
    std::to_array<PermutationShape>({{1, 2}, {2, 2}, {2, 3}});

/// The longitude weights of a row of target cells. All arrays are padded with zeros to a multiple
/// of kTargetGroupSize cells.
struct TargetColumns {
  std::int64_t width = 0;
  /// Each cell has the same number of blocks, and a block holds the weights of kTapBlockSize
  /// consecutive source columns.
  std::int64_t blocks_per_cell = 0;
  /// For each block, the offset of its first source column.
  std::span<std::int32_t> block_offsets;
  std::span<double> block_weights;
  std::span<double> threshold_factors;
  std::span<WordWindow> word_windows;

  /// An index into kPermutationShapes. If it is set, the arrays below hold the same weights again.
  std::optional<std::size_t> shape_index;
  /// For each group, the offset of its first source column.
  std::span<std::int32_t> group_offsets;
  /// Indexed by group, tap and cell. A column is relative to the offset of its group.
  std::span<std::uint8_t> tap_columns;
  std::span<double> tap_weights;
};

[[nodiscard]] TargetColumns allocate_target_columns(const AxisMapping& mapping, IndexRange lon,
                                                    Arena& arena);

/// `threshold_factors` has an element for each target of `mapping`.
void fill_target_columns(const AxisMapping& mapping, std::span<const double> threshold_factors,
                         IndexRange lon, const TargetColumns& columns);

}  // namespace nearcut
