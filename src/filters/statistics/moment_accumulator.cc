#include "filters/statistics/moment_accumulator.h"

#include <algorithm>

#include "filters/common/deterministic_math.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/statistics/moment_accumulator.cc"
#include <hwy/foreach_target.h>

#include "filters/common/occupied_groups-inl.h"
#include "filters/statistics/moment_state-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

constexpr hn::Rebind<std::int32_t, DoubleTag> kCounts;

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

/// Takes `times` where `values` are the first samples or more extreme than all earlier ones.
/// Precedes the update of the extrema.
HWY_INLINE void update_times(DoubleMask mask, DoubleMask is_more_extreme, DoubleVector times,
                             double* times_of_extrema) {
  const DoubleVector previous = hn::LoadU(kDoubles, times_of_extrema);
  const DoubleMask is_first = hn::Not(hn::Eq(previous, previous));
  hn::StoreU(hn::IfThenElse(hn::And(mask, hn::Or(is_more_extreme, is_first)), times, previous),
             kDoubles, times_of_extrema);
}

/// `load_times` takes the member of MomentAccumulator to which its times belong.
template <typename Function>
HWY_INLINE void update_minima(const MomentAccumulator& state, std::size_t index, DoubleMask mask,
                              DoubleVector values, const Function& load_times) {
  if (!state.times_of_minima.empty()) {
    update_times(mask, hn::Lt(values, load_cells(state.minima, index)),
                 load_times(&MomentAccumulator::times_of_minima), &state.times_of_minima[index]);
  }
  update_extrema<select_smaller>(mask, values, &state.minima[index]);
}

template <typename Function>
HWY_INLINE void update_maxima(const MomentAccumulator& state, std::size_t index, DoubleMask mask,
                              DoubleVector values, const Function& load_times) {
  if (!state.times_of_maxima.empty()) {
    update_times(mask, hn::Gt(values, load_cells(state.maxima, index)),
                 load_times(&MomentAccumulator::times_of_maxima), &state.times_of_maxima[index]);
  }
  update_extrema<select_larger>(mask, values, &state.maxima[index]);
}

/// Returns the growth of the squared residuals by a point that is `offsets` and `deviations` away
/// from the means and has the weight `factors`: its squared distance from the present line, less
/// the share that the new line removes. Precedes the update of the line.
HWY_INLINE DoubleVector compute_added_residuals(const MomentAccumulator& state, std::size_t index,
                                                DoubleVector factors, DoubleVector offsets,
                                                DoubleVector deviations) {
  const DoubleVector zeros = hn::Zero(kDoubles);
  const DoubleVector squares = load_cells(state.squared_covariate_deviations, index);
  const DoubleVector new_squares = hn::Add(squares, hn::Mul(hn::Mul(factors, offsets), offsets));
  const DoubleVector misfits = hn::Sub(
      hn::Mul(deviations, squares), hn::Mul(load_cells(state.deviation_products, index), offsets));
  // While all covariates are equal, the line passes through the first point that has another one.
  const DoubleVector without_line =
      hn::IfThenElseZero(hn::Eq(offsets, zeros), hn::Mul(deviations, deviations));
  return hn::Mul(factors,
                 hn::IfThenElse(hn::Eq(squares, zeros), without_line,
                                hn::Mul(hn::Div(misfits, hn::Mul(squares, new_squares)), misfits)));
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
    if (!state.squared_residuals.empty()) {
      add_where(mask,
                hn::IfThenElse(is_finite,
                               compute_added_residuals(state, index, factors, offsets, deviations),
                               hn::Set(kDoubles, kNan)),
                &state.squared_residuals[index]);
    }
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
  const auto load_times = [&](auto) HWY_ATTR { return hn::Set(kDoubles, properties.time); };
  if (!state.minima.empty()) {
    update_minima(state, index, is_valid, values, load_times);
  }
  if (!state.maxima.empty()) {
    update_maxima(state, index, is_valid, values, load_times);
  }
}

/// The sets of arrays, besides the counts, that have a loop without tests for the others.
enum class ArraySet : std::uint8_t { sums, weighted_sums, deviations, lines, any };

ArraySet find_array_set(const MomentAccumulator& state, const SampleProperties& properties) {
  if (!state.minima.empty() || !state.maxima.empty() ||
      state.sums.empty() == state.running_means.empty()) {
    return ArraySet::any;
  }
  if (!state.sums.empty()) {
    return state.weights.empty() ? ArraySet::sums : ArraySet::weighted_sums;
  }
  if (!state.weights.empty() || properties.weight != 1 || properties.weights_along_row != nullptr) {
    return ArraySet::any;
  }
  return state.covariate_means.empty() ? ArraySet::deviations : ArraySet::lines;
}

