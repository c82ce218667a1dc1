#pragma once

#include "scan/strip_sums_avx2.h"
#include "storage/codec/strip_kernels_avx512.h"

// The kernels of strip_sums.h for AVX-512. The cells and the sums of a strip stay in registers.

namespace nearcut::strips {

template <>
inline constexpr bool kSumsWholeStrips<Avx512Kernels> = true;

/// Keeps GCC from precomputing addresses relative to `pointer`, for which it lacks registers.
template <typename T>
T* hide_value(T* pointer) {
  asm("" : "+r"(pointer));
  return pointer;
}

/// GCC would load a word either into a mask or into a general register, and move it to the other.
[[NEARCUT_AVX512_VBMI2]] inline __mmask32 load_mask(const Word* word) {
  __mmask32 mask = 0;
  asm("kmovd %1, %0" : "=Yk"(mask) : "m"(*word));
  return mask;
}

// A source delivers the biased cells of the rows of a strip. Each row for which has_residuals() is
// true must be read, in order. `row_mask` is 0 for a row that is read again, and otherwise has all
// bits set.

/// The source of a strip without layers.
struct StoredRows {
  [[nodiscard]] static bool has_residuals(std::size_t /*tap*/) { return false; }

  [[NEARCUT_AVX512_VBMI2]] __m512i read_row(std::size_t tap, Word /*row_mask*/) const {
    return _mm512_load_si512(cells + tap * kStripWidth) ^ bias;
  }

  __m512i bias;
  const std::uint16_t* cells;
};

/// The source of one layer.
class DecodedRows {
 public:
  [[NEARCUT_AVX512_VBMI2]] DecodedRows(const StripLayer& layer, const Word* presence)
      : values_(_mm512_load_si512(layer.last_row)),
        presence_(presence),
        residuals_(layer.residuals) {}

  [[nodiscard]] bool has_residuals(std::size_t tap) const { return presence_[tap] != 0; }
  [[NEARCUT_AVX512_VBMI2]] __mmask32 load_presence(std::size_t tap) const {
    return load_mask(presence_ + tap);
  }

  [[NEARCUT_AVX512_VBMI2]] __m512i read_row(std::size_t tap, Word row_mask) {
    const Word bits = presence_[tap] & row_mask;
    const std::uint16_t* next = residuals_;
    values_ = Avx512Kernels::add_residuals(
        values_, __builtin_constant_p(row_mask) ? load_presence(tap) : bits, next);
    asm("" : "+v"(values_));
    residuals_ += _mm_popcnt_u64(bits);
    return values_;
  }

  [[NEARCUT_AVX512_VBMI2]] void save_state(StripLayer& layer) const {
    _mm512_store_si512(layer.last_row, values_);
    layer.residuals = residuals_;
    __builtin_prefetch(residuals_ + kStripWidth);
    __builtin_prefetch(residuals_ + 2 * kStripWidth);
  }

 private:
  __m512i values_;
  const Word* presence_;
  const std::uint16_t* residuals_;
};

/// The source of two layers.
struct LayeredRows {
  [[nodiscard]] bool has_residuals(std::size_t tap) const {
    return static_cast<int>(upper.has_residuals(tap)) | static_cast<int>(lower.has_residuals(tap));
  }

  [[NEARCUT_AVX512_VBMI2]] __m512i read_row(std::size_t tap, Word row_mask) {
    return _mm512_mask_mov_epi16(lower.read_row(tap, row_mask), upper.load_presence(tap),
                                 upper.read_row(tap, row_mask));
  }

