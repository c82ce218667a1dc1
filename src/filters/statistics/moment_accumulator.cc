#include "filters/statistics/moment_accumulator.h"

#include <algorithm>

#include "filters/common/column_kernels.h"
#include "filters/common/deterministic_math.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/statistics/moment_accumulator.cc"
#include <hwy/foreach_target.h>

#include "filters/common/occupied_groups-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

constexpr hn::Rebind<std::int32_t, DoubleTag> kCounts;

HWY_INLINE DoubleVector load_cells(std::span<const double> array, std::size_t index) {
  return hn::LoadU(kDoubles, &array[index]);
}

HWY_INLINE DoubleVector load_counts(const MomentAccumulator& state, std::size_t index) {
  return hn::Abs(load_as_doubles(&state.counts[index]));
}

HWY_INLINE DoubleVector load_weights(const MomentAccumulator& state, std::size_t index) {
  return state.weights.empty() ? load_counts(state, index) : load_cells(state.weights, index);
}

/// One vector of the arrays `counts`, `sums` and `weights` of a MomentAccumulator.
struct SampleSums {
  DoubleVector counts;
  DoubleVector sums;
  DoubleVector weights;

  [[nodiscard]] HWY_INLINE DoubleMask has_equal_samples() const {
    return hn::Gt(counts, hn::Zero(kDoubles));
  }

  [[nodiscard]] HWY_INLINE DoubleVector get_totals() const {
    return hn::IfThenElse(has_equal_samples(), hn::Mul(sums, weights), sums);
  }

  [[nodiscard]] HWY_INLINE DoubleVector get_means() const {
    return hn::IfThenElse(hn::And(has_equal_samples(), hn::Gt(weights, hn::Zero(kDoubles))), sums,
                          hn::Div(sums, weights));
  }
};

HWY_INLINE SampleSums load_sums(const MomentAccumulator& state, std::size_t index) {
  return {load_as_doubles(&state.counts[index]), load_cells(state.sums, index),
          load_weights(state, index)};
}

/// Adds `added` to the counts and sums of `state`, whose weights must not yet include it.
HWY_INLINE void update_sums(const MomentAccumulator& state, std::size_t index, DoubleMask mask,
                            const SampleSums& added) {
  const SampleSums previous = load_sums(state, index);
  const DoubleVector zeros = hn::Zero(kDoubles);
  const DoubleMask are_equal =
      hn::And(added.has_equal_samples(),
              hn::Or(hn::Eq(previous.counts, zeros),
                     hn::And(previous.has_equal_samples(), hn::Eq(previous.sums, added.sums))));
  // Adding zero removes the sign of a zero, as a sum does.
  const DoubleVector sums = hn::IfThenElse(are_equal, hn::Add(added.sums, zeros),
                                           hn::Add(previous.get_totals(), added.get_totals()));
  hn::StoreU(hn::IfThenElse(mask, sums, previous.sums), kDoubles, &state.sums[index]);
  const DoubleVector counts = hn::Add(hn::Abs(previous.counts), hn::Abs(added.counts));
  const DoubleVector signed_counts = hn::IfThenElse(are_equal, counts, hn::Neg(counts));
  hn::StoreU(hn::DemoteTo(kCounts, hn::IfThenElse(mask, signed_counts, previous.counts)), kCounts,
             &state.counts[index]);
}

HWY_INLINE void add_where(DoubleMask mask, DoubleVector addends, double* sums) {
  hn::StoreU(hn::Add(hn::LoadU(kDoubles, sums), hn::IfThenElseZero(mask, addends)), kDoubles, sums);
}

HWY_INLINE DoubleVector add_vectors(DoubleVector left, DoubleVector right) {
  return hn::Add(left, right);
}

template <auto kSelect>
HWY_INLINE void update_extrema(DoubleMask mask, DoubleVector values, double* extrema) {
  const DoubleVector previous = hn::LoadU(kDoubles, extrema);
  hn::StoreU(hn::IfThenElse(mask, kSelect(previous, values), previous), kDoubles, extrema);
}

