#include "filters/regrid/value_bounds.h"

#include <algorithm>

#include "filters/common/deterministic_math.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/regrid/value_bounds.cc"
#include <hwy/foreach_target.h>

#include "filters/common/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

template <typename T>
void extend_by_row(const Column row, const ValueBounds bounds) {
  for (std::size_t first = 0; first < bounds.minima.size(); first += kCellsPerValidityWord) {
    const std::uint64_t bits = row.validity[first / kCellsPerValidityWord];
    for (std::int64_t bit = 0; bits != 0 && bit < kCellsPerValidityWord; bit += kDoubleLaneCount) {
      const std::size_t x = first + bit;
      // Neither selection accepts NaN.
      const DoubleVector values = hn::IfThenElse(
          convert_bits_to_mask(bits >> bit), load_as_doubles(static_cast<const T*>(row.values) + x),
          hn::Set(kDoubles, kNan));
      double* const minima = &bounds.minima[x];
      double* const maxima = &bounds.maxima[x];
      hn::Store(select_smaller(hn::Load(kDoubles, minima), values), kDoubles, minima);
      hn::Store(select_larger(hn::Load(kDoubles, maxima), values), kDoubles, maxima);
    }
  }
}

}  // namespace

void extend_bounds_by_row(const Column& row, const ValueBounds& bounds) {
  (row.type == DataType::float32 ? extend_by_row<float> : extend_by_row<double>)(row, bounds);
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

void extend_value_bounds(const SourceRows& source, const ValueBounds& bounds, bool is_continued) {
  if (!is_continued) {
    std::ranges::fill(bounds.minima, kInfinity);
    std::ranges::fill(bounds.maxima, -kInfinity);
  }
  for (const Tap& tap : source.taps) {
    const Column row = slice_column(
        source.column, (tap.source_index - source.first_index) * std::ssize(bounds.minima));
    NEARCUT_DISPATCH(extend_bounds_by_row)(row, bounds);
  }
}

void clamp_row_means(const ValueBounds& bounds, const AxisMapping& mapping, IndexRange lon,
                     std::int64_t first_source_column, MutableColumn means) {
  std::int64_t x = 0;
  mapping.visit_targets(lon, [&](std::span<const Tap> taps, std::int64_t shift) {
    if (get_bit(means.validity, x)) {
      double minimum = kInfinity;
      double maximum = -kInfinity;
      for (const Tap& tap : taps) {
        const std::int64_t column = tap.source_index + shift - first_source_column;
        minimum = std::min(minimum, bounds.minima[column]);
        maximum = std::max(maximum, bounds.maxima[column]);
      }
      double& mean = static_cast<double*>(means.values)[x];
      mean = std::min(std::max(mean, minimum), maximum);
    }
    ++x;
  });
}

}  // namespace nearcut
#endif
