#pragma once

#include "scan/strip_sums_avx2.h"
#include "storage/codec/strip_kernels_avx512.h"

// The kernels of strip_sums.h for AVX-512. The cells and the sums of a strip stay in registers.

namespace nearcut::strips {

[[NEARCUT_AVX512_VBMI2]] inline RowSet find_occupied_rows(Avx512Kernels, const Word* words,
                                                          std::size_t row_count) {
  std::uint64_t halves[2] = {};
#pragma GCC unroll 4
  for (std::size_t row = 0; row < kMaxCompressedRowCount; row += 32) {
    if (row < row_count) {
      const __m512i upper = _mm512_loadu_si512(words + row);
      const __m512i lower = _mm512_loadu_si512(words + row + 16);
      halves[row / 64] |= std::uint64_t{_mm512_kunpackw(_mm512_test_epi32_mask(lower, lower),
                                                        _mm512_test_epi32_mask(upper, upper))}
                          << row % 64;
    }
  }
  return RowSet{halves[1]} << 64 | halves[0];
}

/// Delivers the biased cells of a strip from memory.
struct StoredRows {
  [[nodiscard]] bool is_empty(std::size_t row) const { return cells.selection[row] == 0; }

  [[NEARCUT_AVX512_VBMI2]] __m512i read_row(std::size_t row, Word /*first_row_mask*/) const {
    return _mm512_loadu_si512(cells.values + row * cells.row_stride) ^ bias;
  }

  __m512i bias;
  StripCells cells;
};

/// Decodes the biased cells of a strip. Each row that is not empty must be read, in order.
struct DecodedRows {
  [[nodiscard]] bool is_empty(std::size_t row) const { return presence[row] == 0; }

  [[NEARCUT_AVX512_VBMI2]] __m512i read_row(std::size_t row, Word first_row_mask) {
    return values = Avx512Kernels::add_residuals(values, presence[row] & first_row_mask, residuals);
  }

  __m512i values;
  const Word* presence;
  const std::uint16_t* residuals;
};

/// The sums of one target in the columns of a strip.
class StripSums {
 public:
  [[NEARCUT_AVX512_VBMI2]] explicit StripSums(std::uint16_t biased_zero)
      : zero_cells_(_mm512_set1_epi16(biased_zero)),
        zeros_(_mm512_set1_pd(kUnitBase + biased_zero)) {
#pragma GCC unroll 4
    for (int part = 0; part < kPartCount; ++part) {
      lane_indices_[part] = _mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7) + 8 * part;
    }
  }

  template <typename Rows>
  [[NEARCUT_AVX512_VBMI2]] void sum_target(const StripTarget& target, std::int64_t column,
                                           const Word* selection, Rows& rows) {
    double* const values = target.values + column;
    double* const weights = target.weights + column;
#pragma GCC unroll 4
    for (int part = 0; part < kPartCount; ++part) {
      values_[part] = weights_[part] = _mm512_setzero_pd();
    }
    const std::size_t first_row = target.first_row;
    Word first_row_mask = target.first_row_mask;
    Word columns = 0;
    std::size_t tap = 0;
    if (target.has_head) {
      __m512i subsets = _mm512_setzero_si512();
#pragma GCC unroll 4
      for (; tap < kHeadRowCount; ++tap, first_row_mask = ~Word{0}) {
        const Word bits = selection[first_row + tap];
        columns |= bits;
        add_values(rows.read_row(first_row + tap, first_row_mask), bits, target.taps[tap].weight);
        subsets = _mm512_mask_add_epi16(subsets, bits, subsets, _mm512_set1_epi16(1 << tap));
      }
#pragma GCC unroll 4
      for (int part = 0; part < kPartCount; ++part) {
        weights_[part] =
            _mm512_permutex2var_pd(_mm512_load_pd(target.head_weights),
                                   _mm512_permutexvar_epi16(lane_indices_[part], subsets),
                                   _mm512_load_pd(target.head_weights + 8));
      }
    } else if (target.is_continued) {
#pragma GCC unroll 4
      for (int part = 0; part < kPartCount; ++part) {
        values_[part] = _mm512_loadu_pd(values + 8 * part);
        weights_[part] = _mm512_loadu_pd(weights + 8 * part);
      }
    }
    for (; tap < target.row_count; ++tap, first_row_mask = ~Word{0}) {
      const std::size_t row = first_row + tap;
      if (rows.is_empty(row)) {
        continue;
      }
      columns |= selection[row];
      add_values(rows.read_row(row, first_row_mask), selection[row], target.taps[tap].weight);
      add_weights(selection[row], target.taps[tap].weight);
    }
#pragma GCC unroll 4
    for (int part = 0; part < kPartCount; ++part) {
      _mm512_storeu_pd(values + 8 * part, values_[part]);
      _mm512_storeu_pd(weights + 8 * part, weights_[part]);
    }
    target.mark_groups(column, columns);
  }

