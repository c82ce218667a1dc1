#include "filters/common/column_kernels.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "grid/int64_fill_value.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/common/column_kernels.cc"
#include <hwy/foreach_target.h>

#include "filters/common/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

template <bool kFillsMissing, typename T>
void unpack_values(const Column column, double missing_value, std::span<double> output) {
  const T* values = static_cast<const T*>(column.values);
  const DoubleVector missing_values = hn::Set(kDoubles, missing_value);
  for (std::size_t first = 0; first < output.size(); first += kCellsPerValidityWord) {
    const std::uint64_t bits = kFillsMissing ? column.validity[first / kCellsPerValidityWord] : 0;
#pragma GCC unroll 16
    for (std::int64_t cell = 0; cell < kCellsPerValidityWord; cell += kDoubleLaneCount) {
      auto decoded =
          apply_packing(load_as_doubles(values + first + cell), column.scale, column.offset);
      if constexpr (kFillsMissing) {
        decoded = hn::IfThenElse(convert_bits_to_mask(bits >> cell), decoded, missing_values);
      }
      hn::StoreU(decoded, kDoubles, &output[first + cell]);
    }
  }
}

template <typename T>
void widen_integers(const T* HWY_RESTRICT values, std::int64_t* HWY_RESTRICT output,
                    std::size_t word_count) {
#pragma omp simd
  for (std::size_t cell = 0; cell < word_count * kCellsPerValidityWord; ++cell) {
    if constexpr (std::is_integral_v<T>) {
      output[cell] = values[cell];
    } else {
      output[cell] = std::abs(values[cell]) < 0x1p63 ? static_cast<std::int64_t>(values[cell]) : 0;
    }
  }
}

/// Returns the value of type T that is nearest to `value`, which is integral if T is.
template <typename T>
T convert_saturating(double value) {
  using Limits = std::numeric_limits<T>;
  if constexpr (std::is_integral_v<T>) {
    if (!(value < static_cast<double>(Limits::max()))) {
      return Limits::max();
    }
    return static_cast<T>(std::max(value, static_cast<double>(Limits::min())));
  } else {
    return static_cast<T>(value);
  }
}

/// A ValueRange in the type of a column.
template <typename T>
struct TypedRange {
  T minimum;
  T maximum;

  [[nodiscard]] bool contains(double value) const {
    const T converted = convert_saturating<T>(value);
    return static_cast<double>(converted) == value && minimum <= converted && converted <= maximum;
  }
};

/// Returns nullopt if `range` holds no value of type T.
template <typename T>
std::optional<TypedRange<T>> convert_range(ValueRange range) {
  TypedRange<T> typed;
  if constexpr (std::is_integral_v<T>) {
    typed = {convert_saturating<T>(std::ceil(range.inclusive_min)),
             convert_saturating<T>(std::floor(range.inclusive_max))};
  } else {
    typed = {static_cast<T>(range.inclusive_min), static_cast<T>(range.inclusive_max)};
    if (typed.minimum < range.inclusive_min) {
      typed.minimum = std::nextafter(typed.minimum, std::numeric_limits<T>::infinity());
    }
    if (typed.maximum > range.inclusive_max) {
      typed.maximum = std::nextafter(typed.maximum, -std::numeric_limits<T>::infinity());
    }
  }
  return range.contains(static_cast<double>(typed.minimum)) ? std::optional(typed) : std::nullopt;
}

/// Selects the valid cells for which `is_rejected(vector)` is false.
template <typename T, typename Predicate>
HWY_INLINE void reject_cells(const Column& column, std::span<std::uint64_t> output,
                             const Predicate& is_rejected) {
  const VectorTag<T> tag;
  const T* values = static_cast<const T*>(column.values);
  const std::uint64_t* validity = column.validity;
  for (std::size_t word = 0; word < output.size(); ++word, values += kCellsPerValidityWord) {
    output[word] = validity[word] & ~compute_bitmap_word(tag, [&](std::int64_t cell) HWY_ATTR {
                     return is_rejected(hn::Load(tag, values + cell));
                   });
  }
}

template <bool kHasExcludedValue, typename T>
void select_typed_range(const Column& column, TypedRange<T> range, T excluded_value,
                        std::span<std::uint64_t> output) {
  if constexpr (std::is_integral_v<T>) {
    // A wrapping addition moves the minimum to the smallest signed value, so that one signed
    // comparison tests both bounds.
    using Signed = std::make_signed_t<T>;
    const VectorTag<Signed> tag;
    const std::uint64_t bias = static_cast<std::uint64_t>(std::numeric_limits<Signed>::min()) -
                               static_cast<std::uint64_t>(range.minimum);
    const auto biases = hn::Set(tag, static_cast<Signed>(bias));
    const auto maxima = hn::Set(tag, static_cast<Signed>(range.maximum + bias));
    const auto excluded = hn::Set(tag, static_cast<Signed>(excluded_value));
    reject_cells<Signed>(column, output, [&](auto values) HWY_ATTR {
      const auto is_outside = hn::Gt(hn::Add(values, biases), maxima);
      return kHasExcludedValue ? hn::Or(is_outside, hn::Eq(values, excluded)) : is_outside;
    });
  } else {
    const VectorTag<T> tag;
    reject_cells<T>(column, output, [&](auto values) HWY_ATTR {
      const auto is_inside = hn::And(hn::Ge(values, hn::Set(tag, range.minimum)),
                                     hn::Le(values, hn::Set(tag, range.maximum)));
      const auto is_excluded = hn::Eq(values, hn::Set(tag, excluded_value));
      return hn::Not(kHasExcludedValue ? hn::AndNot(is_excluded, is_inside) : is_inside);
    });
  }
}