/// Returns the arrays `kArrays` of one vector of cells. The compiler then knows which are empty.
template <auto... kArrays>
HWY_INLINE MomentAccumulator select_vector(const MomentAccumulator& state, std::size_t index) {
  MomentAccumulator cells{.counts = state.counts.subspan(index, kDoubleLaneCount)};
  ((cells.*kArrays = (state.*kArrays).subspan(index, kDoubleLaneCount)), ...);
  return cells;
}

template <ArraySet kArrays>
HWY_INLINE void update_array_set(const MomentAccumulator& state, std::size_t index,
                                 DoubleMask is_valid, DoubleVector values,
                                 const SampleProperties& properties, std::int64_t x,
                                 std::int64_t cell) {
  using M = MomentAccumulator;
  const SampleProperties unweighted{.covariate = properties.covariate,
                                    .covariates = properties.covariates};
  const auto update_vector = [&](const MomentAccumulator& cells) HWY_ATTR
      __attribute__((always_inline)) {
        update_moments(cells, 0, is_valid, values,
                       kArrays == ArraySet::weighted_sums ? properties : unweighted, x, cell);
      };
  if constexpr (kArrays == ArraySet::sums) {
    update_vector(select_vector<&M::sums>(state, index));
  } else if constexpr (kArrays == ArraySet::weighted_sums) {
    update_vector(select_vector<&M::sums, &M::weights>(state, index));
  } else if constexpr (kArrays == ArraySet::deviations) {
    update_vector(select_vector<&M::running_means, &M::squared_deviations>(state, index));
  } else if constexpr (kArrays == ArraySet::lines) {
    MomentAccumulator cells =
        select_vector<&M::running_means, &M::covariate_means, &M::squared_covariate_deviations,
                      &M::deviation_products>(state, index);
    if (!state.squared_deviations.empty()) {
      cells.squared_deviations = state.squared_deviations.subspan(index, kDoubleLaneCount);
    }
    if (!state.squared_residuals.empty()) {
      cells.squared_residuals = state.squared_residuals.subspan(index, kDoubleLaneCount);
    }
    update_vector(cells);
  } else {
    update_moments(state, index, is_valid, values, properties, x, cell);
  }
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
      update_array_set<kArrays>(state, index, is_valid, values, properties, x, first_cell + x);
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

}  // namespace

void accumulate_moments(const MomentAccumulator& state, IndexRange rows, const Column& column,
                        const SampleProperties& properties) {
  visit_data_type(column.type, [&]<typename T>(T) {
    constexpr std::array kKernels = {accumulate_typed_moments<T, ArraySet::sums>,
                                     accumulate_typed_moments<T, ArraySet::weighted_sums>,
                                     accumulate_typed_moments<T, ArraySet::deviations>,
                                     accumulate_typed_moments<T, ArraySet::lines>,
                                     accumulate_typed_moments<T, ArraySet::any>};
    kKernels[static_cast<std::size_t>(find_array_set(state, properties))](state, rows, column,
                                                                          properties);
  });
}

void accumulate_total(const MomentAccumulator& state, std::int64_t index,
                      const SampleTotal& total) {
  const DoubleVector weights = hn::Set(kDoubles, total.weight);
  if (!state.running_means.empty()) {
    update_deviations(state, index, hn::FirstN(kDoubles, 1), weights, hn::Set(kDoubles, total.mean),
                      hn::Zero(kDoubles));
    state.squared_deviations[index] += total.squared_deviations;
  }
  if (state.sums.empty()) {
    state.counts[index] += total.count;
  } else {
    update_sums(state, index, hn::FirstN(kDoubles, 1),
                {hn::Set(kDoubles, total.has_equal_samples ? total.count : -total.count),
                 hn::Set(kDoubles, total.has_equal_samples ? total.mean : total.sum), weights});
  }
  if (!state.weights.empty()) {
    state.weights[index] += total.weight;
  }
  if (!state.minima.empty()) {
    state.minima[index] = std::min(state.minima[index], total.minimum);
  }
  if (!state.maxima.empty()) {
    state.maxima[index] = std::max(state.maxima[index], total.maximum);
  }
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
  SampleTotal total{.count = count,
                    .weight = properties.weight * weight,
                    .sum = properties.weight * sum,
                    .mean = are_equal ? last_value : sum / weight,
                    .has_equal_samples = are_equal};
  if (!state.running_means.empty()) {
    total.squared_deviations =
        properties.weight * reduce_row<add_vectors>(words, 0, [&](std::size_t x) HWY_ATTR {
          const DoubleVector deviations = hn::Sub(get_values(x), hn::Set(kDoubles, total.mean));
          return hn::Mul(get_weights(x), hn::Mul(deviations, deviations));
        });
  }
  if (!state.minima.empty()) {
    total.minimum = reduce_row<select_smaller>(words, kInfinity, get_values);
  }
  if (!state.maxima.empty()) {
    total.maximum = reduce_row<select_larger>(words, -kInfinity, get_values);
  }
  HWY_NAMESPACE::accumulate_total(state, index, total);
}

