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
    minima = hn::IfThenElse(mask, hn::Min(values, minima), minima);
    maxima = hn::IfThenElse(mask, hn::Max(values, maxima), maxima);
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

constexpr std::int64_t kVectorCount = LaneMoments::kLaneCount / kDoubleLaneCount;

/// Returns the number of valid cells.
template <typename T, bool kHasDeviations>
HWY_INLINE std::int32_t add_span(const Buffer& buffer, const Column& column, const RowSpan& span,
                                 const SpanWeights& weights, LaneVectors* vectors) {
  const IndexRange cells =
      shift_range(intersect_ranges({span.begin, span.end}, buffer.lon), -buffer.lon.begin);
  const std::int64_t row = span.row - buffer.lat.begin;
  const std::int64_t row_stride = buffer.get_row_stride();
  const T* values = static_cast<const T*>(column.values) + row * row_stride;
  const std::uint64_t* validity = column.validity + row * (row_stride >> 6);
  const double* cell_factors = weights.cell_factors + row * weights.cell_row_stride;
  const DoubleVector row_factor = hn::Set(kDoubles, weights.row_factors[span.row]);
  // The groups of 8 cells begin with the span, unless the last one would then pass the row.
  const std::int64_t first_x = std::min(cells.begin, row_stride - ((cells.size() + 7) & ~7));
  std::uint64_t inside_bits = ~std::uint64_t{0} << ((cells.begin - first_x) & 7);
  std::int32_t count = 0;
  for (std::int64_t word_x = first_x; word_x < cells.end && !cells.empty(); word_x += 64) {
    const std::int64_t last_x = std::min(word_x + 63, cells.end - 1);
    const std::uint64_t upper_bits = validity[last_x >> 6] << 1 << (63 - (word_x & 63));
    std::uint64_t bits = (validity[word_x >> 6] >> (word_x & 63) | upper_bits) &
                         std::exchange(inside_bits, ~std::uint64_t{0}) &
                         ~std::uint64_t{0} >> (63 - (last_x - word_x));
    count += static_cast<std::int32_t>(hwy::PopCount(bits));
    for (std::int64_t x = word_x; bits != 0; x += 8, bits >>= 8) {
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
  return count;
}

template <typename T, bool kHasDeviations>
void accumulate_typed_spans(const Buffer buffer, const Column column,
                            std::span<const RegionPart> parts, const SpanWeights weights,
                            std::span<LaneMoments> all_lanes) {
  LaneMoments empty_lanes{};
  empty_lanes.minima.fill(kInfinity);
  empty_lanes.maxima.fill(-kInfinity);
  for (const RegionPart& part : parts) {
    LaneMoments& lanes = all_lanes[part.lanes_index];
    LaneMoments& previous = part.is_first ? empty_lanes : lanes;
    LaneVectors vectors[kVectorCount];
#pragma GCC unroll 8
    for (std::int64_t index = 0; index < kVectorCount; ++index) {
      vectors[index].visit_arrays<kHasDeviations>(
          previous, [&](DoubleVector& vector, auto& array) HWY_ATTR {
            vector = hn::Load(kDoubles, &array[index * kDoubleLaneCount]);
          });
    }
    std::int32_t count = previous.count;
    for (auto span = part.spans.begin(); span != part.spans.end() && span->row < buffer.lat.end;
         ++span) {
      count += add_span<T, kHasDeviations>(buffer, column, *span, weights, vectors);
    }
    lanes.count = count;
#pragma GCC unroll 8
    for (std::int64_t index = 0; index < kVectorCount; ++index) {
      vectors[index].visit_arrays<kHasDeviations>(
          lanes, [&](DoubleVector& vector, auto& array)
                     HWY_ATTR { hn::Store(vector, kDoubles, &array[index * kDoubleLaneCount]); });
    }
  }
}

}  // namespace

void accumulate_spans(const Buffer& buffer, const Column& column, std::span<const RegionPart> parts,
                      const SpanWeights& weights, bool has_deviations,
                      std::span<LaneMoments> lanes) {
  visit_data_type(column.type, [&]<typename T>(T) {
    (has_deviations ? accumulate_typed_spans<T, true>
                    : accumulate_typed_spans<T, false>)(buffer, column, parts, weights, lanes);
  });
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {
namespace {

template <typename Function>
double combine_lanes(const LaneMoments::Lanes& lanes, const Function& combine) {
  return combine(combine(combine(lanes[0], lanes[2]), combine(lanes[4], lanes[6])),
                 combine(combine(lanes[1], lanes[3]), combine(lanes[5], lanes[7])));
}

}  // namespace

void accumulate_spans(const Buffer& buffer, const Column& column, std::span<const RegionPart> parts,
                      const SpanWeights& weights, bool has_deviations,
                      std::span<LaneMoments> lanes) {
  NEARCUT_DISPATCH(accumulate_spans)(buffer, column, parts, weights, has_deviations, lanes);
}

SampleTotal fold_lanes(const LaneMoments& lanes, bool has_deviations) {
  // Adding 0 removes the sign of a zero, in which instruction sets differ.
  SampleTotal total{
      .count = lanes.count,
      .weight = combine_lanes(lanes.weights, std::plus()),
      .sum = combine_lanes(lanes.sums, std::plus()),
      .minimum =
          combine_lanes(lanes.minima, [](double a, double b) { return a < b ? a : b; }) + 0.0,
      .maximum =
          combine_lanes(lanes.maxima, [](double a, double b) { return a > b ? a : b; }) + 0.0};
  total.has_equal_samples = total.maximum - total.minimum == 0;
  total.mean = total.has_equal_samples ? total.minimum : total.sum / total.weight;
  for (std::size_t lane = 0; lane < LaneMoments::kLaneCount && has_deviations; ++lane) {
    const double deviation = lanes.running_means[lane] - total.mean;
    total.squared_deviations +=
        lanes.squared_deviations[lane] + lanes.weights[lane] * deviation * deviation;
  }
  return total;
}

}  // namespace nearcut
#endif
