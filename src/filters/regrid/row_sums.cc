#include "filters/regrid/row_sums.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "filters/common/deterministic_math.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/regrid/row_sums.cc"
#include <hwy/foreach_target.h>

#include "filters/common/occupied_groups-inl.h"
#include "filters/regrid/sums-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

constexpr std::int64_t kLanes = kDoubleLaneCount;
/// The source rows whose pointers and weights fit in registers.
constexpr std::size_t kMaxPassRowCount = kLanes > 1 ? 5 : 1;

/// Stores `groups` in word `word_index` of the occupied groups, and zeroes the sums of the groups
/// that leave it.
HWY_INLINE void replace_occupied_groups(const RowSums& sums, std::size_t word_index,
                                        std::uint64_t groups) {
  for (std::uint64_t stale = std::exchange(sums.occupied_groups[word_index], groups) & ~groups;
       stale != 0; stale &= stale - 1) {
    const std::size_t first = (word_index * 64 + std::countr_zero(stale)) * kSourceGroupSize;
#pragma GCC unroll 2
    for (std::size_t offset = 0; offset < kSourceGroupSize; offset += kLanes) {
      hn::Store(hn::Zero(kDoubles), kDoubles, sums.values + first + offset);
      hn::Store(hn::Zero(kDoubles), kDoubles, sums.weights + first + offset);
      if (sums.minima != nullptr) {
        hn::Store(hn::Set(kDoubles, kInfinity), kDoubles, sums.minima + first + offset);
        hn::Store(hn::Set(kDoubles, kInfinity), kDoubles, sums.negated_maxima + first + offset);
      }
    }
  }
}

/// Source rows that are added in one pass over the sums.
template <typename T, std::size_t kRowCount>
class RowPass {
 public:
  HWY_INLINE RowPass(const SourceRows& source, const Tap* taps, std::size_t row_word_count,
                     double stored_zero)
      : stored_zero_(hn::Set(kDoubles, stored_zero)), row_word_count_(row_word_count) {
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kRowCount; ++row) {
      const std::size_t word = (taps[row].source_index - source.first_index) * row_word_count;
      values_[row] = static_cast<const T*>(source.column.values) + word * kCellsPerValidityWord;
      validity_[row] = source.column.validity + word;
      weights_[row] = hn::Set(kDoubles, taps[row].weight);
    }
  }

  /// Returns one word of the bitmap of the source groups with a valid cell.
  [[nodiscard]] HWY_INLINE std::uint64_t compute_group_word(std::size_t word_index) const {
    return find_occupied_groups(validity_, word_index * kSourceGroupSize, row_word_count_);
  }

  template <bool kIsContinued>
  HWY_INLINE void accumulate_group(std::size_t group, const RowSums& sums) const {
    Sums<DoubleVector> totals[kSourceGroupSize / kLanes];
    if constexpr (std::is_same_v<T, double>) {
      extend_bounds<kIsContinued>(group, sums);
    }
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kRowCount; ++row) {
      const std::uint8_t bits = reinterpret_cast<const std::uint8_t*>(validity_[row])[group];
#pragma GCC unroll 2
      for (std::int64_t bit = 0; bit < kSourceGroupSize; bit += kLanes) {
        const std::size_t x = group * kSourceGroupSize + bit;
        const DoubleVector valid_lanes = expand_bits_to_lanes<kSourceGroupSize>(bits, bit);
        const DoubleVector weights = hn::And(valid_lanes, weights_[row]);
        DoubleVector cells = load_as_doubles(values_[row] + x);
        if constexpr (std::is_floating_point_v<T>) {
          cells = hn::And(valid_lanes, cells);  // A zero weight does not cancel NaN.
        } else {
          cells = hn::Sub(cells, stored_zero_);
        }
        auto& total = totals[bit / kLanes];
        if (row == 0) {
          total = kIsContinued ? Sums<DoubleVector>{hn::Load(kDoubles, sums.values + x),
                                                    hn::Load(kDoubles, sums.weights + x)}
                               : Sums<DoubleVector>{hn::Zero(kDoubles), hn::Zero(kDoubles)};
        }
        total = {multiply_add(cells, weights, total.values),
                 kIsContinued || row > 0 ? hn::Add(total.weights, weights) : weights};
        if (row + 1 == kRowCount) {
          hn::Store(total.values, kDoubles, sums.values + x);
          hn::Store(total.weights, kDoubles, sums.weights + x);
        }
      }
    }
  }

 private:
  /// The sign of a zero and a NaN may depend on the instruction set, but change no mean.
  template <bool kIsContinued>
  HWY_INLINE void extend_bounds(std::size_t group, const RowSums& sums) const {
#pragma GCC unroll 2
    for (std::int64_t bit = 0; bit < kSourceGroupSize; bit += kLanes) {
      const std::size_t x = group * kSourceGroupSize + bit;
      const DoubleVector infinities = hn::Set(kDoubles, kInfinity);
      DoubleVector minima = kIsContinued ? hn::Load(kDoubles, sums.minima + x) : infinities;
      DoubleVector maxima =
          hn::Neg(kIsContinued ? hn::Load(kDoubles, sums.negated_maxima + x) : infinities);
#pragma GCC unroll 8
      for (std::size_t row = 0; row < kRowCount; ++row) {
        const std::uint8_t bits = reinterpret_cast<const std::uint8_t*>(validity_[row])[group];
        const DoubleMask is_valid = convert_bits_to_mask(bits >> bit);
        const DoubleVector cells = load_as_doubles(values_[row] + x);
        minima = hn::IfThenElse(is_valid, hn::Min(minima, cells), minima);
        maxima = hn::IfThenElse(is_valid, hn::Max(maxima, cells), maxima);
      }
      hn::Store(minima, kDoubles, sums.minima + x);
      hn::Store(hn::Neg(maxima), kDoubles, sums.negated_maxima + x);
    }
  }

  DoubleVector stored_zero_;
  DoubleVector weights_[kRowCount];
  const T* values_[kRowCount];
  const std::uint64_t* validity_[kRowCount];
  std::size_t row_word_count_;
};

