#include "filters/statistics/selection_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/statistics/selection_kernels.cc"
#include <hwy/foreach_target.h>

#include "filters/common/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {

void extend_cell_ranges(std::span<const double> values, double* minima, double* maxima) {
  for (std::size_t x = 0; x < values.size(); x += kDoubleLaneCount) {
    const DoubleVector samples = hn::Load(kDoubles, &values[x]);
    hn::Store(select_smaller(hn::Load(kDoubles, minima + x), samples), kDoubles, minima + x);
    hn::Store(select_larger(hn::Load(kDoubles, maxima + x), samples), kDoubles, maxima + x);
  }
}

void compute_linear_bins(std::span<const double> values, const double* scales,
                         const double* offsets, std::uint8_t* bins, std::uint64_t* selection) {
  const hn::Rebind<std::int32_t, DoubleTag> integer_tag;
  const hn::Rebind<std::uint8_t, DoubleTag> bin_tag;
  for (std::size_t first = 0; first < values.size(); first += kCellsPerValidityWord) {
    *selection++ = compute_bitmap_word(kDoubles, [&](std::int64_t cell) HWY_ATTR {
      const std::size_t x = first + cell;
      const DoubleVector samples = hn::Load(kDoubles, &values[x]);
      const DoubleVector positions = hn::Add(hn::Mul(samples, hn::Load(kDoubles, scales + x)),
                                             hn::Load(kDoubles, offsets + x));
      const DoubleVector clamped = select_smaller(hn::Set(kDoubles, kRadixBinCount - 1),
                                                  select_larger(hn::Zero(kDoubles), positions));
      hn::Store(hn::DemoteTo(bin_tag, hn::DemoteTo(integer_tag, clamped)), bin_tag, bins + x);
      return hn::Eq(samples, samples);
    });
  }
}

void select_in_cell_ranges(std::span<const double> values, const double* minima,
                           const double* maxima, std::uint64_t* selection) {
  for (std::size_t first = 0; first < values.size(); first += kCellsPerValidityWord) {
    *selection++ = compute_bitmap_word(kDoubles, [&](std::int64_t cell) HWY_ATTR {
      const DoubleVector samples = hn::LoadU(kDoubles, &values[first + cell]);
      return hn::And(hn::Ge(samples, hn::LoadU(kDoubles, minima + first + cell)),
                     hn::Le(samples, hn::LoadU(kDoubles, maxima + first + cell)));
    });
  }
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

void extend_cell_ranges(std::span<const double> values, double* minima, double* maxima) {
  NEARCUT_DISPATCH(extend_cell_ranges)(values, minima, maxima);
}

void compute_linear_bins(std::span<const double> values, const double* scales,
                         const double* offsets, std::uint8_t* bins, std::uint64_t* selection) {
  NEARCUT_DISPATCH(compute_linear_bins)(values, scales, offsets, bins, selection);
}

void select_in_cell_ranges(std::span<const double> values, const double* minima,
                           const double* maxima, std::uint64_t* selection) {
  NEARCUT_DISPATCH(select_in_cell_ranges)(values, minima, maxima, selection);
}

}  // namespace nearcut
#endif
