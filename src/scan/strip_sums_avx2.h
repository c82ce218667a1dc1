#pragma once

#include "scan/strip_sums.h"
#include "storage/codec/strip_kernels_avx2.h"

// The kernels of strip_sums.h for AVX2. Its 16 registers cannot hold the sums of a strip, so the
// cells are decoded first, and are added in groups of 8 columns.

namespace nearcut::strips {

/// For each byte, 8 lanes whose bits are all set where its bit is.
alignas(64) inline constexpr auto kLaneMasks = [] {
  std::array<std::array<std::int64_t, 8>, 256> table{};
  for (std::size_t index = 0; index < table.size() * 8; ++index) {
    table[index / 8][index % 8] = -static_cast<std::int64_t>(index / 8 >> index % 8 & 1);
  }
  return table;
}();

[[NEARCUT_AVX2]] inline Word find_cells_in_range(Avx2Kernels, const std::uint16_t* cells,
                                                 CyclicRange range) {
  __m256i halves[2];
#pragma GCC unroll 2
  for (std::size_t half = 0; half < 2; ++half) {
    const __m256i offsets =
        _mm256_sub_epi16(Avx2Kernels::load_256(cells + 16 * half), _mm256_set1_epi16(range.first));
    halves[half] =
        _mm256_cmpeq_epi16(offsets, _mm256_min_epu16(offsets, _mm256_set1_epi16(range.span)));
  }
  return _mm256_movemask_epi8(
      _mm256_permute4x64_epi64(_mm256_packs_epi16(halves[0], halves[1]), 0xd8));
}

/// Adds the 8 columns of `strip` from `x` on. `kRowCount` is that of `rows` if they are not
/// continued, or 0.
template <std::size_t kRowCount>
[[gnu::target("avx2,fma"), gnu::always_inline]] inline void sum_group(const BandRows& rows,
                                                                      const Strip& strip,
                                                                      std::size_t x, __m128i bias) {
  const std::int64_t column = strip.column + static_cast<std::int64_t>(x);
  __m256d values[2] = {};
  __m256d weights[2] = {};
  if (kRowCount == 0 && rows.is_continued) {
    std::memcpy(values, rows.values + column, sizeof(values));
    std::memcpy(weights, rows.weights + column, sizeof(weights));
  }
  const auto* bytes =
      reinterpret_cast<const std::uint8_t*>(strip.validity + rows.first_row) + x / 8;
  const std::uint16_t* const cells = strip.cells + rows.first_row * kStripWidth + x;
  const std::size_t row_count = kRowCount > 0 ? kRowCount : rows.taps.size();
#pragma GCC unroll 6
  for (std::size_t tap = 0; tap < row_count; ++tap) {
    const std::uint8_t bits = bytes[tap * sizeof(Word)];
    if (kRowCount == 0 && bits == 0) {
      continue;
    }
    const __m128i stored = Avx2Kernels::load_128(cells + tap * kStripWidth);
    const __m256i integers =
        _mm256_sub_epi32(_mm256_cvtepu16_epi32(stored ^ bias), _mm256_set1_epi32(rows.biased_zero));
    const __m256d numbers[] = {_mm256_cvtepi32_pd(_mm256_castsi256_si128(integers)),
                               _mm256_cvtepi32_pd(_mm256_extracti128_si256(integers, 1))};
#pragma GCC unroll 2
    for (std::size_t half = 0; half < 2; ++half) {
      const __m256d weight = _mm256_and_pd(
          _mm256_set1_pd(rows.taps[tap].weight),
          _mm256_load_pd(reinterpret_cast<const double*>(&kLaneMasks[bits][4 * half])));
      values[half] = _mm256_fmadd_pd(numbers[half], weight, values[half]);
      weights[half] = kRowCount > 0 && tap == 0 ? weight : weights[half] + weight;
    }
  }
#pragma GCC unroll 2
  for (std::size_t half = 0; half < 2; ++half) {
    _mm256_storeu_pd(rows.values + column + 4 * half, values[half]);
    _mm256_storeu_pd(rows.weights + column + 4 * half, weights[half]);
  }
}

template <std::size_t kRowCount>
[[gnu::target("avx2,bmi,bmi2,fma"), gnu::noinline, gnu::flatten]] void sum_groups(
    const BandRows& band_rows) {
  constexpr std::size_t kGroupCount = kStripWidth / 8;
  const BandRows rows = band_rows;  // The stores of vectors cannot alias a copy.
  const std::size_t row_count = kRowCount > 0 ? kRowCount : rows.taps.size();
  const __m128i bias = _mm_set1_epi16(rows.band.bias);
  for (std::size_t first = 0; first < rows.band.strip_count; first += kStripsPerWord) {
    const Strip* const strips = &rows.band.strips[first];
    // A list spares a branch per group.
    std::uint8_t groups[(kStripsPerWord + 1) * kGroupCount];
    std::uint8_t* end = groups;
    visit_set_bits(rows.band.summed_strips[first / kStripsPerWord], [&](int index) {
      Word columns = 0;
      for (const Word word : std::span(strips[index].validity + rows.first_row, row_count)) {
        columns |= word;
      }
      rows.mark_groups(strips[index], columns);
#pragma GCC unroll 4
      for (std::size_t group = 0; group < kGroupCount; ++group) {
        *end = static_cast<std::uint8_t>(index * kGroupCount + group);
        end += (columns >> 8 * group & 0xff) != 0 ? 1 : 0;
      }
    });
    for (const std::uint8_t group : std::span(groups, end)) {
      sum_group<kRowCount>(rows, strips[group / kGroupCount], group % kGroupCount * 8, bias);
    }
  }
}

inline void sum_rows(Avx2Kernels, const BandRows& rows) {
  static constexpr std::array kKernels = {sum_groups<0>, sum_groups<1>, sum_groups<2>,
                                          sum_groups<3>, sum_groups<4>, sum_groups<5>,
                                          sum_groups<6>};
  kKernels[!rows.is_continued && rows.taps.size() < kKernels.size() ? rows.taps.size() : 0](rows);
}

}  // namespace nearcut::strips
