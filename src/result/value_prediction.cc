#include "result/value_prediction.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/simd_target.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "result/value_prediction.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "base/mask_bits-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr std::size_t kWordBits = 64;
/// The choice of a predictor examines one value in this many. A prime avoids fixed columns.
constexpr std::size_t kSampleStride = 61;

using Validity = std::span<const std::uint64_t>;

template <typename Visitor>
HWY_INLINE void visit_values(MutableByteSpan bytes, std::size_t element_bytes,
                             const Visitor& visitor) {
  const std::size_t count = bytes.size() / element_bytes;
  switch (element_bytes) {
    case 1:
      return visitor(std::span(reinterpret_cast<std::uint8_t*>(bytes.data()), count));
    case 2:
      return visitor(std::span(reinterpret_cast<std::uint16_t*>(bytes.data()), count));
    case 4:
      return visitor(std::span(reinterpret_cast<std::uint32_t*>(bytes.data()), count));
    default:
      return visitor(std::span(reinterpret_cast<std::uint64_t*>(bytes.data()), count));
  }
}

template <typename T>
HWY_INLINE T encode_zigzag(T difference) {
  return static_cast<T>(difference << 1) ^ static_cast<T>(0 - (difference >> (8 * sizeof(T) - 1)));
}

template <typename T>
HWY_INLINE T decode_zigzag(T residual) {
  return static_cast<T>(residual >> 1) ^ static_cast<T>(0 - (residual & 1));
}

HWY_INLINE bool is_valid(Validity validity, std::size_t index) {
  return (validity[index / kWordBits] >> index % kWordBits & 1) != 0;
}

template <typename T>
void build_validity(std::span<T> values, T missing_value, std::span<std::uint64_t> validity) {
  const hn::CappedTag<T, kWordBits> tag;
  std::size_t index = 0;
  for (; index + kWordBits <= values.size(); index += kWordBits) {
    std::uint64_t missing_bits = 0;
    for (std::size_t offset = 0; offset < kWordBits; offset += hn::Lanes(tag)) {
      const auto is_missing =
          hn::LoadU(tag, &values[index + offset]) == hn::Set(tag, missing_value);
      missing_bits |= convert_mask_to_bits(tag, is_missing) << offset;
    }
    validity[index / kWordBits] = ~missing_bits;
  }
  for (; index < values.size(); ++index) {
    validity.back() |= std::uint64_t{values[index] != missing_value} << index % kWordBits;
  }
}

/// Calls `visitor` with the first index and the length of each run of missing values.
template <typename Visitor>
HWY_INLINE void visit_missing_runs(Validity validity, std::size_t count, const Visitor& visitor) {
  std::size_t begin = 0;
  bool is_in_run = false;
  for (std::size_t base = 0; base < count; base += kWordBits) {
    const std::uint64_t missing_bits = ~validity[base / kWordBits];
    for (std::uint64_t edges = missing_bits ^ (missing_bits << 1 | std::uint64_t{is_in_run});
         edges != 0; edges &= edges - 1, is_in_run = !is_in_run) {
      const std::size_t index = base + std::countr_zero(edges);
      if (is_in_run) {
        visitor(begin, index - begin);
      }
      begin = index;
    }
  }
  if (is_in_run) {
    visitor(begin, count - begin);
  }
}

/// Returns the valid values, which it moves to the front.
template <typename T>
std::span<T> remove_missing_values(std::span<T> values, Validity validity) {
  std::size_t valid_count = 0;
  std::size_t source_index = 0;
  const auto skip_run = [&](std::size_t begin, std::size_t length) HWY_ATTR {
    std::memmove(values.data() + valid_count, values.data() + source_index,
                 (begin - source_index) * sizeof(T));
    valid_count += begin - source_index;
    source_index = begin + length;
  };
  visit_missing_runs(validity, values.size(), skip_run);
  skip_run(values.size(), 0);
  return values.first(valid_count);
}

/// Replaces each missing value by the last valid one above it, or by 0.
template <typename T>
void fill_from_above(std::span<T> values, T missing_value, std::size_t row_length) {
  std::ranges::replace(values.first(row_length), missing_value, T{0});
  for (std::size_t base = row_length; base < values.size(); base += row_length) {
    const T* HWY_RESTRICT above = &values[base - row_length];
    T* HWY_RESTRICT row = &values[base];
    for (std::size_t column = 0; column < row_length; ++column) {
      const T value_above = above[column];
      row[column] = row[column] == missing_value ? value_above : row[column];
    }
  }
}

/// `values` is the output of fill_from_above().
template <typename T>
Predictor select_predictor(std::span<T> values, Validity validity, std::size_t row_length) {
  std::int64_t saved_bits = 0;
  for (std::size_t index = row_length + 1; index < values.size(); index += kSampleStride) {
    if (!is_valid(validity, index)) {
      continue;
    }
    std::size_t left = index - 1;
    while (left > row_length && !is_valid(validity, left)) {
      --left;
    }
    const T difference = values[index] - values[left];
    const T difference_above = values[index - row_length] - values[left - row_length];
    saved_bits += static_cast<int>(std::bit_width(encode_zigzag(difference))) -
                  static_cast<int>(std::bit_width(encode_zigzag<T>(difference - difference_above)));
  }
  return saved_bits > 0 ? Predictor::gradient : Predictor::left;
}

template <typename T>
HWY_INLINE void subtract_row(const T* HWY_RESTRICT above, T* HWY_RESTRICT row, std::size_t length) {
  for (std::size_t column = 0; column < length; ++column) {
    row[column] -= above[column];
  }
}

