#include <algorithm>
#include <array>
#include <bit>

#include "filters/regrid/integer_taps.h"
#include "filters/regrid/row_averager.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/regrid/integer_averager.cc"
#include <hwy/foreach_target.h>

#include "filters/regrid/means-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

constexpr std::size_t kCellCount = IntegerBlock::kCellCount;
constexpr std::size_t kVectorsPerGroup = kCellCount / kTargetLanes;

using GroupSums = Sums<TargetVector>[kVectorsPerGroup];

struct SourceRow {
  const std::int16_t* values;
  const std::uint64_t* validity;
  std::size_t word_count;
};

#if HWY_TARGET <= HWY_AVX2
constexpr hn::FixedTag<std::uint8_t, 4 * kCellCount> kBytes;
constexpr hn::FixedTag<std::uint16_t, 2 * kCellCount> kTaps;
constexpr hn::FixedTag<std::int32_t, kCellCount> kCells;
using CellVector = hn::Vec<hn::FixedTag<std::int32_t, kCellCount>>;

/// Returns the sum of the products of the two 16-bit lanes of each cell.
template <typename Left, typename Right>
HWY_INLINE CellVector multiply_pairs(Left left, Right right) {
  return CellVector{_mm256_madd_epi16(left.raw, right.raw)};
}

HWY_INLINE auto load_windows(const IntegerBlock& block, const std::uint64_t* validity,
                             std::size_t word_count) {
  if (HWY_UNLIKELY(word_count == 1)) {
    return hn::BitCast(kBytes,
                       hn::Set(hn::Repartition<std::uint64_t, decltype(kBytes)>(), *validity));
  }
  const hn::Half<decltype(kBytes)> window;
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(validity);
  return hn::Combine(kBytes, hn::LoadU(window, bytes + block.window_offsets[1]),
                     hn::LoadU(window, bytes + block.window_offsets[0]));
}

HWY_INLINE bool has_valid_tap(const IntegerBlock& block, std::span<const std::uint64_t> validity) {
  return _mm256_testz_si256(load_windows(block, validity.data(), validity.size()).raw,
                            hn::Load(kBytes, block.window_masks.data()).raw) == 0;
}

/// Adds the weighted values and the weights of the valid taps of `block` to `sums`.
template <int kPairCount>
HWY_INLINE void add_block(const IntegerBlock& block, const SourceRow& row, Sums<CellVector>& sums) {
  const auto load_cells = [&](std::size_t cell) HWY_ATTR {
    const hn::FixedTag<std::int16_t, IntegerBlock::kTapCount> tag;
    return hn::BitCast(
        kCells, hn::Combine(hn::Twice<decltype(tag)>(),
                            hn::LoadU(tag, row.values + block.first_columns[cell + kCellCount / 2]),
                            hn::LoadU(tag, row.values + block.first_columns[cell])));
  };
  // A transposition turns the vectors of two cells each into vectors of one pair of taps each.
  const CellVector cells[] = {load_cells(0), load_cells(1), load_cells(2), load_cells(3)};
  const auto bits = hn::Mul(hn::TableLookupBytes(load_windows(block, row.validity, row.word_count),
                                                 hn::Load(kTaps, block.byte_indices.data())),
                            hn::Load(kTaps, block.bit_multipliers.data()));
  auto weight_sums = hn::Zero(kTaps);
#pragma GCC unroll 4
  for (int pair = 0; pair < kPairCount; ++pair) {
    const hn::Repartition<std::int64_t, decltype(kCells)> wide_tag;
    const auto interleave_cells = [&](std::size_t first) HWY_ATTR {
      return hn::BitCast(wide_tag,
                         pair < 2 ? hn::InterleaveLower(kCells, cells[first], cells[first + 1])
                                  : hn::InterleaveUpper(kCells, cells[first], cells[first + 1]));
    };
    const auto values =
        pair % 2 == 0 ? hn::InterleaveLower(wide_tag, interleave_cells(0), interleave_cells(2))
                      : hn::InterleaveUpper(wide_tag, interleave_cells(0), interleave_cells(2));
    // The bit of a valid tap exceeds every weight.
    const auto weights =
        hn::Min(hn::And(bits, hn::Set(kTaps, 1 << (IntegerBlock::kFirstPairBit + 2 * pair))),
                hn::Load(kTaps, block.pair_weights[pair].data()));
    sums.values = hn::Add(sums.values, multiply_pairs(values, weights));
    weight_sums = hn::Add(weight_sums, weights);
  }
  sums.weights = hn::Add(sums.weights, multiply_pairs(weight_sums, hn::Set(kTaps, 1)));
}