  DecodedRows upper;
  DecodedRows lower;
};

/// Calls `read_rows(source, validity)` with the source of `strip` and its bitmap from `first_row`
/// on.
template <typename Function>
[[NEARCUT_AVX512_VBMI2]] void call_with_source(Strip& strip, std::size_t first_row,
                                               std::uint16_t bias, const Function& read_rows) {
  auto& [first, second] = strip.layers;
  const Word* const validity = hide_value(strip.validity + first_row);
  if (first.presence == strip.validity) {
    DecodedRows source(first, validity);
    read_rows(source, validity);
    source.save_state(first);
  } else if (strip.layer_count == 2) {
    LayeredRows source{{first, hide_value(first.presence + first_row)},
                       {second, hide_value(second.presence + first_row)}};
    read_rows(source, validity);
    source.upper.save_state(first);
    source.lower.save_state(second);
  } else if (strip.layer_count == 1) {
    DecodedRows source(first, hide_value(first.presence + first_row));
    read_rows(source, validity);
    source.save_state(first);
  } else {
    StoredRows source{_mm512_set1_epi16(bias), hide_value(strip.cells + first_row * kStripWidth)};
    read_rows(source, validity);
  }
}

/// The weights of up to this many leading rows are added by a lookup.
inline constexpr std::size_t kMaxHeadCount = 4;

/// Adds `kRowCount` rows, or any number if that is 0. The sums are continued if `kHeadCount` is 0.
template <std::size_t kHeadCount, std::size_t kRowCount>
class StripSums {
 public:
  [[NEARCUT_AVX512_VBMI2, gnu::noinline, gnu::flatten]] static void sum_rows(const BandRows& rows) {
    StripSums sums(rows);
    visit_summed_strips(rows.band, [&](Strip& strip) { sums.sum_strip(strip); });
  }

 private:
  static constexpr int kPartCount = kStripWidth / 8;
  /// The low bits of this number's mantissa count units, which converts a cell without rounding.
  static constexpr double kUnitBase = 0x1p52;

  [[NEARCUT_AVX512_VBMI2]] explicit StripSums(const BandRows& rows)
      : rows_(rows),
        first_row_mask_(rows.first_row < rows.band.decoded_row_count ? 0 : ~Word{0}),
        bias_(rows.band.bias),
        zero_cells_(_mm512_set1_epi16(rows.biased_zero)),
        zeros_(_mm512_set1_pd(kUnitBase + rows.biased_zero)) {
#pragma GCC unroll 4
    for (int part = 0; part < kPartCount; ++part) {
      numbers_[part] = _mm512_castpd_si512(_mm512_set1_pd(kUnitBase));
      lane_indices_[part] = _mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7) + 8 * part;
    }
    asm("" : "+Yk"(low_words_));
    constexpr std::array<std::uint16_t, kMaxHeadCount> kSubsets = {0xaaaa, 0xcccc, 0xf0f0, 0xff00};
#pragma GCC unroll 4
    for (std::size_t tap = 0; tap < kHeadCount; ++tap) {
      head_weights_[tap] = _mm512_set1_pd(rows.taps[tap].weight);
#pragma GCC unroll 2
      for (int half = 0; half < 2; ++half) {
        subset_weights_[half] = _mm512_mask_add_pd(subset_weights_[half], kSubsets[tap] >> 8 * half,
                                                   subset_weights_[half], head_weights_[tap]);
      }
    }
  }

  [[nodiscard]] std::size_t get_row_count() const {
    return kRowCount > 0 ? kRowCount : rows_.taps.size();
  }

  [[NEARCUT_AVX512_VBMI2]] void sum_strip(Strip& strip) {
    call_with_source(strip, rows_.first_row, bias_, [&](auto& source, const Word* validity) {
      sum_source(strip, validity, source);
    });
  }

