#include "filters/statistics/radix_selector.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "filters/common/column_kernels.h"
#include "filters/common/deterministic_math.h"

namespace nearcut {
namespace {

constexpr std::size_t kExtremesPass = 0;
/// Bins of keys would be wasted on the exponents near zero if the samples have both signs.
constexpr std::size_t kLinearPass = 1;
/// Counting the samples of a row in batches loads each histogram into the cache once per batch.
constexpr std::int64_t kMaxPendingCount = 128;
constexpr std::uint64_t kSignBit = std::uint64_t{1} << 63;

/// Both zeros have the key of +0.
std::uint64_t convert_to_key(double value) {
  const auto bits = std::bit_cast<std::uint64_t>(value + 0.0);
  return bits ^ (-(bits >> 63) | kSignBit);
}

double convert_to_value(std::uint64_t key) {
  return std::bit_cast<double>((key & kSignBit) != 0 ? key ^ kSignBit : ~key);
}

/// Returns exactly the values that compute_linear_bins() assigns to `bin`, which is not empty.
ValueRange find_linear_bin_range(std::size_t bin, double scale, double offset) {
  const auto lower = static_cast<double>(bin);
  return find_stored_range(
      {bin == 0 ? -kInfinity : lower,
       bin + 1 == kRadixBinCount ? kInfinity : std::nextafter(lower + 1, lower)},
      scale, offset);
}

}  // namespace

inline void RadixSelector::Cell::add_candidate(std::uint64_t key) {
  if (key > last_key) {
    smallest_key_above = std::min(smallest_key_above, key);
    return;
  }
  if (!has_histogram) {
    const std::span keys = std::span(distinct.keys).first(distinct_count);
    const std::size_t index = std::ranges::find(keys, key) - keys.begin();
    if (index < distinct_count) {
      ++distinct.counts[index];
      return;
    }
    if (index < kMaxDistinctCount) {
      distinct.keys[index] = key;
      distinct.counts[distinct_count++] = 1;
      return;
    }
    Histogram counts{};
    for (std::size_t entry = 0; entry < kMaxDistinctCount; ++entry) {
      counts[(keys[entry] - first_key) >> get_bin_shift()] += distinct.counts[entry];
    }
    histogram = counts;
    has_histogram = true;
  }
  ++histogram[(key - first_key) >> get_bin_shift()];
}

int RadixSelector::Cell::get_bin_shift() const {
  return static_cast<int>(std::bit_width((last_key - first_key) >> kRadixBits));
}

ValueRange RadixSelector::Cell::get_key_bin_range(std::size_t bin) const {
  const std::uint64_t bin_key = first_key + (bin << get_bin_shift());
  const std::uint64_t extent =
      std::min(last_key - bin_key, (std::uint64_t{1} << get_bin_shift()) - 1);
  // As an upper bound, -0 would include +0, which belongs to the next bin.
  const std::uint64_t end_key = bin_key + extent - (bin_key + extent == ~kSignBit ? 1 : 0);
  return {convert_to_value(bin_key), convert_to_value(end_key)};
}

double RadixSelector::Cell::select_distinct_value(const PercentileRank& rank) const {
  std::array<std::pair<std::uint64_t, std::uint32_t>, kMaxDistinctCount + 1> entries;
  for (std::size_t index = 0; index < distinct_count; ++index) {
    entries[index] = {distinct.keys[index], distinct.counts[index]};
  }
  std::sort(entries.begin(), entries.begin() + distinct_count);
  entries[distinct_count].first = smallest_key_above;
  std::size_t end_rank = 0;
  for (std::size_t index = 0; index < distinct_count; ++index) {
    end_rank += entries[index].second;
    if (rank.index < end_rank) {
      const std::size_t next_index = rank.index + 1 < end_rank ? index : index + 1;
      return rank.interpolate_values(convert_to_value(entries[index].first),
                                     convert_to_value(entries[next_index].first));
    }
  }
  return kNan;  // A nondeterministic filter has changed the samples between passes.
}

void RadixSelector::allocate_cells(std::int64_t row_count, std::int64_t width, Arena& arena) {
  width_ = width;
  cells_ = arena.allocate_array<Cell>(row_count * width);
  for (std::span<double>* array : {&minima_, &maxima_, &bin_scales_, &bin_offsets_}) {
    *array = arena.allocate_array<double>(row_count * get_row_stride(width));
  }
  pending_counts_ = arena.allocate_array<std::int64_t>(row_count);
  pending_bins_ =
      arena.allocate_array<std::uint8_t>(row_count * kMaxPendingCount * get_row_stride(width));
  pending_validity_ =
      arena.allocate_array<std::uint64_t>(row_count * kMaxPendingCount * get_row_word_count(width));
  row_values_ = arena.allocate_array<double>(get_row_stride(width));
  row_selection_ = arena.allocate_array<std::uint64_t>(get_row_word_count(width));
}

void RadixSelector::reset_cells() {
  pass_index_ = kExtremesPass;
  open_cell_count_ = cells_.size();
  std::ranges::fill(minima_, kInfinity);
  std::ranges::fill(maxima_, -kInfinity);
  std::ranges::fill(bin_scales_, 0);
  std::ranges::fill(bin_offsets_, 0);
  std::ranges::fill(pending_counts_, 0);
}

void RadixSelector::add_rows(IndexRange rows, const Column& column) {
  const std::int64_t stride = get_row_stride(width_);
  for (std::int64_t row = rows.begin; row < rows.end; ++row) {
    unpack_column_with_fill(slice_column(column, (row - rows.begin) * stride), kNan, row_values_);
    const std::int64_t first = row * stride;
    if (pass_index_ == kExtremesPass) {
      extend_cell_ranges(row_values_, &minima_[first], &maxima_[first]);
    } else if (pass_index_ == kLinearPass) {
      add_pending_bins(row);
    } else {
      select_in_cell_ranges(row_values_, &minima_[first], &maxima_[first], row_selection_.data());
      for (std::int64_t word = 0; word < std::ssize(row_selection_); ++word) {
        visit_set_bits(row_selection_[word], [&](int bit) {
          const std::int64_t x = word * kCellsPerValidityWord + bit;
          cells_[row * width_ + x].add_candidate(convert_to_key(row_values_[x]));
        });
      }
    }
  }
}

void RadixSelector::add_pending_bins(std::int64_t row) {
  const std::int64_t stride = get_row_stride(width_);
  const std::int64_t first_cell = (row * kMaxPendingCount + pending_counts_[row]) * stride;
  compute_linear_bins(row_values_, &bin_scales_[row * stride], &bin_offsets_[row * stride],
                      &pending_bins_[first_cell],
                      &pending_validity_[first_cell / kCellsPerValidityWord]);
  if (++pending_counts_[row] == kMaxPendingCount) {
    count_pending_bins(row);
  }
}

void RadixSelector::count_pending_bins(std::int64_t row) {
  const std::int64_t stride = get_row_stride(width_);
  const std::int64_t sample_count = std::exchange(pending_counts_[row], 0);
  for (std::int64_t x = 0; x < width_; x += kCellsPerValidityWord) {
    Cell* const cells = &cells_[row * width_ + x];
    for (std::int64_t sample = 0; sample < sample_count; ++sample) {
      const std::int64_t first_cell = (row * kMaxPendingCount + sample) * stride + x;
      const std::uint8_t* const bins = &pending_bins_[first_cell];
      visit_set_bits(pending_validity_[first_cell / kCellsPerValidityWord],
                     [&](int bit) { ++cells[bit].histogram[bins[bit]]; });
    }
  }
}

void RadixSelector::prepare_linear_bins(Cell& cell, std::size_t index) {
  cell = {.first_key = convert_to_key(minima_[index]), .last_key = convert_to_key(maxima_[index])};
  const double scale = kRadixBinCount / (maxima_[index] - minima_[index]);
  // Otherwise all samples fall into bin 0.
  if (const double offset = -minima_[index] * scale; std::isfinite(offset)) {
    bin_scales_[index] = scale;
    bin_offsets_[index] = offset;
  }
}

std::optional<ValueRange> RadixSelector::narrow_range(Cell& cell, std::size_t index) const {
  if (pass_index_ == kLinearPass) {
    cell.sample_count = std::reduce(cell.histogram.begin(), cell.histogram.end());
  }
  PercentileRank rank(percentile_, std::max(cell.sample_count, 1U));
  rank.index -= cell.smaller_count;
  if (!cell.has_histogram) {
    cell.result = cell.select_distinct_value(rank);
    return std::nullopt;
  }
  if (cell.first_key == cell.last_key) {
    cell.result = convert_to_value(cell.first_key);
    return std::nullopt;
  }
  Histogram end_ranks;
  std::partial_sum(cell.histogram.begin(), cell.histogram.end(), end_ranks.begin());
  const std::size_t bin = std::ranges::upper_bound(end_ranks, rank.index) - end_ranks.begin();
  if (bin == kRadixBinCount) {
    return std::nullopt;  // The cell has no samples, or they have changed between passes.
  }
  const auto get_bin_range = [&](std::size_t bin_index) {
    return pass_index_ == kLinearPass
               ? find_linear_bin_range(bin_index, bin_scales_[index], bin_offsets_[index])
               : cell.get_key_bin_range(bin_index);
  };
  const ValueRange candidates = get_bin_range(bin);
  ValueRange range = candidates;
  // The sample after the percentile may be the smallest of a later bin.
  const std::size_t next_bin =
      std::ranges::upper_bound(end_ranks, rank.index + 1) - end_ranks.begin();
  if (next_bin != bin && next_bin != kRadixBinCount) {
    range.inclusive_max = get_bin_range(next_bin).inclusive_max;
  }
  cell.first_key = std::max(cell.first_key, convert_to_key(candidates.inclusive_min));
  cell.last_key = std::min(cell.last_key, convert_to_key(candidates.inclusive_max));
  cell.smaller_count += end_ranks[bin] - cell.histogram[bin];
  cell.distinct_count = 0;
  cell.has_histogram = false;
  cell.distinct = {};
  range.inclusive_min = convert_to_value(cell.first_key);
  return range;
}

void RadixSelector::finish_pass() {
  for (std::int64_t row = 0; row < std::ssize(pending_counts_); ++row) {
    count_pending_bins(row);
  }
  for (std::size_t cell_index = 0; cell_index < cells_.size(); ++cell_index) {
    Cell& cell = cells_[cell_index];
    const std::size_t index = cell_index / width_ * get_row_stride(width_) + cell_index % width_;
    if (pass_index_ == kExtremesPass) {
      prepare_linear_bins(cell, index);
    } else if (!cell.is_complete) {
      const std::optional<ValueRange> range = narrow_range(cell, index);
      minima_[index] = range ? range->inclusive_min : kNan;
      maxima_[index] = range ? range->inclusive_max : kNan;
      cell.is_complete = !range;
      open_cell_count_ -= range ? 0 : 1;
    }
  }
  ++pass_index_;
}

void RadixSelector::write_percentiles(IndexRange rows, double min_count,
                                      MutableColumn output) const {
  for (std::int64_t row = rows.begin; row < rows.end; ++row) {
    for (std::int64_t x = 0; x < width_; ++x) {
      const Cell& cell = cells_[row * width_ + x];
      const std::int64_t index = (row - rows.begin) * get_row_stride(width_) + x;
      static_cast<double*>(output.values)[index] = cell.result;
      set_bit_if(cell.sample_count >= min_count && !std::isnan(cell.result), output.validity,
                 index);
    }
  }
}

}  // namespace nearcut
