#pragma once

#include "scan/strip_sums.h"
#include "storage/codec/strip_kernels_avx2.h"

// The kernels of strip_sums.h for AVX2. Its 16 registers cannot hold the sums of a strip, so the
// cells pass through the L1 cache, and are added in groups of 8 columns.

namespace nearcut::strips {

/// For each byte, 8 lanes whose bits are all set where its bit is.
alignas(64) inline constexpr auto kLaneMasks = [] {
  std::array<std::array<std::int64_t, 8>, 256> table{};
  for (std::size_t index = 0; index < table.size() * 8; ++index) {
    table[index / 8][index % 8] = -static_cast<std::int64_t>(index / 8 >> index % 8 & 1);
  }
  return table;
}();

[[NEARCUT_AVX2]] inline RowSet find_occupied_rows(Avx2Kernels, const Word* words,
                                                  std::size_t row_count) {
  std::uint8_t empty_rows[sizeof(RowSet)] = {};
  for (std::size_t row = 0; row < row_count; row += 8) {
    empty_rows[row / 8] = _mm256_movemask_ps(_mm256_castsi256_ps(
        _mm256_cmpeq_epi32(Avx2Kernels::load_256(words + row), _mm256_setzero_si256())));
  }
  return ~load_unaligned<RowSet>(empty_rows);
}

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

/// Adds the 8 columns from `x` on. `kRowCount` is that of a target that is not continued, or 0.
template <std::size_t kRowCount>
[[gnu::target("avx2,fma"), gnu::always_inline]] inline void sum_group(const StripTarget& target,
                                                                      const StripCells& cells,
                                                                      std::size_t x, __m128i bias,
                                                                      __m256i biased_zero) {
  double* const values = target.values + (cells.column + static_cast<std::int64_t>(x));
  double* const weights = target.weights + (values - target.values);
  __m256d value_sums[2] = {};
  __m256d weight_sums[2] = {};
  if (kRowCount == 0 && target.is_continued) {
    std::memcpy(value_sums, values, sizeof(value_sums));
    std::memcpy(weight_sums, weights, sizeof(weight_sums));
  }
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(cells.selection + target.first_row);
  const std::uint16_t* row = cells.values + target.first_row * cells.row_stride + x;
  const std::size_t row_count = kRowCount > 0 ? kRowCount : target.row_count;
#pragma GCC unroll 6
  for (std::size_t tap = 0; tap < row_count; ++tap, row += cells.row_stride) {
    const std::uint8_t bits = bytes[tap * sizeof(Word) + x / 8];
    if (kRowCount == 0 && bits == 0) {
      continue;
    }
    const __m256i integers = _mm256_sub_epi32(
        _mm256_cvtepu16_epi32(_mm_loadu_si128(reinterpret_cast<const __m128i_u*>(row)) ^ bias),
        biased_zero);
    const __m256d numbers[] = {_mm256_cvtepi32_pd(_mm256_castsi256_si128(integers)),
                               _mm256_cvtepi32_pd(_mm256_extracti128_si256(integers, 1))};
#pragma GCC unroll 2
    for (std::size_t half = 0; half < 2; ++half) {
      const __m256d weight = _mm256_and_pd(
          _mm256_set1_pd(target.taps[tap].weight),
          _mm256_load_pd(reinterpret_cast<const double*>(&kLaneMasks[bits][4 * half])));
      value_sums[half] = _mm256_fmadd_pd(numbers[half], weight, value_sums[half]);
      weight_sums[half] = kRowCount > 0 && tap == 0 ? weight : weight_sums[half] + weight;
    }
  }
#pragma GCC unroll 2
  for (std::size_t half = 0; half < 2; ++half) {
    _mm256_storeu_pd(values + 4 * half, value_sums[half]);
    _mm256_storeu_pd(weights + 4 * half, weight_sums[half]);
  }
}

[[gnu::target("avx2,bmi,bmi2,fma")]] inline void sum_cells(Avx2Kernels, const StripTargets& targets,
                                                           const StripCells cells,
                                                           RowSet occupied_rows) {
  constexpr std::size_t kGroupCount = kStripWidth / 8;
  // A list spares a branch per group.
  std::uint8_t groups[(kMaxCompressedTargetCount + 1) * kGroupCount];
  std::uint8_t* end = groups;
  for (TargetCursor cursor(targets, occupied_rows); cursor.has_target();) {
    const StripTarget& target = cursor.take_target();
    Word columns = 0;
    for (const Word word : std::span(cells.selection + target.first_row, target.row_count)) {
      columns |= word;
    }
    target.mark_groups(cells.column, columns);
#pragma GCC unroll 4
    for (std::size_t group = 0; group < kGroupCount; ++group) {
      *end = static_cast<std::uint8_t>((&target - targets.elements) * kGroupCount + group);
      end += (columns >> 8 * group & 0xff) != 0 ? 1 : 0;
    }
  }
  static_assert(kMaxCompressedTargetCount * kGroupCount <= 256);
  const __m128i bias = _mm_set1_epi16(targets.bias);
  const __m256i biased_zero = _mm256_set1_epi32(targets.biased_zero);
  for (const std::uint8_t group : std::span(groups, end)) {
    const StripTarget& target = targets.elements[group / kGroupCount];
    const std::size_t x = group % kGroupCount * 8;
    if (target.has_head && target.row_count == 4) {
      sum_group<4>(target, cells, x, bias, biased_zero);
    } else if (target.has_head && target.row_count == 5) {
      sum_group<5>(target, cells, x, bias, biased_zero);
    } else {
      sum_group<0>(target, cells, x, bias, biased_zero);
    }
  }
}

}  // namespace nearcut::strips