  template <typename Source>
  [[NEARCUT_AVX512_VBMI2]] void sum_source(const Strip& strip, const Word* validity,
                                           Source& source) {
    double* const values = hide_value(rows_.values + strip.column);
    double* const weights = hide_value(rows_.weights + strip.column);
    Word columns = 0;
#pragma GCC unroll 4
    for (int part = 0; part < kPartCount; ++part) {
      values_[part] = kHeadCount > 0 ? __m512d{} : _mm512_loadu_pd(values + 8 * part);
    }
    __m512i subsets = _mm512_setzero_si512();
#pragma GCC unroll 4
    for (std::size_t tap = 0; tap < kHeadCount; ++tap) {
      columns |= validity[tap];
      const __mmask32 mask = add_values(source, tap, validity + tap, head_weights_[tap]);
      subsets = _mm512_mask_add_epi16(subsets, mask, subsets, _mm512_set1_epi16(1 << tap));
    }
#pragma GCC unroll 4
    for (int part = 0; part < kPartCount; ++part) {
      weights_[part] = kHeadCount > 0
                           ? _mm512_permutex2var_pd(subset_weights_[0],
                                                    _mm512_maskz_permutexvar_epi16(
                                                        low_words_, lane_indices_[part], subsets),
                                                    subset_weights_[1])
                           : _mm512_loadu_pd(weights + 8 * part);
    }
    const std::size_t row_count = get_row_count();
#pragma GCC unroll 2
    for (std::size_t tap = kHeadCount; tap < row_count; ++tap) {
      if (kRowCount > 0 || validity[tap] != 0 || source.has_residuals(tap)) {
        const __m512d weight = _mm512_set1_pd(rows_.taps[tap].weight);
        columns |= validity[tap];
        add_values(source, tap, validity + tap, weight);
        add_weights(validity + tap, weight);
      }
    }
#pragma GCC unroll 4
    for (int part = 0; part < kPartCount; ++part) {
      _mm512_storeu_pd(values + 8 * part, values_[part]);
      _mm512_storeu_pd(weights + 8 * part, weights_[part]);
    }
    rows_.mark_groups(strip, columns);
  }

  /// Returns the mask of `word`.
  template <typename Source>
  [[NEARCUT_AVX512_VBMI2]] __mmask32 add_values(Source& source, std::size_t tap, const Word* word,
                                                __m512d weight) {
    const __mmask32 mask = load_mask(word);
    const __m512i cells =
        tap == 0 ? source.read_row(tap, first_row_mask_) : source.read_row(tap, ~Word{0});
    const __m512i selected = _mm512_mask_mov_epi16(zero_cells_, mask, cells);
#pragma GCC unroll 4
    for (int part = 0; part < kPartCount; ++part) {
      numbers_[part] =
          _mm512_mask_permutexvar_epi16(numbers_[part], low_words_, lane_indices_[part], selected);
      values_[part] =
          _mm512_fmadd_pd(_mm512_castsi512_pd(numbers_[part]) - zeros_, weight, values_[part]);
    }
    return mask;
  }

  [[NEARCUT_AVX512_VBMI2]] void add_weights(const Word* word, __m512d weight) {
#pragma GCC unroll 4
    for (int part = 0; part < kPartCount; ++part) {
      const __mmask8 bits = reinterpret_cast<const std::uint8_t*>(word)[part];
      weights_[part] = _mm512_mask_add_pd(weights_[part], bits, weights_[part], weight);
    }
  }

  /// The first 16 bits of each lane of 64.
  __mmask32 low_words_ = 0x11111111;
  /// A copy, which the stores of vectors cannot alias.
  const BandRows rows_;
  /// All bits are clear if the first row is already decoded, and otherwise set.
  const Word first_row_mask_;
  const std::uint16_t bias_;
  const __m512i zero_cells_;
  const __m512d zeros_;
  __m512i lane_indices_[kPartCount];
  /// kUnitBase plus the last cells.
  __m512i numbers_[kPartCount];
  __m512d head_weights_[kMaxHeadCount];
  /// The sum of the weights of each subset of the leading rows.
  __m512d subset_weights_[2] = {};
  __m512d values_[kPartCount];
  __m512d weights_[kPartCount];
};

[[NEARCUT_AVX512_VBMI2]] inline void clear_strip(Avx512Kernels, const BandRows& rows,
                                                 const Strip& strip) {
  for (double* const sums : {rows.values + strip.column, rows.weights + strip.column}) {
#pragma GCC unroll 4
    for (std::size_t x = 0; x < kStripWidth; x += 8) {
      _mm512_storeu_pd(sums + x, _mm512_setzero_pd());
    }
  }
}

