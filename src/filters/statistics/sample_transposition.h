#pragma once

#include <cstdint>
#include <span>

#include "filters/common/columns.h"

namespace nearcut {

/// The cells of one validity byte.
inline constexpr std::int64_t kTransposedCellCount = 8;

struct SamplePacking {
  double scale;
  double offset;
};

/// The packed samples of kTransposedCellCount adjacent cells.
struct SampleBlock {
  DataType type = DataType::float64;
  const void* values = nullptr;
  const std::uint8_t* validity = nullptr;
  /// In cells; a multiple of kTransposedCellCount.
  std::int64_t sample_stride = 0;
  /// One element per sample.
  std::span<const SamplePacking> packings;
};

/// Writes the decoded samples of cell i from series[i * series_stride] on. A missing sample is
/// kNan, whatever its stored bits. Returns a bit for each cell that has a valid sample.
std::uint64_t transpose_samples(const SampleBlock& block, double* series,
                                std::int64_t series_stride);

}  // namespace nearcut