template <typename T>
void write_residuals(std::span<T> values, std::uint8_t* HWY_RESTRICT planes) {
  const T* HWY_RESTRICT data = values.data();
  const std::size_t count = values.size();
  const auto write_residual = [=](std::size_t index, T difference) HWY_ATTR {
    for (std::size_t plane = 0; plane < sizeof(T); ++plane) {
      planes[plane * count + index] = encode_zigzag(difference) >> 8 * plane;
    }
  };
  if (count > 0) {
    write_residual(0, data[0]);
  }
#pragma omp simd
  for (std::size_t index = 1; index < count; ++index) {
    write_residual(index, data[index] - data[index - 1]);
  }
}

/// Decodes the residuals from `first_index` on.
template <typename T>
HWY_INLINE void read_differences(std::span<const std::byte* const> planes, std::size_t first_index,
                                 std::span<T> differences) {
  std::array<const std::byte*, sizeof(T)> sources;
  std::copy_n(planes.begin(), sizeof(T), sources.begin());
#pragma omp simd
  for (std::size_t index = 0; index < differences.size(); ++index) {
    T residual = 0;
    for (std::size_t plane = 0; plane < sizeof(T); ++plane) {
      residual |= static_cast<T>(sources[plane][first_index + index]) << 8 * plane;
    }
    differences[index] = decode_zigzag(residual);
  }
}

/// Sets each valid element of `values` to `get_value(index, sum)`, where `sum` is the running sum
/// of the differences. Clouds make runs so short that a loop over bits beats one over runs.
template <typename T, typename ValueGetter>
HWY_INLINE void expand_residuals(std::span<const std::byte* const> planes,
                                 const PredictionLayout& layout, std::span<T> values,
                                 ValueGetter get_value) {
  constexpr std::size_t kBatchSize = 32 * kWordBits;
  std::array<T, kBatchSize> differences;
  std::size_t residual_index = 0;
  T sum = 0;
  for (std::size_t base = 0; base < values.size();) {
    const std::size_t count = std::min(kBatchSize, values.size() - base);
    const Validity words =
        Validity(layout.validity).subspan(base / kWordBits, divide_rounding_up(count, kWordBits));
    std::size_t valid_count = 0;
    for (const std::uint64_t word : words) {
      valid_count += hwy::PopCount(word);
    }
    read_differences(planes, residual_index, std::span(differences.data(), valid_count));
    residual_index += valid_count;
    std::fill_n(&values[base], count, static_cast<T>(layout.missing_value));
    const T* difference = differences.data();
    for (std::uint64_t word : words) {
      for (; word != 0; word &= word - 1) {
        const std::size_t index = base + std::countr_zero(word);
        sum += *difference++;
        values[index] = get_value(index, sum);
      }
      base += kWordBits;
    }
  }
}

}  // namespace

void compute_planes_kernel(MutableByteSpan bytes, bool selects_predictor, PredictionLayout& layout,
                           std::byte* planes) {
  visit_values(bytes, layout.element_bytes, [&]<typename T>(std::span<T> values) HWY_ATTR {
    const std::size_t row_length = layout.row_length;
    build_validity<T>(values, layout.missing_value, layout.validity);
    if (selects_predictor) {
      fill_from_above<T>(values, layout.missing_value, row_length);
      layout.predictor = select_predictor(values, layout.validity, row_length);
    }
    if (layout.predictor == Predictor::gradient) {
      for (std::size_t base = values.size() - row_length; base > 0; base -= row_length) {
        subtract_row(&values[base - row_length], &values[base], row_length);
      }
    }
    write_residuals(remove_missing_values(values, layout.validity),
                    reinterpret_cast<std::uint8_t*>(planes));
  });
}

void restore_values_kernel(std::span<const std::byte* const> planes, const PredictionLayout& layout,
                           MutableByteSpan bytes) {
  visit_values(bytes, layout.element_bytes, [&]<typename T>(std::span<T> values) HWY_ATTR {
    if (layout.predictor == Predictor::left) {
      expand_residuals(planes, layout, values, [](std::size_t, T sum) HWY_ATTR { return sum; });
      return;
    }
    const std::size_t row_length = layout.row_length;
    std::vector<T> last_valid_values(row_length);
    std::size_t row_begin = 0;
    expand_residuals(planes, layout, values, [&](std::size_t index, T sum) HWY_ATTR {
      while (index - row_begin >= row_length) {
        row_begin += row_length;
      }
      return last_valid_values[index - row_begin] += sum;
    });
  });
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

std::size_t PredictionLayout::count_valid_values() const {
  std::size_t valid_count = 0;
  for (const std::uint64_t word : validity) {
    valid_count += std::popcount(word);
  }
  return valid_count;
}

void compute_residual_planes(MutableByteSpan values, bool selects_predictor,
                             PredictionLayout& layout, std::byte* planes) {
  layout.predictor = Predictor::left;
  layout.validity.assign(divide_rounding_up(values.size() / layout.element_bytes, 64), 0);
  NEARCUT_DISPATCH(compute_planes_kernel)(values, selects_predictor, layout, planes);
}

void restore_values(std::span<const std::byte* const> planes, const PredictionLayout& layout,
                    MutableByteSpan values) {
  NEARCUT_DISPATCH(restore_values_kernel)(planes, layout, values);
}

}  // namespace nearcut
#endif
