#include "filters/statistics/sample_transposition.h"

#include "filters/common/deterministic_math.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/statistics/sample_transposition.cc"
#include <hwy/foreach_target.h>

#include "filters/common/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

constexpr std::int64_t kWidth = kTransposedCellCount;

/// Transposes kSampleCount samples from `first_sample` on, and returns their validity bits.
template <std::int64_t kSampleCount, typename T>
HWY_INLINE std::uint64_t transpose_tile(const SampleBlock& block, std::int64_t first_sample,
                                        double* HWY_RESTRICT series, std::int64_t series_stride) {
  alignas(64) std::array<double, kSampleCount * kWidth> tile;
  std::uint64_t valid_cells = 0;
#pragma GCC unroll 8
  for (std::int64_t sample = 0; sample < kSampleCount; ++sample) {
    const std::size_t index = (first_sample + sample) * block.sample_stride;
    const T* stored = static_cast<const T*>(block.values) + index;
    const std::uint64_t bits = block.validity[index / kWidth];
    const auto [scale, offset] = block.packings[first_sample + sample];
    // Samples are too far apart for the processor's prefetcher. A later block needs this line.
    __builtin_prefetch(stored + 64 / sizeof(T), /*rw=*/0, /*locality=*/2);
    valid_cells |= bits;
    for (std::int64_t cell = 0; cell < kWidth; cell += kDoubleLaneCount) {
      hn::Store(hn::IfThenElse(convert_bits_to_mask(bits >> cell),
                               apply_packing(load_as_doubles(stored + cell), scale, offset),
                               hn::Set(kDoubles, kNan)),
                kDoubles, &tile[sample * kWidth + cell]);
    }
  }
#pragma GCC unroll 8
  for (std::int64_t cell = 0; cell < kWidth; ++cell) {
#pragma GCC unroll 8
    for (std::int64_t sample = 0; sample < kSampleCount; ++sample) {
      series[cell * series_stride + first_sample + sample] = tile[sample * kWidth + cell];
    }
  }
  return valid_cells;
}

template <typename T>
std::uint64_t transpose_typed_samples(const SampleBlock block, double* series,
                                      std::int64_t series_stride) {
  std::uint64_t valid_cells = 0;
  std::int64_t sample = 0;
  for (; sample + kWidth <= std::ssize(block.packings); sample += kWidth) {
    valid_cells |= transpose_tile<kWidth, T>(block, sample, series, series_stride);
  }
  for (; sample < std::ssize(block.packings); ++sample) {
    valid_cells |= transpose_tile<1, T>(block, sample, series, series_stride);
  }
  return valid_cells;
}

}  // namespace

std::uint64_t transpose_samples(const SampleBlock& block, double* series,
                                std::int64_t series_stride) {
  return visit_data_type(block.type, [&]<typename T>(T) {
    return transpose_typed_samples<T>(block, series, series_stride);
  });
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

std::uint64_t transpose_samples(const SampleBlock& block, double* series,
                                std::int64_t series_stride) {
  return NEARCUT_DISPATCH(transpose_samples)(block, series, series_stride);
}

}  // namespace nearcut
#endif