/// Joins a set of samples, given by its weight and means, with those of `state`, whose weights must
/// not yet include it. This is the pairwise update of Chan, Golub and LeVeque, less the set's own
/// squared deviations.
HWY_INLINE void update_deviations(const MomentAccumulator& state, std::size_t index,
                                  DoubleMask mask, DoubleVector weights, DoubleVector means,
                                  DoubleVector covariate_means) {
  const DoubleVector previous_weights = load_weights(state, index);
  const DoubleVector shares = hn::Div(weights, hn::Add(previous_weights, weights));
  const DoubleVector factors = hn::Mul(previous_weights, shares);
  const DoubleVector deviations = hn::Sub(means, load_cells(state.running_means, index));
  // Infinite values are added, so that they act on the mean as they do on a sum.
  const DoubleMask is_finite = hn::Lt(hn::Abs(deviations), hn::Set(kDoubles, kInfinity));
  add_where(mask, hn::IfThenElse(is_finite, hn::Mul(deviations, shares), means),
            &state.running_means[index]);
  if (!state.squared_deviations.empty()) {
    // The deviation from an infinite mean is NaN, wherever the infinity is in the series.
    add_where(mask,
              hn::IfThenElse(is_finite, hn::Mul(hn::Mul(factors, deviations), deviations),
                             hn::Set(kDoubles, kNan)),
              &state.squared_deviations[index]);
  }
  if (!state.covariate_means.empty()) {
    const DoubleVector offsets = hn::Sub(covariate_means, load_cells(state.covariate_means, index));
    const DoubleVector scaled_offsets = hn::Mul(factors, offsets);
    add_where(mask, hn::Mul(offsets, shares), &state.covariate_means[index]);
    add_where(mask, hn::Mul(scaled_offsets, offsets), &state.squared_covariate_deviations[index]);
    add_where(
        mask,
        hn::IfThenElse(is_finite, hn::Mul(scaled_offsets, deviations), hn::Set(kDoubles, kNan)),
        &state.deviation_products[index]);
  }
}

/// Counts the valid cells of one group of 8.
HWY_INLINE void update_counts(std::uint64_t group_bits, std::int32_t* counts) {
  constexpr hn::CappedTag<std::int32_t, 8> kGroup;
  for (std::size_t offset = 0; offset < 8; offset += hn::MaxLanes(kGroup)) {
    const std::uint64_t bits = group_bits >> offset;
    const auto is_valid = hn::LoadMaskBits(kGroup, reinterpret_cast<const std::uint8_t*>(&bits));
    hn::StoreU(hn::Sub(hn::LoadU(kGroup, counts + offset), hn::VecFromMask(kGroup, is_valid)),
               kGroup, counts + offset);
  }
}

/// Updates the counts only if sums exist. `x` and `cell` locate `values` in their row and column.
HWY_INLINE void update_moments(const MomentAccumulator& state, std::size_t index,
                               DoubleMask is_valid, DoubleVector values,
                               const SampleProperties& properties, std::int64_t x,
                               std::int64_t cell) {
  DoubleVector weights = hn::Set(kDoubles, properties.weight);
  if (properties.weights_along_row != nullptr) {
    weights = hn::Mul(weights, hn::LoadU(kDoubles, properties.weights_along_row + x));
  }
  if (!state.running_means.empty()) {
    update_deviations(state, index, is_valid, weights, values,
                      properties.covariates == nullptr
                          ? hn::Set(kDoubles, properties.covariate)
                          : hn::LoadU(kDoubles, properties.covariates + cell));
  }
  if (!state.sums.empty()) {
    update_sums(state, index, is_valid, {hn::Set(kDoubles, 1), values, weights});
  }
  if (!state.weights.empty()) {
    add_where(is_valid, weights, &state.weights[index]);
  }
  if (!state.minima.empty()) {
    update_extrema<select_smaller>(is_valid, values, &state.minima[index]);
  }
  if (!state.maxima.empty()) {
    update_extrema<select_larger>(is_valid, values, &state.maxima[index]);
  }
}

/// The sets of arrays, besides the counts, that have a loop without tests for the others.
enum class ArraySet : std::uint8_t { sums, deviations, any };