 private:
  static constexpr int kPartCount = kStripWidth / 8;
  /// The low bits of this number's mantissa count units, which converts a cell without rounding.
  static constexpr double kUnitBase = 0x1p52;

  [[NEARCUT_AVX512_VBMI2]] void add_values(__m512i cells, Word bits, double weight) {
    const __m512i selected = _mm512_mask_mov_epi16(zero_cells_, bits, cells);
#pragma GCC unroll 4
    for (int part = 0; part < kPartCount; ++part) {
      const __m512d numbers = _mm512_castsi512_pd(
          _mm512_mask_permutexvar_epi16(_mm512_castpd_si512(_mm512_set1_pd(kUnitBase)), 0x11111111,
                                        lane_indices_[part], selected));
      values_[part] = _mm512_fmadd_pd(numbers - zeros_, _mm512_set1_pd(weight), values_[part]);
    }
  }

  [[NEARCUT_AVX512_VBMI2]] void add_weights(Word bits, double weight) {
#pragma GCC unroll 4
    for (int part = 0; part < kPartCount; ++part) {
      weights_[part] = _mm512_mask_add_pd(weights_[part], static_cast<__mmask8>(bits >> 8 * part),
                                          weights_[part], _mm512_set1_pd(weight));
    }
  }

  const __m512i zero_cells_;
  const __m512d zeros_;
  __m512i lane_indices_[kPartCount];
  __m512d values_[kPartCount];
  __m512d weights_[kPartCount];
};

template <typename Rows>
[[NEARCUT_AVX512_VBMI2]] void sum_rows(const StripTargets& targets, std::int64_t column,
                                       const Word* selection, Rows rows, RowSet occupied_rows) {
  StripSums sums(targets.biased_zero);
  for (TargetCursor cursor(targets, occupied_rows); cursor.has_target();) {
    sums.sum_target(cursor.take_target(), column, selection, rows);
  }
}

[[NEARCUT_AVX512_VBMI2, gnu::noinline, gnu::flatten]] inline void sum_cells(
    Avx512Kernels, const StripTargets& targets, const StripCells& cells, RowSet occupied_rows) {
  sum_rows(targets, cells.column, cells.selection,
           StoredRows{_mm512_set1_epi16(targets.bias), cells}, occupied_rows);
}

/// Decodes `rows`, which are those of `targets` and start a strip, and adds the cells of
/// `selection`. Each valid cell has a residual, and `occupied_rows` are the rows with one.
[[NEARCUT_AVX512_VBMI2, gnu::noinline, gnu::flatten]] inline void sum_residuals(
    const StripTargets& targets, std::int64_t column, const DifferenceRows<std::uint16_t>& rows,
    const Word* selection, RowSet occupied_rows) {
  const __m512i values = _mm512_loadu_si512(rows.predictions) ^ _mm512_set1_epi16(targets.bias);
  sum_rows(targets, column, selection, DecodedRows{values, rows.presence, rows.residuals},
           occupied_rows);
}

}  // namespace nearcut::strips