/// Adds `kRowCount` rows of `source`, from `tap_index` on, to `output`.
template <typename T, std::size_t kRowCount, bool kIsContinued>
HWY_NOINLINE void accumulate_pass(const SourceRows& source, std::size_t tap_index,
                                  const RowSums& output) {
  // A copy of the whole structure would wait for the stores of its members.
  constexpr bool kHasBounds = std::is_floating_point_v<T>;
  const RowSums sums{output.values,
                     output.weights,
                     output.occupied_groups,
                     output.source_width,
                     0,
                     kHasBounds ? output.minima : nullptr,
                     output.negated_maxima};
  const RowPass<T, kRowCount> pass(source, &source.taps[tap_index],
                                   get_row_word_count(sums.source_width), output.stored_zero);
  for (std::int64_t word = 0; word + 1 < get_group_word_count(sums.source_width); ++word) {
    std::uint64_t groups = pass.compute_group_word(word);
    if constexpr (kIsContinued) {
      sums.occupied_groups[word] |= groups;
    } else {
      replace_occupied_groups(sums, word, groups);
    }
    for (; groups != 0; groups &= groups - 1) {
      pass.template accumulate_group<kIsContinued>(word * 64 + std::countr_zero(groups), sums);
    }
  }
}

template <typename T, std::size_t kRowCount = kMaxPassRowCount>
void accumulate_typed_rows(const SourceRows& source, const RowSums& sums, bool is_continued,
                           std::size_t tap_index = 0) {
  for (; tap_index + kRowCount <= source.taps.size(); tap_index += kRowCount) {
    std::exchange(is_continued, true)
        ? accumulate_pass<T, kRowCount, true>(source, tap_index, sums)
        : accumulate_pass<T, kRowCount, false>(source, tap_index, sums);
  }
  if constexpr (kRowCount > 1) {
    accumulate_typed_rows<T, kRowCount - 1>(source, sums, is_continued, tap_index);
  }
}

}  // namespace

void clear_row_sums(const RowSums& row_sums) {
  const RowSums sums = row_sums;
  for (std::int64_t word = get_group_word_count(sums.source_width) - 1; word-- > 0;) {
    replace_occupied_groups(sums, word, 0);
  }
}

void accumulate_source_rows(const SourceRows& source, const RowSums& sums, bool is_continued) {
  if (source.taps.empty() && !is_continued) {
    HWY_NAMESPACE::clear_row_sums(sums);
  }
  visit_data_type(source.column.type,
                  [&]<typename T>(T) { accumulate_typed_rows<T>(source, sums, is_continued); });
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

void accumulate_source_rows(const SourceRows& source, const RowSums& sums, bool is_continued) {
  NEARCUT_DISPATCH(accumulate_source_rows)(source, sums, is_continued);
}

void clear_row_sums(const RowSums& sums) { NEARCUT_DISPATCH(clear_row_sums)(sums); }

}  // namespace nearcut
#endif