ArraySet find_array_set(const MomentAccumulator& state, const SampleProperties& properties) {
  if (!state.minima.empty() || !state.maxima.empty() || !state.weights.empty() ||
      !state.covariate_means.empty() || state.sums.empty() == state.running_means.empty()) {
    return ArraySet::any;
  }
  const bool has_unit_weights = properties.weight == 1 && properties.weights_along_row == nullptr;
  return !state.sums.empty() ? ArraySet::sums
         : has_unit_weights  ? ArraySet::deviations
                             : ArraySet::any;
}

/// Adds one vector of samples of weight 1 to the running means and squared deviations.
HWY_INLINE void update_unweighted_deviations(const MomentAccumulator& state, std::size_t index,
                                             DoubleMask is_valid, DoubleVector values) {
  const MomentAccumulator cells{
      .counts = state.counts.subspan(index, kDoubleLaneCount),
      .running_means = state.running_means.subspan(index, kDoubleLaneCount),
      .squared_deviations = state.squared_deviations.subspan(index, kDoubleLaneCount)};
  update_deviations(cells, 0, is_valid, hn::Set(kDoubles, 1), values, hn::Zero(kDoubles));
}

template <typename T, ArraySet kArrays>
void accumulate_typed_moments(const MomentAccumulator state, IndexRange rows, const Column column,
                              const SampleProperties properties) {
  const std::size_t word_count = get_row_word_count(state.width);
  const auto accumulate_group = [&](std::size_t first_index, std::size_t first_cell,
                                    std::size_t group) HWY_ATTR {
    const std::uint64_t group_bits =
        reinterpret_cast<const std::uint8_t*>(column.validity)[first_cell / 8 + group];
#pragma GCC unroll 2
    for (std::size_t offset = 0; offset < 8; offset += kDoubleLaneCount) {
      const std::size_t x = 8 * group + offset;
      const std::size_t index = first_index + x;
      const DoubleMask is_valid = convert_bits_to_mask(group_bits >> offset);
      const DoubleVector values =
          apply_packing(load_as_doubles(static_cast<const T*>(column.values) + first_cell + x),
                        column.scale, column.offset);
      if constexpr (kArrays == ArraySet::sums) {
        const DoubleVector ones = hn::Set(kDoubles, 1);
        update_sums({.counts = state.counts, .sums = state.sums}, index, is_valid,
                    {ones, values, ones});
      } else if constexpr (kArrays == ArraySet::deviations) {
        update_unweighted_deviations(state, index, is_valid, values);
      } else {
        update_moments(state, index, is_valid, values, properties, x, first_cell + x);
      }
    }
    const std::size_t index = first_index + 8 * group;
    if (state.sums.empty()) {
      update_counts(group_bits, &state.counts[index]);
    }
    // Skipped groups defeat the hardware's prefetching, and nearby rows have similar clouds.
    const std::size_t later_index = std::min(index + 2 * state.row_stride, state.counts.size());
    __builtin_prefetch(state.counts.data() + later_index);
    if constexpr (kArrays == ArraySet::sums) {
      __builtin_prefetch(state.sums.data() + later_index);
    } else if constexpr (kArrays == ArraySet::deviations) {
      __builtin_prefetch(state.running_means.data() + later_index);
      __builtin_prefetch(state.squared_deviations.data() + later_index);
    }
  };
  for (std::int64_t row = 0; row < rows.size(); ++row) {
    const std::uint64_t* const validity[] = {column.validity + row * word_count};
    for (std::size_t word = 0; word < word_count; word += 8) {
      for (std::uint64_t groups = find_occupied_groups(validity, word, word_count); groups != 0;
           groups &= groups - 1) {
        accumulate_group((rows.begin + row) * state.row_stride,
                         row * word_count * kCellsPerValidityWord,
                         8 * word + std::countr_zero(groups));
      }
    }
  }
}

