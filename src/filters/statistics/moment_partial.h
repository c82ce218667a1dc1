#pragma once

#include <vector>

#include "filters/statistics/moment_accumulator.h"

namespace nearcut {

/// The layout of a reducer's partial: one accumulator per variable.
struct MomentPartialLayout {
  std::size_t variable_count = 0;
  std::span<const Moment> moments;
  bool is_weighted = false;
  std::int64_t row_count = 0;
  std::int64_t width = 0;

  [[nodiscard]] std::size_t measure_bytes() const {
    Arena arena;
    std::ignore = allocate_moments(moments, is_weighted, row_count, width, arena);
    return variable_count * arena.get_used_bytes();
  }

  [[nodiscard]] std::vector<MomentAccumulator> view_accumulators(MutableByteSpan partial) const {
    Arena arena(partial);
    std::vector<MomentAccumulator> accumulators(variable_count);
    for (MomentAccumulator& accumulator : accumulators) {
      accumulator = allocate_moments(moments, is_weighted, row_count, width, arena);
    }
    return accumulators;
  }

  /// The caller only reads the accumulators.
  [[nodiscard]] std::vector<MomentAccumulator> view_constant_accumulators(ByteSpan partial) const {
    return view_accumulators({const_cast<std::byte*>(partial.data()), partial.size()});
  }

  void merge_partials(MutableByteSpan left, ByteSpan right) const {
    const auto left_accumulators = view_accumulators(left);
    const auto right_accumulators = view_constant_accumulators(right);
    for (std::size_t index = 0; index < variable_count; ++index) {
      merge_moments(left_accumulators[index], right_accumulators[index]);
    }
  }
};

}  // namespace nearcut
