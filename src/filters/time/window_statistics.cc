#include "filters/time/window_statistics.h"

#include <algorithm>
#include <bit>

#include "filters/common/deterministic_math.h"
#include "filters/statistics/percentile.h"
#include "filters/time/periods.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/time/window_statistics.cc"
#include <hwy/foreach_target.h>

#include "filters/common/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

/// The lists hold no NaN and no negative zero, so every instruction set orders them alike.
HWY_INLINE void order_pair(DoubleVector& larger, DoubleVector& smaller) {
  const DoubleVector maxima = hn::Max(larger, smaller);
  smaller = hn::Min(larger, smaller);
  larger = maxima;
}

/// Sorts each bitonic run of `run_size` elements in descending order, two stages per pass.
HWY_INLINE void sort_bitonic_runs(DoubleVector* list, std::size_t size, std::size_t run_size) {
  for (; run_size >= 4; run_size /= 4) {
    const std::size_t stride = run_size / 4;
    for (std::size_t group = 0; group < size / 4; ++group) {
      DoubleVector* first = list + (group & (stride - 1)) + 4 * (group & ~(stride - 1));
      DoubleVector values[] = {first[0], first[stride], first[2 * stride], first[3 * stride]};
      order_pair(values[0], values[2]);
      order_pair(values[1], values[3]);
      order_pair(values[0], values[1]);
      order_pair(values[2], values[3]);
#pragma GCC unroll 4
      for (std::size_t index = 0; index < 4; ++index) {
        first[index * stride] = values[index];
      }
    }
  }
  for (std::size_t index = 0; index < size && run_size == 2; index += 2) {
    order_pair(list[index], list[index + 1]);
  }
}

/// `size` is a power of two.
void sort_descending(DoubleVector* list, std::size_t size) {
  for (std::size_t half = 1; half < size; half *= 2) {
    for (std::size_t pair = 0; pair < size / 2; ++pair) {
      const std::size_t index = pair + (pair & ~(half - 1));
      order_pair(list[index], list[index ^ (2 * half - 1)]);
    }
    sort_bitonic_runs(list, size, half);
  }
}

/// Computes the windows of one vector of cells. Adjacent windows share most of their days, so a
/// range of windows adds the days that all of them have to one list, which its halves then copy.
class WindowSolver {
 public:
  WindowSolver(std::span<const DoubleVector> samples, std::span<const std::int64_t> day_offsets,
               const WindowSettings& settings, DayRows percentiles, DayRows means,
               DoubleVector* lists)
      : samples_(samples),
        day_offsets_(day_offsets),
        settings_(settings),
        list_size_(settings.get_list_size()),
        percentiles_(percentiles),
        means_(means),
        added_(lists) {}

  void solve_all_windows() {
    const std::int64_t window_count = std::ssize(day_offsets_) - settings_.window_days;
    const auto group_size =
        static_cast<std::int64_t>(std::bit_floor<std::uint64_t>(settings_.window_days));
    for (std::int64_t first = 0; first < window_count; first += group_size) {
      const IndexRange windows = intersect_ranges({first, first + group_size}, {0, window_count});
      Summary summary{added_ + list_size_, hn::Zero(kDoubles), hn::Zero(kDoubles),
                      hn::Set(kDoubles, kInfinity)};
      std::fill_n(summary.largest, list_size_, hn::Set(kDoubles, -kInfinity));
      add_days({windows.end - 1, windows.begin + settings_.window_days}, summary);
      solve_windows(windows, summary);
    }
  }

 private:
  /// The samples of some days.
  struct Summary {
    /// In descending order, and filled up with -infinity. The memory that follows is free.
    DoubleVector* largest;
    DoubleVector counts;
    DoubleVector sums;
    DoubleVector minima;
  };

  /// `summary` has the days that all `windows` share, and is consumed.
  // NOLINTNEXTLINE(misc-no-recursion)
  void solve_windows(IndexRange windows, Summary& summary) {
    while (windows.size() > 1) {
      const std::int64_t middle = windows.begin + windows.size() / 2;
      Summary earlier = summary;
      earlier.largest =
          std::copy_n(summary.largest, list_size_, summary.largest + list_size_) - list_size_;
      add_days({middle - 1, windows.end - 1}, earlier);
      solve_windows({windows.begin, middle}, earlier);
      add_days(shift_range({windows.begin, middle}, settings_.window_days), summary);
      windows.begin = middle;
    }
    write_window(windows.begin, summary);
  }