/// Combines the terms `compute_terms(x)` of the valid cells of a row. Cell x goes to partial result
/// x % 8, whatever the vector length.
template <auto kCombine, typename Function>
HWY_INLINE double reduce_row(std::span<const std::uint64_t> validity, double identity,
                             const Function& compute_terms) {
  constexpr std::int64_t kPartialCount = 8;
  const DoubleVector identities = hn::Set(kDoubles, identity);
  DoubleVector partials[kPartialCount / kDoubleLaneCount];
  for (DoubleVector& partial : partials) {
    partial = identities;
  }
  for (std::size_t word = 0; word < validity.size(); ++word) {
    const std::uint64_t bits = validity[word];
    if (bits == 0) {
      continue;
    }
#pragma GCC unroll 8
    for (std::int64_t cell = 0; cell < 64; cell += kDoubleLaneCount) {
      DoubleVector& partial = partials[cell % kPartialCount / kDoubleLaneCount];
      partial = kCombine(partial, hn::IfThenElse(convert_bits_to_mask(bits >> cell),
                                                 compute_terms(word * 64 + cell), identities));
    }
  }
  DoubleVector total = identities;
  for (const DoubleVector& partial : partials) {
    double lanes[kDoubleLaneCount];
    hn::StoreU(partial, kDoubles, lanes);
    for (const double lane : lanes) {
      total = kCombine(total, hn::Set(kDoubles, lane));
    }
  }
  return hn::GetLane(total);
}

HWY_INLINE DoubleVector compute_correlation(const MomentAccumulator& state, std::size_t index) {
  const DoubleVector ratios =
      hn::Div(load_cells(state.deviation_products, index),
              hn::Mul(hn::Sqrt(load_cells(state.squared_deviations, index)),
                      hn::Sqrt(load_cells(state.squared_covariate_deviations, index))));
  return select_larger(select_smaller(ratios, hn::Set(kDoubles, 1)), hn::Set(kDoubles, -1));
}

HWY_INLINE DoubleVector compute_moment(const MomentAccumulator& state, Moment moment,
                                       std::size_t index, DoubleVector weights) {
  switch (moment) {
    case Moment::total_weight:
      return weights;
    case Moment::sum:
      return load_sums(state, index).get_totals();
    case Moment::mean:
      return state.sums.empty() ? load_cells(state.running_means, index)
                                : load_sums(state, index).get_means();
    case Moment::min:
      return load_cells(state.minima, index);
    case Moment::max:
      return load_cells(state.maxima, index);
    case Moment::slope:
      return hn::Div(load_cells(state.deviation_products, index),
                     load_cells(state.squared_covariate_deviations, index));
    case Moment::correlation:
      return compute_correlation(state, index);
    default:
      const auto variances = hn::Div(load_cells(state.squared_deviations, index), weights);
      return moment == Moment::variance ? variances : hn::Sqrt(variances);
  }
}

/// Writes the vectors `compute_values(accumulator_index, output_cell)`, in which NaN is missing.
template <typename Function>
HWY_INLINE void write_rows(const MomentAccumulator& state, IndexRange rows, MutableColumn output,
                           const Function& compute_values) {
  std::size_t first_cell = 0;
  for (std::int64_t row = rows.begin; row < rows.end; ++row) {
    for (std::int64_t x = 0; x < state.width; x += 64, first_cell += 64) {
      const std::int64_t cell_count = std::min<std::int64_t>(64, state.width - x);
      std::uint64_t bits = 0;
      for (std::int64_t cell = 0; cell < cell_count; cell += kDoubleLaneCount) {
        const auto values = compute_values(row * state.row_stride + x + cell, first_cell + cell);
        hn::Store(values, kDoubles, static_cast<double*>(output.values) + first_cell + cell);
        bits |= convert_mask_to_bits(kDoubles, hn::Eq(values, values)) << cell;
      }
      output.validity[first_cell / 64] = bits & (~std::uint64_t{0} >> (64 - cell_count));
    }
  }
}

}  // namespace

void accumulate_moments(const MomentAccumulator& state, IndexRange rows, const Column& column,
                        const SampleProperties& properties) {
  visit_data_type(column.type, [&]<typename T>(T) {
    constexpr std::array kKernels = {accumulate_typed_moments<T, ArraySet::sums>,
                                     accumulate_typed_moments<T, ArraySet::deviations>,
                                     accumulate_typed_moments<T, ArraySet::any>};
    kKernels[static_cast<std::size_t>(find_array_set(state, properties))](state, rows, column,
                                                                          properties);
  });
}