template <int kPairCount>
HWY_INLINE void sum_along_longitude(std::span<const IntegerBlock> blocks, const SourceRow& row,
                                    GroupSums& sums) {
  Sums<CellVector> total{hn::Zero(kCells), hn::Zero(kCells)};
  for (const IntegerBlock& block : blocks) {
    add_block<kPairCount>(block, row, total);
  }
  const hn::Half<decltype(kCells)> half;
  sums[0] = {hn::PromoteTo(kTargets, hn::LowerHalf(half, total.values)),
             hn::PromoteTo(kTargets, hn::LowerHalf(half, total.weights))};
  sums[1] = {hn::PromoteTo(kTargets, hn::UpperHalf(half, total.values)),
             hn::PromoteTo(kTargets, hn::UpperHalf(half, total.weights))};
}
#else
HWY_INLINE bool has_valid_tap(const IntegerBlock&, std::span<const std::uint64_t>) { return true; }

template <int kPairCount>
HWY_INLINE void sum_along_longitude(std::span<const IntegerBlock> blocks, const SourceRow& row,
                                    GroupSums& sums) {
  static_assert(kTargetLanes == 1);
  for (std::size_t cell = 0; cell < kCellCount; ++cell) {
    Sums<double> total{};
    for (const IntegerBlock& block : blocks) {
      for (int tap = 0; tap < 2 * kPairCount; ++tap) {
        const std::int64_t column = block.first_columns[cell] + tap;
        if (get_bit(row.validity, column)) {
          const double weight = block.pair_weights[tap / 2][2 * cell + tap % 2];
          total = {total.values + weight * row.values[column], total.weights + weight};
        }
      }
    }
    sums[cell] = {hn::Set(kTargets, total.values), hn::Set(kTargets, total.weights)};
  }
}
#endif

/// Adds source rows to the sums of one target row.
template <int kPairCount, bool kHasOneBlock>
class GroupPass {
 public:
  HWY_INLINE GroupPass(const SourceRows& source, const IntegerColumns& columns, double* sums)
      : source_(source), columns_(columns), sums_(sums) {}

  HWY_INLINE void add_rows(const MeanRow* output) const {
    const std::size_t group_count = divide_rounding_up(columns_.width, IntegerBlock::kCellCount);
    if (output != nullptr) {
      clear_mean_row(*output, columns_.width);
    } else if (!source_.is_continued) {
      std::fill_n(sums_, 2 * kCellCount * group_count, 0);
    }
    find_valid_columns();
    for (std::size_t first = 0; first < group_count; first += 64) {
      std::uint64_t groups = 0;
      for (std::size_t group = std::min(first + 64, group_count); group-- > first;) {
        groups += groups + std::uint64_t{is_occupied(group)};
      }
      for (; groups != 0; groups &= groups - 1) {
        add_group(first + std::countr_zero(groups), output);
      }
    }
  }

 private:
  [[nodiscard]] HWY_INLINE SourceRow get_row(const Tap& tap) const {
    const std::size_t word_count = columns_.valid_columns.size();
    const std::size_t word = (tap.source_index - source_.first_index) * word_count;
    return {static_cast<const std::int16_t*>(source_.column.values) + word * kCellsPerValidityWord,
            source_.column.validity + word, word_count};
  }

  [[nodiscard]] HWY_INLINE std::span<const IntegerBlock> get_blocks(std::size_t group) const {
    const std::size_t block_count = kHasOneBlock ? 1 : columns_.blocks_per_group;
    return {&columns_.blocks[group * block_count], block_count};
  }

  HWY_INLINE void find_valid_columns() const {
    const std::span<std::uint64_t> words = columns_.valid_columns;
    const auto unite_rows = [&](auto tag) HWY_ATTR {
      for (std::size_t next = 0; next < words.size(); next += hn::Lanes(tag)) {
        const std::size_t word = std::min(next, words.size() - hn::Lanes(tag));
        auto bits = hn::Zero(tag);
        for (const Tap& tap : source_.taps) {
          bits = hn::Or(bits, hn::LoadU(tag, get_row(tap).validity + word));
        }
        hn::StoreU(bits, tag, &words[word]);
      }
    };
    const hn::RebindToUnsigned<TargetTag> tag;
    words.size() >= hn::Lanes(tag) ? unite_rows(tag)
                                   : unite_rows(hn::CappedTag<std::uint64_t, 1>());
  }

