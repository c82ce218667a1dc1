#pragma once

#include "storage/codec/strip_kernels_avx2.h"

#define NEARCUT_AVX512_VBMI2                                                            \
  gnu::target(                                                                          \
      "avx2,bmi,bmi2,popcnt,avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vbmi2," \
      "avx512vpopcntdq")

namespace nearcut::strips {

/// Needs VBMI2. Earlier AVX-512 processors use Avx2Kernels.
struct Avx512Kernels : Avx2Kernels {
  [[nodiscard]] static bool is_supported() {
    return __builtin_cpu_supports("avx512vbmi") && __builtin_cpu_supports("avx512vbmi2") &&
           __builtin_cpu_supports("avx512vpopcntdq");
  }

  [[NEARCUT_AVX512_VBMI2]] static __m512i load_512(const void* bytes) {
    __m512i vector = _mm512_loadu_si512(bytes);
    // Zen 4 is several times slower if the compiler merges the load into an expansion.
    asm("" : "+v"(vector));
    return vector;
  }

  [[NEARCUT_AVX512_VBMI2]] static void expand_bytes(const std::uint8_t* flags,
                                                    std::size_t flag_count,
                                                    const std::uint8_t* source,
                                                    std::uint8_t* destination) {
    for (std::size_t index = 0; index < flag_count; index += 8) {
      const auto mask = load_unaligned<std::uint64_t>(flags + index);
      _mm512_storeu_si512(destination + 8 * index,
                          _mm512_maskz_expand_epi8(mask, load_512(source)));
      source += _mm_popcnt_u64(mask);
    }
  }

  template <int kLaneCount>
  [[NEARCUT_AVX512_VBMI2]] static __m512i shift_words_up(__m512i words) {
    return _mm512_maskz_alignr_epi32(static_cast<__mmask16>(0xffff << kLaneCount), words, words,
                                     16 - kLaneCount);
  }

  [[NEARCUT_AVX512_VBMI2]] static void accumulate_words(Word* words, std::size_t count) {
    __m512i carry = _mm512_setzero_si512();
    for (std::size_t index = 0; index < count; index += 16) {
      const __mmask16 mask = _bzhi_u32(0xffff, std::min<std::size_t>(count - index, 16));
      __m512i sums = _mm512_maskz_loadu_epi32(mask, words + index);
      sums ^= shift_words_up<1>(sums);
      sums ^= shift_words_up<2>(sums);
      sums ^= shift_words_up<4>(sums);
      sums ^= shift_words_up<8>(sums);
      _mm512_mask_storeu_epi32(words + index, mask, sums ^ carry);
      carry ^= _mm512_maskz_permutexvar_epi32(mask, _mm512_set1_epi32(15), sums);
    }
  }

  [[NEARCUT_AVX512_VBMI2]] static std::size_t count_set_bits(const void* data,
                                                             std::size_t byte_count) {
    const auto* bytes = static_cast<const std::uint8_t*>(data);
    __m512i counts = _mm512_popcnt_epi64(_mm512_maskz_loadu_epi8(
        _bzhi_u64(UINT64_MAX, byte_count % 64), bytes + byte_count / 64 * 64));
    for (std::size_t index = 0; index < byte_count / 64; ++index) {
      counts += _mm512_popcnt_epi64(_mm512_loadu_si512(bytes + 64 * index));
    }
    return sum_lanes(_mm512_maskz_extracti64x4_epi64(0xf, counts, 0) +
                     _mm512_maskz_extracti64x4_epi64(0xf, counts, 1));
  }

  template <typename T>
  [[NEARCUT_AVX512_VBMI2]] static void copy_partial_row(const T* source, std::size_t count,
                                                        T* destination) {
    if constexpr (sizeof(T) <= 2) {
      const __mmask64 mask = _bzhi_u64(UINT64_MAX, count * sizeof(T));
      _mm512_mask_storeu_epi8(destination, mask, _mm512_maskz_loadu_epi8(mask, source));
    } else {
      PortableKernels::copy_partial_row(source, count, destination);
    }
  }