void accumulate_row_total(const MomentAccumulator& state, std::int64_t index,
                          std::span<const double> values, const std::uint64_t* validity,
                          const SampleProperties& properties) {
  const std::span words(validity, values.size() / kCellsPerValidityWord);
  const auto get_values = [&](std::size_t x) HWY_ATTR { return load_cells(values, x); };
  const auto get_weights = [&](std::size_t x) HWY_ATTR {
    return hn::LoadU(kDoubles, properties.weights_along_row + x);
  };
  const double weight = reduce_row<add_vectors>(words, 0, get_weights);
  if (weight == 0) {
    return;
  }
  const double sum = reduce_row<add_vectors>(
      words, 0, [&](std::size_t x) HWY_ATTR { return hn::Mul(get_weights(x), get_values(x)); });
  std::int32_t count = 0;
  double last_value = 0;
  // The first cells of the words usually differ, which spares a pass.
  bool may_be_equal = true;
  for (std::size_t word = 0; word < words.size(); ++word) {
    if (words[word] != 0) {
      const double value = values[word * kCellsPerValidityWord + std::countr_zero(words[word])];
      may_be_equal = may_be_equal && (count == 0 || value == last_value);
      count += static_cast<std::int32_t>(hwy::PopCount(words[word]));
      last_value = value;
    }
  }
  const bool are_equal =
      may_be_equal && reduce_row<add_vectors>(words, 0, [&](std::size_t x) HWY_ATTR {
                        return hn::Abs(hn::Sub(get_values(x), hn::Set(kDoubles, last_value)));
                      }) == 0;
  if (!state.running_means.empty()) {
    const DoubleVector means = hn::Set(kDoubles, are_equal ? last_value : sum / weight);
    update_deviations(state, index, hn::FirstN(kDoubles, 1),
                      hn::Set(kDoubles, properties.weight * weight), means, hn::Zero(kDoubles));
    state.squared_deviations[index] +=
        properties.weight * reduce_row<add_vectors>(words, 0, [&](std::size_t x) HWY_ATTR {
          const DoubleVector deviations = hn::Sub(get_values(x), means);
          return hn::Mul(get_weights(x), hn::Mul(deviations, deviations));
        });
  }
  if (state.sums.empty()) {
    state.counts[index] += count;
  } else {
    update_sums(state, index, hn::FirstN(kDoubles, 1),
                {hn::Set(kDoubles, are_equal ? count : -count),
                 hn::Set(kDoubles, are_equal ? last_value : properties.weight * sum),
                 hn::Set(kDoubles, properties.weight * weight)});
  }
  if (!state.weights.empty()) {
    state.weights[index] += properties.weight * weight;
  }
  if (!state.minima.empty()) {
    state.minima[index] =
        std::min(state.minima[index], reduce_row<select_smaller>(words, kInfinity, get_values));
  }
  if (!state.maxima.empty()) {
    state.maxima[index] =
        std::max(state.maxima[index], reduce_row<select_larger>(words, -kInfinity, get_values));
  }
}

/// Follows the updates that read the previous weights.
HWY_INLINE void merge_other_arrays(const MomentAccumulator& left, const MomentAccumulator& right,
                                   std::size_t index, DoubleMask mask) {
  const auto add_array = [&](std::span<double> sums, std::span<double> addends) HWY_ATTR {
    if (!sums.empty()) {
      add_where(mask, load_cells(addends, index), &sums[index]);
    }
  };
  add_array(left.weights, right.weights);
  add_array(left.squared_deviations, right.squared_deviations);
  add_array(left.squared_covariate_deviations, right.squared_covariate_deviations);
  add_array(left.deviation_products, right.deviation_products);
  if (!left.minima.empty()) {
    update_extrema<select_smaller>(mask, load_cells(right.minima, index), &left.minima[index]);
  }
  if (!left.maxima.empty()) {
    update_extrema<select_larger>(mask, load_cells(right.maxima, index), &left.maxima[index]);
  }
}