  void add_days(IndexRange days, Summary& summary) {
    const std::size_t end = day_offsets_[days.end];
    for (std::size_t first = day_offsets_[days.begin]; first < end; first += list_size_) {
      const std::size_t count = std::min(list_size_, end - first);
      for (std::size_t index = 0; index < count; ++index) {
        const std::size_t sample = first + index;
        const DoubleVector values =
            samples_[sample < samples_.size() ? sample : sample - samples_.size()];
        const DoubleMask is_valid = hn::Eq(values, values);
        summary.counts =
            hn::Add(summary.counts, hn::IfThenElseZero(is_valid, hn::Set(kDoubles, 1)));
        summary.sums = hn::Add(summary.sums, hn::IfThenElseZero(is_valid, values));
        summary.minima = select_smaller(summary.minima, values);
        added_[index] = hn::IfThenElse(is_valid, values, hn::Set(kDoubles, -kInfinity));
      }
      std::fill(added_ + count, added_ + std::bit_ceil(count), hn::Set(kDoubles, -kInfinity));
      sort_descending(added_, std::bit_ceil(count));
      for (std::size_t index = 0; index < count; ++index) {
        DoubleVector& kept = summary.largest[list_size_ - 1 - index];
        kept = hn::Max(kept, added_[index]);
      }
      sort_bitonic_runs(summary.largest, list_size_, list_size_);
    }
  }

  void write_window(std::int64_t window, const Summary& summary) const {
    alignas(64) double counts[kDoubleLaneCount];
    alignas(64) double means[kDoubleLaneCount];
    hn::Store(summary.counts, kDoubles, counts);
    // The mean of equal values is that value.
    hn::Store(hn::IfThenElse(hn::Eq(summary.minima, summary.largest[0]), summary.minima,
                             hn::Div(summary.sums, summary.counts)),
              kDoubles, means);
    const double sign = settings_.get_sign();
    const auto* list = reinterpret_cast<const double*>(summary.largest);
    for (std::int64_t lane = 0; lane < percentiles_.cell_count; ++lane) {
      const auto count = static_cast<std::size_t>(counts[lane]);
      if (count == 0) {
        continue;
      }
      const auto get_sample = [&](std::size_t rank) {
        return sign * list[(sign < 0 ? rank : count - 1 - rank) * kDoubleLaneCount + lane];
      };
      const PercentileRank rank(settings_.percentile, count);
      percentiles_.values[window * percentiles_.day_stride + lane] = rank.interpolate_values(
          get_sample(rank.index), get_sample(std::min(rank.index + 1, count - 1)));
      if (means_.values != nullptr) {
        means_.values[window * means_.day_stride + lane] = sign * means[lane];
      }
    }
  }

  const std::span<const DoubleVector> samples_;
  const std::span<const std::int64_t> day_offsets_;
  const WindowSettings& settings_;
  const std::size_t list_size_;
  const DayRows percentiles_;
  const DayRows means_;
  /// A list of scratch, which those of the summaries follow.
  DoubleVector* const added_;
};

/// Writes the samples of one vector of cells times `sign`, and returns whether any is valid.
template <typename T>
bool decode_samples(const SampleBlock& block, std::int64_t first_cell, double sign,
                    DoubleVector* samples) {
  std::uint64_t valid_cells = 0;
  for (std::size_t sample = 0; sample < block.packings.size(); ++sample) {
    const std::size_t index = sample * block.sample_stride;
    const T* stored = static_cast<const T*>(block.values) + index + first_cell;
    const std::uint64_t bits = block.validity[index / kTransposedCellCount] >> first_cell;
    const auto [scale, offset] = block.packings[sample];
    // Samples are too far apart for the processor's prefetcher. A later block needs this line.
    __builtin_prefetch(stored + 64 / sizeof(T), /*rw=*/0, /*locality=*/2);
    valid_cells |= bits;
    const DoubleVector values =
        hn::Mul(apply_packing(load_as_doubles(stored), scale, offset), hn::Set(kDoubles, sign));
    samples[sample] = hn::IfThenElse(convert_bits_to_mask(bits),
                                     hn::Add(values, hn::Zero(kDoubles)), hn::Set(kDoubles, kNan));
  }
  return valid_cells % (1 << kDoubleLaneCount) != 0;
}

DayRows select_lanes(DayRows rows, std::int64_t first_cell) {
  return {rows.values == nullptr ? nullptr : rows.values + first_cell, rows.day_stride,
          std::min(rows.cell_count - first_cell, kDoubleLaneCount)};
}

}  // namespace