  [[NEARCUT_AVX512_VBMI2]] static const std::uint8_t* unpack_group(const std::uint8_t* packed,
                                                                   std::size_t descriptor,
                                                                   std::int16_t* numbers) {
    const GroupTables::Unpacking& unpacking = kGroupTables.unpackings[descriptor];
    const __m512i bytes = _mm512_maskz_permutexvar_epi8(
        UINT64_MAX, _mm512_load_si512(unpacking.byte_indices), _mm512_loadu_si512(packed));
    const __m512i aligned = _mm512_mullo_epi16(bytes, _mm512_load_si512(unpacking.multipliers));
    _mm512_storeu_si512(numbers, _mm512_mulhi_epi16(aligned, _mm512_load_si512(unpacking.scales)));
    return packed + kGroupTables.quarter_ends[descriptor][3];
  }

  [[NEARCUT_AVX512_VBMI2, gnu::noinline, gnu::flatten]] static std::size_t unpack_narrow_groups(
      const std::uint8_t*& packed, std::span<const std::uint8_t> descriptors,
      std::int16_t* numbers) {
    return unpack_leading_groups<Avx512Kernels>(packed, descriptors, numbers);
  }

  /// Adds the next `residuals` to the lanes of `values` that `presence` selects, and consumes them.
  template <typename R>
  [[NEARCUT_AVX512_VBMI2]] static __m512i add_residuals(__m512i values, Word presence,
                                                        const R*& residuals) {
    const __m512i next = load_512(residuals);
    residuals += _mm_popcnt_u64(presence);
    if constexpr (sizeof(R) == 2) {
      return _mm512_mask_add_epi16(values, presence, values,
                                   _mm512_mask_expand_epi16(next, presence, next));
    } else if constexpr (sizeof(R) == 4) {
      return _mm512_mask_add_epi32(values, presence, values,
                                   _mm512_mask_expand_epi32(next, presence, next));
    } else {
      return _mm512_mask_add_epi64(values, presence, values,
                                   _mm512_mask_expand_epi64(next, presence, next));
    }
  }

  /// Stores one vector of Residual<T>.
  template <Missing kMissing, typename T>
  [[NEARCUT_AVX512_VBMI2]] static void store_cells(__m512i values, Word validity, T fill,
                                                   T* destination) {
    if constexpr (sizeof(T) == 1) {
      const __m256i bytes = _mm512_maskz_cvtepi16_epi8(UINT32_MAX, values);
      kMissing == Missing::kept
          ? _mm256_mask_storeu_epi8(destination, validity, bytes)
          : store_256(_mm256_mask_mov_epi8(_mm256_set1_epi8(fill), validity, bytes), destination);
    } else if constexpr (sizeof(T) == 2) {
      kMissing == Missing::kept
          ? _mm512_mask_storeu_epi16(destination, validity, values)
          : _mm512_storeu_si512(destination,
                                _mm512_mask_mov_epi16(_mm512_set1_epi16(fill), validity, values));
    } else if constexpr (sizeof(T) == 4) {
      kMissing == Missing::kept
          ? _mm512_mask_storeu_epi32(destination, validity, values)
          : _mm512_storeu_si512(destination,
                                _mm512_mask_mov_epi32(_mm512_set1_epi32(fill), validity, values));
    } else {
      kMissing == Missing::kept
          ? _mm512_mask_storeu_epi64(destination, validity, values)
          : _mm512_storeu_si512(destination,
                                _mm512_mask_mov_epi64(_mm512_set1_epi64(fill), validity, values));
    }
  }

  /// Returns a bit for each of up to 64 rows from `first_row` on that has a residual or a valid
  /// cell.
  template <typename T>
  [[NEARCUT_AVX512_VBMI2]] static std::uint64_t find_occupied_rows(const DifferenceRows<T>& rows,
                                                                   std::size_t first_row) {
    const std::uint64_t existing_rows =
        _bzhi_u64(UINT64_MAX, std::min<std::size_t>(rows.row_count - first_row, 64));
    std::uint64_t occupied_rows = 0;
#pragma GCC unroll 4
    for (std::size_t row = 0; row < 64; row += 16) {
      const auto lanes = static_cast<__mmask16>(existing_rows >> row);
      const __m512i words = _mm512_maskz_loadu_epi32(lanes, rows.presence + first_row + row) |
                            _mm512_maskz_loadu_epi32(lanes, rows.validity + first_row + row);
      __mmask16 bits = _mm512_test_epi32_mask(words, words);
      asm("" : "+k"(bits));  // See convert_mask_to_bits().
      occupied_rows |= std::uint64_t{bits} << row;
    }
    return occupied_rows;
  }