[[NEARCUT_AVX512_VBMI2]] inline void skip_rows(const StripBand& band, std::size_t end_row) {
  for (Strip& strip : band.strips.first(band.strip_count)) {
    for (StripLayer& layer : std::span(strip.layers, strip.layer_count)) {
      DecodedRows source(layer, layer.presence);
      for (std::size_t row = band.decoded_row_count; row < end_row; ++row) {
        source.read_row(row, ~Word{0});
      }
      source.save_state(layer);
    }
  }
}

/// Writes `kRowCount` rows, or any number if that is 0.
template <std::size_t kRowCount>
class StripMasks {
 public:
  [[NEARCUT_AVX512_VBMI2, gnu::noinline, gnu::flatten]] static void mask_rows(
      const StripBand& band, std::size_t first_row, std::size_t row_count, const MaskedRows& rows) {
    const StripMasks masks(row_count, rows);
    const std::uint16_t bias = band.bias;
    visit_summed_strips(band, [&](Strip& strip) {
      call_with_source(strip, first_row, bias, [&](auto& source, const Word* validity) {
        masks.mask_source(source, validity, strip.column);
      });
    });
  }

 private:
  [[NEARCUT_AVX512_VBMI2]] StripMasks(std::size_t row_count, const MaskedRows& rows)
      : row_count_(row_count),
        row_stride_(rows.row_stride),
        cells_(rows.get_cells(0)),
        zeros_(_mm512_set1_epi16(rows.zero)) {}

  template <typename Source>
  [[NEARCUT_AVX512_VBMI2]] void mask_source(Source& source, const Word* validity,
                                            std::int32_t column) const {
    std::int16_t* cells = cells_ + column;
#pragma GCC unroll 10
    for (std::size_t row = 0; row < (kRowCount > 0 ? kRowCount : row_count_); ++row) {
      store_row(source.read_row(row, ~Word{0}), validity + row, cells);
      cells = hide_value(cells + row_stride_);
    }
  }

  /// A source's cells are unsigned, and those of MaskedRows signed.
  [[NEARCUT_AVX512_VBMI2]] void store_row(__m512i values, const Word* word,
                                          std::int16_t* cells) const {
    _mm512_storeu_si512(cells, _mm512_mask_add_epi16(zeros_, load_mask(word), values,
                                                     _mm512_set1_epi16(INT16_MIN)));
  }

  const std::size_t row_count_;
  const std::size_t row_stride_;
  std::int16_t* const cells_;
  const __m512i zeros_;
};

inline void mask_strips(Avx512Kernels, const StripBand& band, std::size_t first_row,
                        std::size_t row_count, const MaskedRows& rows) {
  if (first_row > band.decoded_row_count) {
    skip_rows(band, first_row);
  }
  (row_count == 8    ? StripMasks<8>::mask_rows
   : row_count == 10 ? StripMasks<10>::mask_rows
                     : StripMasks<0>::mask_rows)(band, first_row, row_count, rows);
}

inline void sum_rows(Avx512Kernels, const BandRows& rows) {
  static constexpr std::array kKernels = {StripSums<4, 0>::sum_rows, StripSums<1, 1>::sum_rows,
                                          StripSums<2, 2>::sum_rows, StripSums<3, 3>::sum_rows,
                                          StripSums<4, 4>::sum_rows, StripSums<4, 5>::sum_rows,
                                          StripSums<4, 6>::sum_rows};
  if (rows.first_row > rows.band.decoded_row_count) {
    skip_rows(rows.band, rows.first_row);
  }
  if (rows.is_continued) {
    StripSums<0, 0>::sum_rows(rows);
  } else {
    kKernels[rows.taps.size() < kKernels.size() ? rows.taps.size() : 0](rows);
  }
}

}  // namespace nearcut::strips