/// Returns the squared residuals that a common slope adds to those of two lines with equal means.
HWY_INLINE DoubleVector compute_slope_residuals(const MomentAccumulator& left,
                                                const MomentAccumulator& right, std::size_t index) {
  const DoubleVector zeros = hn::Zero(kDoubles);
  const DoubleVector left_squares = load_cells(left.squared_covariate_deviations, index);
  const DoubleVector right_squares = load_cells(right.squared_covariate_deviations, index);
  const DoubleVector differences =
      hn::Sub(compute_slopes(left, index), compute_slopes(right, index));
  const DoubleVector factors =
      hn::Mul(left_squares, hn::Div(right_squares, hn::Add(left_squares, right_squares)));
  return hn::IfThenZeroElse(hn::Or(hn::Eq(left_squares, zeros), hn::Eq(right_squares, zeros)),
                            hn::Mul(hn::Mul(factors, differences), differences));
}

/// Follows the updates that read the previous weights.
HWY_INLINE void merge_other_arrays(const MomentAccumulator& left, const MomentAccumulator& right,
                                   std::size_t index, DoubleMask mask) {
  const auto add_array = [&](std::span<double> sums, std::span<double> addends) HWY_ATTR {
    if (!sums.empty()) {
      add_where(mask, load_cells(addends, index), &sums[index]);
    }
  };
  if (!left.squared_residuals.empty()) {
    add_where(mask, compute_slope_residuals(left, right, index), &left.squared_residuals[index]);
  }
  add_array(left.squared_residuals, right.squared_residuals);
  add_array(left.weights, right.weights);
  add_array(left.squared_deviations, right.squared_deviations);
  add_array(left.squared_covariate_deviations, right.squared_covariate_deviations);
  add_array(left.deviation_products, right.deviation_products);
  const auto load_times = [&](auto array) HWY_ATTR { return load_cells(right.*array, index); };
  if (!left.minima.empty()) {
    update_minima(left, index, mask, load_cells(right.minima, index), load_times);
  }
  if (!left.maxima.empty()) {
    update_maxima(left, index, mask, load_cells(right.maxima, index), load_times);
  }
}

HWY_INLINE void merge_arrays(const MomentAccumulator& left, const MomentAccumulator& right) {
  constexpr std::size_t kPrefetchCellCount = 128;
  const DoubleVector zeros = hn::Zero(kDoubles);
  const std::size_t cell_count = left.counts.size();
  for (std::size_t index = 0; index < cell_count; index += kDoubleLaneCount) {
    // The states of a long rolling window exceed the processor's cache.
    if (!left.sums.empty()) {
      const std::size_t later_index = std::min(index + kPrefetchCellCount, cell_count);
      __builtin_prefetch(left.counts.data() + later_index);
      __builtin_prefetch(left.sums.data() + later_index);
    }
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
                                    &MomentAccumulator::deviation_products,
                                    &MomentAccumulator::squared_residuals,
                                    &MomentAccumulator::times_of_minima,
                                    &MomentAccumulator::times_of_maxima};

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
  const auto paired_moments = {slope, correlation, intercept, slope_error};
  const auto centred_moments = {variance,    standard_deviation, slope,
                                correlation, intercept,          slope_error};
  return {
      .width = width,
      .row_stride = row_stride,
      .counts = arena.allocate_array<std::int32_t>(cell_count),
      .weights = arena.allocate_array<double>(is_weighted ? cell_count : 0),
      .sums = allocate_if_needed({sum, has_any_of(centred_moments) && !is_weighted ? sum : mean}),
      .minima = allocate_if_needed({min, time_of_min}),
      .maxima = allocate_if_needed({max, time_of_max}),
      .running_means = allocate_if_needed(centred_moments),
      .squared_deviations = allocate_if_needed({variance, standard_deviation, correlation}),
      .covariate_means = allocate_if_needed(paired_moments),
      .squared_covariate_deviations = allocate_if_needed(paired_moments),
      .deviation_products = allocate_if_needed(paired_moments),
      .squared_residuals = allocate_if_needed({slope_error}),
      .times_of_minima = allocate_if_needed({time_of_min}),
      .times_of_maxima = allocate_if_needed({time_of_max})};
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
  std::ranges::fill(accumulator.times_of_minima, kNan);
  std::ranges::fill(accumulator.times_of_maxima, kNan);
  for (const std::span<double> array :
       {accumulator.weights, accumulator.sums, accumulator.running_means,
        accumulator.squared_deviations, accumulator.covariate_means,
        accumulator.squared_covariate_deviations, accumulator.deviation_products,
        accumulator.squared_residuals}) {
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

void accumulate_total(const MomentAccumulator& accumulator, std::int64_t index,
                      const SampleTotal& total) {
  NEARCUT_DISPATCH(accumulate_total)(accumulator, index, total);
}

void merge_moments(const MomentAccumulator& left, const MomentAccumulator& right) {
  NEARCUT_DISPATCH(merge_moments)(left, right);
}

}  // namespace nearcut
#endif
