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

/// Whether sum_rows() accepts strips with residuals, and overwrites the sums of all columns of each
/// strip that it adds, unless they are continued.
template <typename Kernels>
inline constexpr bool kSumsWholeStrips = false;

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

  /// Marks the groups that hold the `columns` of `strip`, of which none lies before column 0.
  void mark_groups(const Strip& strip, Word columns) const {
    static_assert(kSourceGroupSize == 8);
    const std::uint64_t groups = std::rotl(
        find_nonzero_bytes(std::uint64_t{columns} << (strip.column & 7)), strip.column >> 3 & 63);
    occupied_groups[strip.group_word] |= groups & strip.group_bits;
    occupied_groups[strip.group_word + 1] |= groups & ~strip.group_bits;
  }
};

inline void clear_strip(PortableKernels, const BandRows& rows, const Strip& strip) {
  std::fill_n(rows.values + strip.column, kStripWidth, 0);
  std::fill_n(rows.weights + strip.column, kStripWidth, 0);
}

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

/// Calls `visit(strip)` for StripBand::summed_strips, from left to right.
template <typename Visitor>
void visit_summed_strips(const StripBand& band, const Visitor& visit) {
  const std::size_t strip_count = band.strip_count;
  for (std::size_t first = 0; first < strip_count; first += kStripsPerWord) {
    Strip* const strips = &band.strips[first];
    for (Word bits = band.summed_strips[first / kStripsPerWord]; bits != 0; bits &= bits - 1) {
      visit(strips[std::countr_zero(bits)]);
    }
  }
}

/// Writes the cells of StripBand::summed_strips to `rows`.
inline void mask_strips(PortableKernels, const StripBand& band, std::size_t first_row,
                        std::size_t row_count, const MaskedRows& rows) {
  StripMasker* const mask_strip = get_strip_masker();
  visit_summed_strips(band, [&](const Strip& strip) {
    mask_strip({strip.cells + first_row * kStripWidth, strip.validity + first_row, row_count,
                /*strip_count=*/1},
               rows, rows.get_cells(0) + strip.column);
  });
}

inline void sum_rows(PortableKernels, const BandRows& rows) {
  for (const Strip& strip : rows.band.strips.first(rows.band.strip_count)) {
    for (std::size_t tap = 0; tap < rows.taps.size(); ++tap) {
      const std::size_t row = rows.first_row + tap;
      const double weight = rows.taps[tap].weight;
      rows.mark_groups(strip, strip.validity[row]);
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
