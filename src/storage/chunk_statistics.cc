#include "storage/chunk_statistics.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <utility>

#include "base/simd_target.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "storage/chunk_statistics.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

template <typename T>
ValueBits to_bits(T value) {
  ValueBits bits = 0;
  std::memcpy(&bits, &value, sizeof(value));
  return bits;
}

/// Returns the minimum and the maximum of the values for which `is_included` is true. Without such
/// a value, the minimum exceeds the maximum. `is_included` accepts scalars and vectors.
template <typename T, typename Predicate>
std::pair<T, T> find_extremes(std::span<const T> values, const Predicate& is_included) {
  using Limits = std::numeric_limits<T>;
  using Vector [[gnu::vector_size(HWY_MIN(HWY_MAX_BYTES, 64))]] = T;
  constexpr std::size_t kLaneCount = sizeof(Vector) / sizeof(T);
  static constexpr T kHighest = Limits::has_infinity ? Limits::infinity() : Limits::max();
  static constexpr T kLowest = Limits::has_infinity ? -Limits::infinity() : Limits::lowest();
  const auto update_extremes = [&]<typename V>(V value, V& minimum, V& maximum) {
    const V low = is_included(value) ? value : static_cast<V>(V{} + kHighest);
    const V high = is_included(value) ? value : static_cast<V>(V{} + kLowest);
    minimum = low < minimum ? low : minimum;
    maximum = high > maximum ? high : maximum;
  };

  Vector minima = Vector{} + kHighest;
  Vector maxima = Vector{} + kLowest;
  for (; values.size() >= kLaneCount; values = values.subspan(kLaneCount)) {
    Vector vector;
    std::memcpy(&vector, values.data(), sizeof(vector));
    update_extremes(vector, minima, maxima);
  }
  T minimum = kHighest;
  T maximum = kLowest;
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    minimum = std::min(minimum, T{minima[lane]});
    maximum = std::max(maximum, T{maxima[lane]});
  }
  for (const T value : values) {
    update_extremes(value, minimum, maximum);
  }
  // Adding zero removes the sign of a zero, which depends on the vector width.
  return {minimum + T{}, maximum + T{}};
}

template <typename T>
ChunkStatistics compute_typed_statistics(std::span<const T> values) {
  if (std::memcmp(values.data(), values.data() + 1, values.size_bytes() - sizeof(T)) == 0) {
    const ValueBits bits = to_bits(values[0]);
    return {true, bits, bits, bits, bits};
  }
  const std::pair<T, T> outer = find_extremes(values, [](auto) { return true; });
  std::pair<T, T> inner = find_extremes(
      values, [&](auto value) { return (value > outer.first) & (value < outer.second); });
  if (inner.first > inner.second) {
    inner = {outer.first, outer.first};
  }
  return {false, to_bits(outer.first), to_bits(inner.first), to_bits(inner.second),
          to_bits(outer.second)};
}

}  // namespace

ChunkStatistics compute_chunk_statistics(DataType type, ByteSpan values) {
  return visit_data_type(type, [&]<typename T>(T) {
    return compute_typed_statistics<T>(
        {reinterpret_cast<const T*>(values.data()), values.size() / sizeof(T)});
  });
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {
namespace {

double to_double(ValueBits bits, DataType type) {
  return visit_data_type(type, [&](auto value) {
    std::memcpy(&value, &bits, sizeof(value));
    return static_cast<double>(value);
  });
}

/// Tests the stored values from `low` to `high`. Decoding is monotonic, so the ends decide. A
/// comparison with NaN leaves the answer true.
bool may_range_satisfy(double low, double high, const Packing& packing,
                       const ValueConstraint& constraint) {
  if (high < packing.valid_min || low > packing.valid_max) {
    return false;
  }
  const double first = low * packing.scale + packing.offset;
  const double last = high * packing.scale + packing.offset;
  return !(first < constraint.inclusive_min && last < constraint.inclusive_min) &&
         !(first > constraint.inclusive_max && last > constraint.inclusive_max);
}

bool is_certainly_missing(double value, DataType type, const Packing& packing) {
  // Distinct int64 values from 2^53 on convert to the same double.
  const bool is_exact = type != DataType::int64 || std::abs(value) < 0x1p53;
  return is_exact && packing.is_missing_value(value);
}

}  // namespace

ChunkStatistics compute_chunk_statistics(DataType type, ByteSpan values) {
  return NEARCUT_DISPATCH(compute_chunk_statistics)(type, values);
}

bool may_satisfy_constraint(const ChunkStatistics& statistics, DataType type,
                            const Packing& packing, const ValueConstraint& constraint) {
  const auto may_satisfy = [&](ValueBits low_bits, ValueBits high_bits) {
    const double low = to_double(low_bits, type);
    return !(low_bits == high_bits && is_certainly_missing(low, type, packing)) &&
           may_range_satisfy(low, to_double(high_bits, type), packing, constraint);
  };
  return may_satisfy(statistics.maximum, statistics.maximum) ||
         may_satisfy(statistics.minimum, statistics.minimum) ||
         may_satisfy(statistics.inner_minimum, statistics.inner_maximum);
}

}  // namespace nearcut
#endif