HWY_INLINE void merge_arrays(const MomentAccumulator& left, const MomentAccumulator& right) {
  const DoubleVector zeros = hn::Zero(kDoubles);
  const std::size_t cell_count = left.counts.size();
  for (std::size_t index = 0; index < cell_count; index += kDoubleLaneCount) {
    const DoubleVector counts = load_counts(right, index);
    const DoubleMask mask =
        hn::And(hn::Gt(counts, zeros),
                hn::FirstN(kDoubles, std::min<std::size_t>(cell_count - index, kDoubleLaneCount)));
    if (hn::AllFalse(kDoubles, mask)) {
      continue;
    }
    if (!left.running_means.empty()) {
      const DoubleVector weights = load_weights(right, index);
      update_deviations(
          left, index, hn::And(mask, hn::Gt(weights, zeros)), weights,
          load_cells(right.running_means, index),
          right.covariate_means.empty() ? zeros : load_cells(right.covariate_means, index));
    }
    if (left.sums.empty()) {
      const DoubleVector totals =
          hn::Add(load_counts(left, index), hn::IfThenElseZero(mask, counts));
      hn::StoreU(hn::DemoteTo(kCounts, totals), kCounts, &left.counts[index]);
    } else {
      update_sums(left, index, mask, load_sums(right, index));
    }
    merge_other_arrays(left, right, index, mask);
  }
}

void merge_moments(const MomentAccumulator left, const MomentAccumulator right) {
  // The loop of the most common statistics has no tests for other arrays.
  if (find_array_set(left, {}) == ArraySet::sums) {
    merge_arrays({.counts = left.counts, .sums = left.sums},
                 {.counts = right.counts, .sums = right.sums});
  } else {
    merge_arrays(left, right);
  }
}

void write_real_moment(const MomentAccumulator state, Moment moment, IndexRange rows,
                       MutableColumn output, MinimumCoverage coverage) {
  write_rows(state, rows, output, [&](std::size_t index, std::size_t) HWY_ATTR {
    const DoubleVector weights = load_weights(state, index);
    const auto is_covered =
        hn::And(hn::Ge(load_counts(state, index), hn::Set(kDoubles, coverage.count)),
                hn::Ge(weights, hn::Set(kDoubles, coverage.weight)));
    return hn::IfThenElse(is_covered, compute_moment(state, moment, index, weights),
                          hn::Set(kDoubles, kNan));
  });
}