/// Makes one pass per excluded value inside the range, and at least one.
template <typename T>
void select_range_in_passes(Column column, ValueRange stored_range,
                            std::span<const double> excluded_values,
                            std::span<std::uint64_t> output) {
  std::optional<TypedRange<T>> range = convert_range<T>(stored_range);
  if (!range) {
    std::ranges::fill(output, 0);
    return;
  }
  if constexpr (std::is_integral_v<T> && sizeof(T) < sizeof(double)) {
    // A fill value is usually an extreme of its type, and then needs no comparison of its own.
    for (const double excluded_value : excluded_values) {
      if (range->minimum < range->maximum) {
        range->minimum += excluded_value == range->minimum ? 1 : 0;
        range->maximum -= excluded_value == range->maximum ? 1 : 0;
      }
    }
  }
  bool is_range_applied = false;
  for (const double excluded_value : excluded_values) {
    if (range->contains(excluded_value)) {
      select_typed_range<true>(column, *range, convert_saturating<T>(excluded_value), output);
      column.validity = output.data();
      is_range_applied = true;
      if constexpr (std::is_same_v<T, std::int64_t>) {
        if (excluded_value == static_cast<double>(kNetcdfInt64FillValue)) {
          select_typed_range<true>(column, *range, kNetcdfInt64FillValue, output);
        }
      }
    }
  }
  if (!is_range_applied) {
    select_typed_range<false>(column, *range, T{}, output);
  }
}

template <typename T>
void select_typed_bit_pattern(const Column& column, T bit_mask, T expected_bits,
                              std::span<std::uint64_t> output) {
  const VectorTag<T> tag;
  reject_cells<T>(column, output, [&](auto values) HWY_ATTR {
    return hn::Ne(hn::And(values, hn::Set(tag, bit_mask)), hn::Set(tag, expected_bits));
  });
}

}  // namespace

void unpack_column(const Column& column, std::span<double> output) {
  visit_data_type(column.type, [&]<typename T>(T) { unpack_values<false, T>(column, 0, output); });
}

void unpack_column_with_fill(const Column& column, double missing_value, std::span<double> output) {
  visit_data_type(column.type,
                  [&]<typename T>(T) { unpack_values<true, T>(column, missing_value, output); });
}

void unpack_integer_column(const Column& column, std::span<std::int64_t> output) {
  visit_data_type(column.type, [&]<typename T>(T) {
    widen_integers(static_cast<const T*>(column.values), output.data(),
                   output.size() / kCellsPerValidityWord);
  });
}

void select_stored_range(const Column& column, ValueRange stored_range,
                         std::span<const double> excluded_values, std::span<std::uint64_t> output) {
  visit_data_type(column.type, [&]<typename T>(T) {
    select_range_in_passes<T>(column, stored_range, excluded_values, output);
  });
}

void select_bit_pattern(const Column& column, std::int64_t bit_mask, std::int64_t expected_bits,
                        std::span<std::uint64_t> output) {
  visit_data_type(column.type, [&]<typename T>(T) {
    using Bits = hwy::MakeUnsigned<T>;
    select_typed_bit_pattern(column, static_cast<Bits>(bit_mask), static_cast<Bits>(expected_bits),
                             output);
  });
}

void intersect_bitmaps(const std::uint64_t* left, const std::uint64_t* right,
                       std::span<std::uint64_t> output) {
  const VectorTag<std::uint64_t> tag;
  std::size_t word = 0;
  for (; word + hn::Lanes(tag) <= output.size(); word += hn::Lanes(tag)) {
    hn::StoreU(hn::And(hn::LoadU(tag, left + word), hn::LoadU(tag, right + word)), tag,
               output.data() + word);
  }
  for (; word < output.size(); ++word) {
    output[word] = left[word] & right[word];
  }
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

void unpack_column(const Column& column, std::span<double> output) {
  NEARCUT_DISPATCH(unpack_column)(column, output);
}

void unpack_column_with_fill(const Column& column, double missing_value, std::span<double> output) {
  NEARCUT_DISPATCH(unpack_column_with_fill)(column, missing_value, output);
}

void unpack_integer_column(const Column& column, std::span<std::int64_t> output) {
  NEARCUT_DISPATCH(unpack_integer_column)(column, output);
}

void select_stored_range(const Column& column, ValueRange stored_range,
                         std::span<const double> excluded_values, std::span<std::uint64_t> output) {
  NEARCUT_DISPATCH(select_stored_range)(column, stored_range, excluded_values, output);
}

void select_bit_pattern(const Column& column, std::int64_t bit_mask, std::int64_t expected_bits,
                        std::span<std::uint64_t> output) {
  NEARCUT_DISPATCH(select_bit_pattern)(column, bit_mask, expected_bits, output);
}

void intersect_bitmaps(const std::uint64_t* left, const std::uint64_t* right,
                       std::span<std::uint64_t> output) {
  NEARCUT_DISPATCH(intersect_bitmaps)(left, right, output);
}

}  // namespace nearcut
#endif