  [[nodiscard]] HWY_INLINE bool is_occupied(std::size_t group) const {
    bool has_input =
        source_.is_continued &&
        std::ranges::max(std::span(sums_ + (2 * group + 1) * kCellCount, kCellCount)) > 0;
    for (const IntegerBlock& block : get_blocks(group)) {
      has_input |= has_valid_tap(block, columns_.valid_columns);
    }
    return has_input;
  }

  HWY_INLINE void add_group(std::size_t group, const MeanRow* output) const {
    double* const values = sums_ + 2 * group * kCellCount;
    double* const weights = values + kCellCount;
    GroupSums totals;
#pragma GCC unroll 2
    for (std::size_t index = 0; index < kVectorsPerGroup; ++index) {
      totals[index] = {hn::Zero(kTargets), hn::Zero(kTargets)};
      if (source_.is_continued) {
        totals[index] = {hn::Load(kTargets, values + index * kTargetLanes),
                         hn::Load(kTargets, weights + index * kTargetLanes)};
      }
    }
    for (const Tap& tap : source_.taps) {
      GroupSums row_sums;
      sum_along_longitude<kPairCount>(get_blocks(group), get_row(tap), row_sums);
      const TargetVector row_weight = hn::Set(kTargets, tap.weight);
#pragma GCC unroll 2
      for (std::size_t index = 0; index < kVectorsPerGroup; ++index) {
        totals[index] = {multiply_add(row_sums[index].values, row_weight, totals[index].values),
                         multiply_add(row_sums[index].weights, row_weight, totals[index].weights)};
      }
    }
#pragma GCC unroll 2
    for (std::size_t index = 0; index < kVectorsPerGroup; ++index) {
      if (output != nullptr) {
        write_mean_vector<true>(totals[index], columns_.threshold_factors.data(),
                                group * kCellCount + index * kTargetLanes, *output);
      } else {
        hn::Store(totals[index].values, kTargets, values + index * kTargetLanes);
        hn::Store(totals[index].weights, kTargets, weights + index * kTargetLanes);
      }
    }
  }

  const SourceRows source_;
  const IntegerColumns columns_;
  /// For each group, the weighted sums of its cells, and then their weights.
  double* const sums_;
};

template <int kPairCount, bool kHasOneBlock = true>
void run_pass(const SourceRows& source, const IntegerColumns& columns, double* sums,
              const MeanRow* output) {
  GroupPass<kPairCount, kHasOneBlock>(source, columns, sums).add_rows(output);
}

}  // namespace

void add_integer_rows(const SourceRows& source, const IntegerColumns& columns, double* sums,
                      const MeanRow* output) {
  static constexpr std::array kKernels = {run_pass<4, false>, run_pass<1>, run_pass<2>, run_pass<3>,
                                          run_pass<4>};
  kKernels[columns.blocks_per_group == 1 ? columns.pair_count : 0](source, columns, sums, output);
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {
namespace {

class IntegerAverager final : public RowAverager {
 public:
  explicit IntegerAverager(const RegridWeights& weights) : weights_(weights) {}

  void allocate_scratch(IndexRange lon, std::int64_t slot_count, Arena& arena) override {
    columns_ = allocate_integer_columns(weights_.mapping.lon, lon, arena);
    sums_ = arena.allocate_array<double>(slot_count * get_slot_size());
  }

  void init_scratch(IndexRange lon) override { fill_integer_columns(weights_, lon, columns_); }

  void add_rows(const SourceRows& source, std::int64_t slot_index, const MeanRow* output) override {
    NEARCUT_DISPATCH(add_integer_rows)(source, columns_, &sums_[slot_index * get_slot_size()],
                                       output);
  }

 private:
  [[nodiscard]] std::int64_t get_slot_size() const {
    return 2 * round_up(columns_.width, IntegerBlock::kCellCount);
  }

  const RegridWeights& weights_;
  IntegerColumns columns_;
  std::span<double> sums_;
};

}  // namespace

std::unique_ptr<RowAverager> create_integer_averager(const RegridWeights& weights) {
  return std::make_unique<IntegerAverager>(weights);
}

}  // namespace nearcut
#endif