void subtract_means(const MomentAccumulator state, IndexRange rows, MutableColumn output) {
  write_rows(state, rows, output, [&](std::size_t index, std::size_t cell) HWY_ATTR {
    return hn::Sub(hn::Load(kDoubles, static_cast<const double*>(output.values) + cell),
                   compute_moment(state, Moment::mean, index, load_weights(state, index)));
  });
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {
namespace {

constexpr std::array kRealArrays = {&MomentAccumulator::weights,
                                    &MomentAccumulator::sums,
                                    &MomentAccumulator::minima,
                                    &MomentAccumulator::maxima,
                                    &MomentAccumulator::running_means,
                                    &MomentAccumulator::squared_deviations,
                                    &MomentAccumulator::covariate_means,
                                    &MomentAccumulator::squared_covariate_deviations,
                                    &MomentAccumulator::deviation_products};

}  // namespace

MomentAccumulator allocate_moments(std::span<const Moment> moments, bool is_weighted,
                                   std::int64_t row_count, std::int64_t width, Arena& arena) {
  constexpr std::int64_t kMaxLaneCount = 8;
  // Padding would make a series or a zonal mean eight times as large. A vector that starts at one
  // of their rows covers later rows, and leaves them unchanged.
  const std::int64_t row_stride = width == 1 ? 1 : round_up(width, kMaxLaneCount);
  const std::int64_t cell_count =
      round_up((row_count - 1) * row_stride + round_up(width, kMaxLaneCount),
               Arena::kAlignment / sizeof(std::int32_t));
  const auto has_any_of = [&](std::initializer_list<Moment> users) {
    return std::ranges::find_first_of(moments, users) != moments.end();
  };
  const auto allocate_if_needed = [&](std::initializer_list<Moment> users) {
    return arena.allocate_array<double>(has_any_of(users) ? cell_count : 0);
  };
  using enum Moment;
  const auto centred_moments = {variance, standard_deviation, slope, correlation};
  return {
      .width = width,
      .row_stride = row_stride,
      .counts = arena.allocate_array<std::int32_t>(cell_count),
      .weights = arena.allocate_array<double>(is_weighted ? cell_count : 0),
      .sums = allocate_if_needed({sum, has_any_of(centred_moments) && !is_weighted ? sum : mean}),
      .minima = allocate_if_needed({min}),
      .maxima = allocate_if_needed({max}),
      .running_means = allocate_if_needed(centred_moments),
      .squared_deviations = allocate_if_needed({variance, standard_deviation, correlation}),
      .covariate_means = allocate_if_needed({slope, correlation}),
      .squared_covariate_deviations = allocate_if_needed({slope, correlation}),
      .deviation_products = allocate_if_needed({slope, correlation})};
}

MomentAccumulator allocate_means(std::int64_t row_count, std::int64_t width, Arena& arena) {
  return allocate_moments(std::array{Moment::mean}, /*is_weighted=*/false, row_count, width, arena);
}

MomentAccumulator select_moment_rows(MomentAccumulator accumulator, IndexRange rows) {
  const std::size_t offset = rows.begin * accumulator.row_stride;
  const std::size_t cell_count = rows.size() * accumulator.row_stride;
  accumulator.counts = accumulator.counts.subspan(offset, cell_count);
  for (const auto array : kRealArrays) {
    if (!(accumulator.*array).empty()) {
      accumulator.*array = (accumulator.*array).subspan(offset, cell_count);
    }
  }
  return accumulator;
}

void copy_moments(const MomentAccumulator& source, const MomentAccumulator& destination) {
  std::ranges::copy(source.counts, destination.counts.begin());
  for (const auto array : kRealArrays) {
    std::ranges::copy(source.*array, (destination.*array).begin());
  }
}

void append_moment_arrays(const MomentAccumulator& accumulator,
                          std::vector<MutableByteSpan>& arrays) {
  arrays.push_back(std::as_writable_bytes(accumulator.counts));
  for (const auto array : kRealArrays) {
    arrays.push_back(std::as_writable_bytes(accumulator.*array));
  }
}

void reset_moments(const MomentAccumulator& accumulator) {
  std::ranges::fill(accumulator.counts, 0);
  std::ranges::fill(accumulator.minima, kInfinity);
  std::ranges::fill(accumulator.maxima, -kInfinity);
  for (const std::span<double> array :
       {accumulator.weights, accumulator.sums, accumulator.running_means,
        accumulator.squared_deviations, accumulator.covariate_means,
        accumulator.squared_covariate_deviations, accumulator.deviation_products}) {
    std::ranges::fill(array, 0.0);
  }
}

void accumulate_moments(const MomentAccumulator& accumulator, IndexRange rows, const Column& column,
                        const SampleProperties& properties) {
  NEARCUT_DISPATCH(accumulate_moments)(accumulator, rows, column, properties);
}

void accumulate_row_total(const MomentAccumulator& accumulator, std::int64_t row_index,
                          std::span<const double> values, const std::uint64_t* validity,
                          const SampleProperties& properties) {
  NEARCUT_DISPATCH(accumulate_row_total)(accumulator, row_index, values, validity, properties);
}

void merge_moments(const MomentAccumulator& left, const MomentAccumulator& right) {
  NEARCUT_DISPATCH(merge_moments)(left, right);
}

void write_moment(const MomentAccumulator& accumulator, Moment moment, IndexRange rows,
                  MutableColumn output, MinimumCoverage coverage) {
  if (moment != Moment::count) {
    return NEARCUT_DISPATCH(write_real_moment)(
        accumulator, moment, rows, output,
        moment == Moment::total_weight ? MinimumCoverage{.count = 0} : coverage);
  }
  const std::int64_t width = accumulator.width;
  for (std::int64_t row = rows.begin; row < rows.end; ++row) {
    std::ranges::transform(
        accumulator.counts.subspan(row * accumulator.row_stride, width),
        static_cast<std::int32_t*>(output.values) + (row - rows.begin) * get_row_stride(width),
        [](std::int32_t count) { return std::abs(count); });
  }
  set_all_valid(width, std::span(output.validity, rows.size() * get_row_word_count(width)));
}

void subtract_means(const MomentAccumulator& accumulator, IndexRange rows, const Column& column,
                    MutableColumn output) {
  unpack_column_with_fill(column, kNan,
                          std::span(static_cast<double*>(output.values),
                                    rows.size() * get_row_stride(accumulator.width)));
  NEARCUT_DISPATCH(subtract_means)(accumulator, rows, output);
}

}  // namespace nearcut
#endif
