#include "filters/statistics/radix_selector.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "filters/statistics/percentile.h"

namespace nearcut {
namespace {

constexpr std::uint64_t kSignBit = std::uint64_t{1} << 63;

std::uint64_t convert_to_key(double value) {
  const auto bits = std::bit_cast<std::uint64_t>(value);
  return bits ^ (-(bits >> 63) | kSignBit);
}

double convert_to_value(std::uint64_t key) {
  return std::bit_cast<double>((key & kSignBit) != 0 ? key ^ kSignBit : ~key);
}

}  // namespace

void RadixSelector::allocate_cells(DataType type, std::int64_t plane_count, std::int64_t row_count,
                                   std::int64_t width, Arena& arena) {
  row_count_ = row_count;
  width_ = width;
  cells_ = arena.allocate_array<Cell>(plane_count * row_count * width);
  candidates_ = arena.allocate_array<Candidates>(plane_count * row_count * width);
  batch_.allocate_samples(type, kMaxBatchSize, row_count, width, arena);
}

void RadixSelector::reset_cells() {
  std::ranges::fill(cells_, Cell());
  batch_size_ = 0;
}

inline void RadixSelector::add_sample(double value, Cell& cell, Candidates& candidates) {
  const std::uint64_t key = convert_to_key(value);
  const std::uint64_t key_if_above = key | -std::uint64_t{key <= cell.last_key};
  cell.smallest_key_above = std::min(cell.smallest_key_above, key_if_above);
  if (key - cell.first_key > cell.last_key - cell.first_key) {
    return;
  }
  cell.smallest_candidate = std::min(cell.smallest_candidate, key);
  cell.largest_candidate = std::max(cell.largest_candidate, key);
  if (cell.is_collecting) {
    candidates.values[cell.candidate_count % kMaxCollectedCount] = value;
  } else if (cell.sample_count != 0) {
    ++candidates.histogram[(key - cell.first_key) >> cell.bin_shift];
  }
  ++cell.candidate_count;
}

void RadixSelector::add_rows(std::int64_t plane_index, IndexRange rows, const Column& column) {
  if (rows.begin == 0) {
    if (plane_index != batch_plane_index_ || batch_size_ == kMaxBatchSize) {
      flush_batch();
    }
    batch_plane_index_ = plane_index;
    ++batch_size_;
  }
  batch_.store_rows(batch_size_ - 1, rows, column);
}

void RadixSelector::flush_batch() {
  for (std::int64_t row = 0; row < row_count_; ++row) {
    batch_.visit_series({0, batch_size_}, row, [&](std::int64_t x, std::span<double> series) {
      const std::int64_t index = (batch_plane_index_ * row_count_ + row) * width_ + x;
      // The copy can stay in registers.
      if (Cell cell = cells_[index]; !cell.is_complete) {
        for (const double value : series.first(copy_valid_values(series, series.data()))) {
          add_sample(value, cell, candidates_[index]);
        }
        cells_[index] = cell;
      }
    });
  }
  batch_size_ = 0;
}

bool RadixSelector::finish_cell(Cell& cell, Candidates& candidates) const {
  const bool has_histogram = cell.sample_count != 0;
  cell.sample_count = has_histogram ? cell.sample_count : cell.candidate_count;
  PercentileRank rank(percentile_, std::max(cell.sample_count, 1U));
  rank.index -= cell.smaller_count;
  // This holds without samples, or if a nondeterministic filter has changed them between passes.
  if (rank.index >= cell.candidate_count ||
      (cell.is_collecting && cell.candidate_count > kMaxCollectedCount)) {
    cell.sample_count = 0;
    return true;
  }
  const double value_above = convert_to_value(cell.smallest_key_above);
  if (cell.smallest_candidate == cell.largest_candidate) {
    const double value = convert_to_value(cell.smallest_candidate);
    cell.result =
        rank.interpolate_values(value, rank.index + 1 < cell.candidate_count ? value : value_above);
    return true;
  }
  if (cell.is_collecting) {
    std::array<double, 2 * kMaxCollectedCount> scratch{};
    cell.result = select_rank(std::span(candidates.values).first(cell.candidate_count), rank,
                              value_above, scratch);
    return true;
  }

  Cell next{.first_key = cell.smallest_candidate,
            .last_key = cell.largest_candidate,
            .sample_count = cell.sample_count,
            .smaller_count = cell.smaller_count};
  std::uint32_t next_count = cell.candidate_count;
  if (has_histogram) {
    std::uint64_t bin = 0;
    for (; rank.index >= (next_count = candidates.histogram[bin]); ++bin) {
      rank.index -= next_count;
      next.smaller_count += next_count;
    }
    const std::uint64_t bin_key = cell.first_key + (bin << cell.bin_shift);
    next.first_key = std::max(next.first_key, bin_key);
    next.last_key =
        bin_key + std::min(next.last_key - bin_key, (std::uint64_t{1} << cell.bin_shift) - 1);
  }
  next.bin_shift = std::bit_width((next.last_key - next.first_key) >> kRadixBits);
  next.is_collecting = next_count <= kMaxCollectedCount;
  cell = next;
  candidates = next.is_collecting ? Candidates{.values = {}} : Candidates{.histogram = {}};
  return false;
}

void RadixSelector::finish_pass() {
  flush_batch();
  for (std::size_t index = 0; index < cells_.size(); ++index) {
    Cell& cell = cells_[index];
    cell.is_complete = cell.is_complete || finish_cell(cell, candidates_[index]);
  }
}

bool RadixSelector::is_complete() const { return std::ranges::all_of(cells_, &Cell::is_complete); }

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