  template <Missing kMissing, typename T>
  [[NEARCUT_AVX512_VBMI2]] static void write_row(Word presence, Word validity, T fill,
                                                 __m512i* values, const Residual<T>*& residuals,
                                                 T* destination) {
    constexpr std::size_t kLaneCount = 64 / sizeof(Residual<T>);
    constexpr Word kLaneBits = ~Word{0} >> (kStripWidth - kLaneCount);
#pragma GCC unroll 4
    for (std::size_t x = 0; x < kStripWidth; x += kLaneCount, ++values) {
      *values = add_residuals(*values, presence >> x & kLaneBits, residuals);
      store_cells<kMissing>(*values, validity >> x, fill, destination + x);
    }
  }

  template <Missing kMissing, typename T>
  [[NEARCUT_AVX512_VBMI2]] static void write_rows(const DifferenceRows<T> rows, T* destination,
                                                  std::size_t row_stride) {
    const Residual<T>* residuals = rows.residuals;
    __m512i values[kStripWidth * sizeof(Residual<T>) / 64];
    std::memcpy(values, rows.predictions, sizeof(values));
    if constexpr (kMissing == Missing::filled) {
#pragma GCC unroll 2
      for (std::size_t row = 0; row < rows.row_count; ++row, destination += row_stride) {
        write_row<kMissing>(rows.presence[row], rows.validity[row], rows.fill, values, residuals,
                            destination);
      }
    } else {
      // A branch per row would often be mispredicted.
      for (std::size_t first_row = 0; first_row < rows.row_count; first_row += 64) {
        for (std::uint64_t bits = find_occupied_rows(rows, first_row); bits != 0;
             bits &= bits - 1) {
          const std::size_t row = first_row + _tzcnt_u64(bits);
          write_row<kMissing>(rows.presence[row], rows.validity[row], rows.fill, values, residuals,
                              destination + row * row_stride);
        }
      }
    }
    std::memcpy(rows.predictions, values, sizeof(values));
  }

  [[NEARCUT_AVX512_VBMI2]] static void write_levels(const LevelRows rows, std::uint8_t* destination,
                                                    std::size_t row_stride) {
    for (std::size_t row = 0; row < rows.row_count; ++row, destination += row_stride) {
      const auto planes = rows.get_binary_planes(row);
      __m256i levels = _mm256_set1_epi8(static_cast<char>(rows.base));
      for (int plane = 0; plane < kMaxPlaneCount; ++plane) {
        levels = _mm256_mask_add_epi8(levels, planes[plane], levels,
                                      _mm256_set1_epi8(static_cast<char>(1 << plane)));
      }
      store_256(_mm256_mask_mov_epi8(_mm256_set1_epi8(static_cast<char>(rows.fill)),
                                     rows.validity[row], levels),
                destination);
    }
  }
};

/// Stores each row once.
[[NEARCUT_AVX512_VBMI2]] inline void write_layers(Avx512Kernels,
                                                  const DifferenceRows<std::uint16_t> upper,
                                                  const DifferenceRows<std::uint16_t> lower,
                                                  std::uint16_t* destination,
                                                  std::size_t row_stride) {
  const std::uint16_t* upper_residuals = upper.residuals;
  const std::uint16_t* lower_residuals = lower.residuals;
  __m512i upper_values = _mm512_load_si512(upper.predictions);
  __m512i lower_values = _mm512_load_si512(lower.predictions);
  const __m512i fill = _mm512_set1_epi16(static_cast<std::int16_t>(upper.fill));
  for (std::size_t row = 0; row < upper.row_count; ++row, destination += row_stride) {
    upper_values = Avx512Kernels::add_residuals(upper_values, upper.presence[row], upper_residuals);
    lower_values = Avx512Kernels::add_residuals(lower_values, lower.presence[row], lower_residuals);
    _mm512_storeu_si512(
        destination,
        _mm512_mask_mov_epi16(_mm512_mask_mov_epi16(fill, lower.validity[row], lower_values),
                              upper.validity[row], upper_values));
  }
  _mm512_store_si512(upper.predictions, upper_values);
  _mm512_store_si512(lower.predictions, lower_values);
}

}  // namespace nearcut::strips