void compute_window_statistics(const SampleBlock& block, std::span<const std::int64_t> day_offsets,
                               const WindowSettings& settings, DayRows percentiles, DayRows means,
                               std::span<double> scratch) {
  auto* samples = reinterpret_cast<DoubleVector*>(scratch.data());
  for (std::int64_t cell = 0; cell < percentiles.cell_count; cell += kDoubleLaneCount) {
    if (visit_data_type(block.type, [&]<typename T>(T) {
          return decode_samples<T>(block, cell, settings.get_sign(), samples);
        })) {
      WindowSolver({samples, block.packings.size()}, day_offsets, settings,
                   select_lanes(percentiles, cell), select_lanes(means, cell),
                   samples + block.packings.size())
          .solve_all_windows();
    }
  }
}

void smooth_days(DayRows all_rows, std::int64_t day_count, std::int64_t radius) {
  // Independent sums hide the latency of their additions.
  constexpr std::int64_t kGroupSize = 4;
  DoubleVector year[kMaxCycleLength * 3 + kGroupSize];
  for (std::int64_t cell = 0; cell < all_rows.cell_count; cell += kDoubleLaneCount) {
    const DayRows rows = select_lanes(all_rows, cell);
    for (std::int64_t index = 0; index < day_count + 2 * radius + kGroupSize; ++index) {
      year[index] =
          index < day_count
              ? hn::LoadU(kDoubles, rows.values + (index < radius ? index + day_count - radius
                                                                  : index - radius) *
                                                      rows.day_stride)
              : year[index - day_count];
    }
    for (std::int64_t first_day = 0; first_day < day_count; first_day += kGroupSize) {
      const DoubleVector* centres = &year[first_day + radius];
      const DoubleVector zeros = hn::Zero(kDoubles);
      DoubleVector sums[kGroupSize] = {zeros, zeros, zeros, zeros};
      DoubleVector counts[kGroupSize] = {zeros, zeros, zeros, zeros};
      // Averaging differences keeps a constant exact. A threshold that rounding had lowered would
      // put water at the freezing point into a permanent heatwave.
      for (std::int64_t offset = -radius; offset <= radius; ++offset) {
#pragma GCC unroll 4
        for (std::int64_t day = 0; day < kGroupSize; ++day) {
          const DoubleVector differences = hn::Sub(centres[day + offset], centres[day]);
          const DoubleMask is_valid = hn::Eq(differences, differences);
          sums[day] = hn::Add(sums[day], hn::IfThenElseZero(is_valid, differences));
          counts[day] = hn::Add(counts[day], hn::IfThenElseZero(is_valid, hn::Set(kDoubles, 1)));
        }
      }
      alignas(64) double means[kGroupSize][kDoubleLaneCount];
#pragma GCC unroll 4
      for (std::int64_t day = 0; day < kGroupSize; ++day) {
        hn::Store(hn::Add(centres[day], hn::Div(sums[day], counts[day])), kDoubles, means[day]);
      }
      for (std::int64_t day = first_day; day < std::min(first_day + kGroupSize, day_count); ++day) {
        std::copy_n(means[day - first_day], rows.cell_count, rows.values + day * rows.day_stride);
      }
    }
  }
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

std::size_t WindowSettings::get_list_size() const {
  const std::size_t count = std::max<std::int64_t>(max_window_sample_count, 1);
  const std::size_t rank = PercentileRank(percentile, count).index;
  // One more element allows for the rounding of the ranks of smaller counts.
  return std::bit_ceil(std::min(count, (get_sign() < 0 ? rank + 2 : count - rank) + 1));
}

std::size_t WindowSettings::get_scratch_size() const {
  const std::size_t list_count = std::bit_width<std::uint64_t>(window_days) + 1;
  return (max_sample_count + list_count * get_list_size()) * kTransposedCellCount;
}

void compute_window_statistics(const SampleBlock& samples,
                               std::span<const std::int64_t> day_offsets,
                               const WindowSettings& settings, DayRows percentiles, DayRows means,
                               std::span<double> scratch) {
  NEARCUT_DISPATCH(compute_window_statistics)(samples, day_offsets, settings, percentiles, means,
                                              scratch);
}

void smooth_days(DayRows rows, std::int64_t day_count, std::int64_t radius) {
  NEARCUT_DISPATCH(smooth_days)(rows, day_count, radius);
}

}  // namespace nearcut
#endif
