#include "filters/space/span_moments.h"

#include <algorithm>

#include "filters/common/deterministic_math.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/space/span_moments.cc"
#include <hwy/foreach_target.h>

#include "filters/common/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

/// One vector of each array of LaneMoments.
struct LaneVectors {
  DoubleVector weights;
  DoubleVector sums;
  DoubleVector minima;
  DoubleVector maxima;
  DoubleVector running_means;
  DoubleVector squared_deviations;

  /// Calls `visitor(vector, array)` for each array in use.
  template <bool kHasDeviations, typename Visitor>
  HWY_INLINE void visit_arrays(LaneMoments& lanes, const Visitor& visitor) {
    visitor(weights, lanes.weights);
    visitor(sums, lanes.sums);
    visitor(minima, lanes.minima);
    visitor(maxima, lanes.maxima);
    if constexpr (kHasDeviations) {
      visitor(running_means, lanes.running_means);
      visitor(squared_deviations, lanes.squared_deviations);
    }
  }

  template <bool kHasDeviations>
  HWY_INLINE void add_samples(DoubleMask mask, DoubleVector values, DoubleVector factors) {
    weights = hn::Add(weights, hn::IfThenElseZero(mask, factors));
    sums = hn::Add(sums, hn::IfThenElseZero(mask, hn::Mul(factors, values)));
    minima = hn::IfThenElse(hn::And(mask, hn::Lt(values, minima)), values, minima);
    maxima = hn::IfThenElse(hn::And(mask, hn::Gt(values, maxima)), values, maxima);
    if constexpr (kHasDeviations) {
      mask = hn::And(mask, hn::Gt(factors, hn::Zero(kDoubles)));
      const DoubleVector deviations = hn::Sub(values, running_means);
      running_means = hn::Add(
          running_means, hn::IfThenElseZero(mask, hn::Mul(deviations, hn::Div(factors, weights))));
      squared_deviations = hn::Add(
          squared_deviations, hn::IfThenElseZero(mask, hn::Mul(hn::Mul(factors, deviations),
                                                               hn::Sub(values, running_means))));
    }
  }
};

template <typename T, bool kHasDeviations>
void accumulate_typed_spans(const Buffer& buffer, const Column& column,
                            std::span<const RowSpan> spans, const SpanWeights& weights,
                            LaneMoments& lanes) {
  constexpr std::int64_t kVectorCount = LaneMoments::kLaneCount / kDoubleLaneCount;
  LaneVectors vectors[kVectorCount];
#pragma GCC unroll 8
  for (std::int64_t index = 0; index < kVectorCount; ++index) {
    vectors[index].visit_arrays<kHasDeviations>(
        lanes, [&](DoubleVector& vector, auto& array)
                   HWY_ATTR { vector = hn::Load(kDoubles, &array[index * kDoubleLaneCount]); });
  }
  const std::int64_t row_stride = buffer.get_row_stride();
  std::int32_t count = lanes.count;
  for (const RowSpan& span : spans) {
    if (span.row >= buffer.lat.end) {
      break;
    }
    const IndexRange cells =
        shift_range(intersect_ranges({span.begin, span.end}, buffer.lon), -buffer.lon.begin);
    const std::int64_t row = span.row - buffer.lat.begin;
    const T* values = static_cast<const T*>(column.values) + row * row_stride;
    const auto* validity =
        reinterpret_cast<const std::uint8_t*>(column.validity) + row * row_stride / 8;
    const double* cell_factors = weights.cell_factors + row * weights.cell_row_stride;
    const DoubleVector row_factor = hn::Set(kDoubles, weights.row_factors[span.row]);
    std::uint64_t inside_bits = 0xff << (cells.begin & 7);
    for (std::int64_t x = cells.empty() ? cells.end : cells.begin & ~7; x < cells.end; x += 8) {
      const std::uint64_t bits = validity[x >> 3] & std::exchange(inside_bits, 0xff) &
                                 (0xff >> std::max<std::int64_t>(x + 8 - cells.end, 0));
      count += static_cast<std::int32_t>(hwy::PopCount(bits));
#pragma GCC unroll 8
      for (std::int64_t index = 0; index < kVectorCount; ++index) {
        const std::int64_t offset = index * kDoubleLaneCount;
        vectors[index].add_samples<kHasDeviations>(
            convert_bits_to_mask(bits >> offset),
            apply_packing(load_as_doubles(values + x + offset), column.scale, column.offset),
            hn::Mul(row_factor, hn::LoadU(kDoubles, cell_factors + x + offset)));
      }
    }
  }
  lanes.count = count;
#pragma GCC unroll 8
  for (std::int64_t index = 0; index < kVectorCount; ++index) {
    vectors[index].visit_arrays<kHasDeviations>(
        lanes, [&](DoubleVector& vector, auto& array)
                   HWY_ATTR { hn::Store(vector, kDoubles, &array[index * kDoubleLaneCount]); });
  }
}

}  // namespace

void accumulate_spans(const Buffer& buffer, const Column& column, std::span<const RowSpan> spans,
                      const SpanWeights& weights, bool has_deviations, LaneMoments& lanes) {
  visit_data_type(column.type, [&]<typename T>(T) {
    (has_deviations ? accumulate_typed_spans<T, true>
                    : accumulate_typed_spans<T, false>)(buffer, column, spans, weights, lanes);
  });
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

void reset_lanes(LaneMoments& lanes) {
  lanes = {};
  lanes.minima.fill(kInfinity);
  lanes.maxima.fill(-kInfinity);
}

void accumulate_spans(const Buffer& buffer, const Column& column, std::span<const RowSpan> spans,
                      const SpanWeights& weights, bool has_deviations, LaneMoments& lanes) {
  NEARCUT_DISPATCH(accumulate_spans)(buffer, column, spans, weights, has_deviations, lanes);
}

SampleTotal fold_lanes(const LaneMoments& lanes) {
  SampleTotal total{.count = lanes.count, .minimum = kInfinity, .maximum = -kInfinity};
  for (std::size_t lane = 0; lane < LaneMoments::kLaneCount; ++lane) {
    total.weight += lanes.weights[lane];
    total.sum += lanes.sums[lane];
    total.minimum = std::min(total.minimum, lanes.minima[lane]);
    total.maximum = std::max(total.maximum, lanes.maxima[lane]);
  }
  total.has_equal_samples = total.maximum - total.minimum == 0;
  total.mean = total.has_equal_samples ? total.minimum : total.sum / total.weight;
  for (std::size_t lane = 0; lane < LaneMoments::kLaneCount; ++lane) {
    const double deviation = lanes.running_means[lane] - total.mean;
    total.squared_deviations +=
        lanes.squared_deviations[lane] + lanes.weights[lane] * deviation * deviation;
  }
  return total;
}

}  // namespace nearcut
#endif
