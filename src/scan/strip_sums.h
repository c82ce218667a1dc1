#pragma once

#include <bit>
#include <cmath>

#include "scan/strip_band.h"
#include "storage/codec/strip_kernels.h"

// Adds rows of a StripBand to RowSums. Each kernel rounds as accumulate_source_rows() does: one FMA
// per cell and one addition per weight, from top to bottom. Strips are added from left to right,
// because a kernel may write zeros to the sums of all columns of a strip.

namespace nearcut::strips {

static_assert(kRowSumPadding >= std::int64_t{kStripWidth});

inline constexpr std::size_t kStripsPerWord = 8 * sizeof(Word);

/// Whether sum_rows() accepts strips with residuals.
template <typename Kernels>
inline constexpr bool kDecodesWhileSumming = false;

/// The arguments of StripBand::accumulate_rows().
struct BandRows {
  const StripBand& band;
  std::size_t first_row;
  std::span<const Tap> taps;
  double* values;
  double* weights;
  std::uint64_t* occupied_groups;
  /// RowSums::stored_zero after an exclusive or with the bias.
  std::uint16_t biased_zero;
  bool is_continued;

  /// Returns which of the 32 strips from `first_strip` on have a valid cell in the rows.
  [[nodiscard]] Word find_occupied_strips(std::size_t first_strip, std::size_t row_count) const {
    const Word* words = &band.occupied_strips[first_strip / kStripsPerWord * band.word_stride];
    Word strips = 0;
    for (std::size_t tap = 0; tap < row_count; ++tap) {
      strips |= words[first_row + tap];
    }
    return strips;
  }

  /// Marks the groups of the `bits` of the strip at `column`, of which none lies before column 0.
  void mark_groups(std::int64_t column, Word bits) const {
    const std::size_t first_column = std::max<std::int64_t>(column, 0);
    const std::uint64_t groups = find_nonzero_bytes(
        std::uint64_t{bits} >> (first_column - column) << first_column % kSourceGroupSize);
    const std::size_t group = first_column / kSourceGroupSize;
    occupied_groups[group / 64] |= groups << group % 64;
    occupied_groups[group / 64 + 1] |= groups >> 1 >> (63 - group % 64);
  }
};

/// The stored values `first` to `first + span`, modulo 65,536.
struct CyclicRange {
  std::uint16_t first;
  std::uint16_t span;
};

/// Returns the cells of one row of a strip that are in `range`.
[[nodiscard]] inline Word find_cells_in_range(PortableKernels, const std::uint16_t* cells,
                                              CyclicRange range) {
  Word bits = 0;
  for (std::size_t x = 0; x < kStripWidth; ++x) {
    bits |= Word{static_cast<std::uint16_t>(cells[x] - range.first) <= range.span} << x;
  }
  return bits;
}

inline void sum_rows(PortableKernels, const BandRows& rows) {
  for (const Strip& strip : rows.band.strips.first(rows.band.strip_count)) {
    for (std::size_t tap = 0; tap < rows.taps.size(); ++tap) {
      const std::size_t row = rows.first_row + tap;
      const double weight = rows.taps[tap].weight;
      rows.mark_groups(strip.column, strip.validity[row]);
      visit_set_bits(strip.validity[row], [&](int x) {
        const int value = strip.cells[row * kStripWidth + x] ^ rows.band.bias;
        double& sum = rows.values[strip.column + x];
        sum = std::fma(value - rows.biased_zero, weight, sum);
        rows.weights[strip.column + x] += weight;
      });
    }
  }
}

}  // namespace nearcut::strips
