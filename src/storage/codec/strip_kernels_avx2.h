#pragma once

#include <immintrin.h>

#include "storage/codec/strip_kernels.h"

// Vector forms of PortableKernels, which documents them. They use intrinsics because Highway 1.0
// cannot expand a vector under a mask.

#define NEARCUT_AVX2 gnu::target("avx2,bmi,bmi2,popcnt")

namespace nearcut::strips {

/// For each mask of 8 lanes of `kLaneBytes` bytes, the byte shuffle that moves consecutive lanes to
/// the set bits and clears the others.
template <std::size_t kLaneBytes>
alignas(64) inline constexpr auto kExpansions = [] {
  std::array<std::array<std::int8_t, 8 * kLaneBytes>, 256> table{};
  for (unsigned mask = 0; mask < table.size(); ++mask) {
    std::int8_t source_index = 0;
    for (std::size_t index = 0; index < 8 * kLaneBytes; ++index) {
      table[mask][index] = (mask >> index / kLaneBytes & 1) != 0 ? source_index++ : -1;
    }
  }
  return table;
}();

/// Moves each packed number of a group to the top of a 16-bit lane. The index is the bit count.
struct alignas(64) Unpacking {
  std::uint8_t byte_indices[8][2 * kGroupSize];
  std::uint16_t multipliers[8][kGroupSize];
  /// The bit count, and 2 to its power.
  std::uint16_t shifts[8][kGroupSize];
  std::uint16_t scales[8][kGroupSize];
};

inline constexpr Unpacking kUnpacking = [] {
  Unpacking table{};
  for (std::size_t bit_count = 0; bit_count < 8; ++bit_count) {
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      const std::size_t bit = index * bit_count;
      table.byte_indices[bit_count][2 * index] = bit / 8;
      table.byte_indices[bit_count][2 * index + 1] = bit / 8 + 1;
      table.multipliers[bit_count][index] = 1U << (16 - bit % 8 - bit_count);
      table.shifts[bit_count][index] = bit_count;
      table.scales[bit_count][index] = 1U << bit_count;
    }
  }
  return table;
}();

struct Avx2Kernels : PortableKernels {
  using PortableKernels::accumulate_residuals;
  using PortableKernels::write_rows;

  [[NEARCUT_AVX2]] static __m128i load_64(const void* bytes) {
    return _mm_cvtsi64_si128(load_unaligned<std::int64_t>(bytes));
  }
  [[NEARCUT_AVX2]] static __m128i load_128(const void* bytes) {
    return _mm_loadu_si128(static_cast<const __m128i_u*>(bytes));
  }
  [[NEARCUT_AVX2]] static __m256i load_256(const void* bytes) {
    return _mm256_loadu_si256(static_cast<const __m256i_u*>(bytes));
  }
  [[NEARCUT_AVX2]] static void store_256(__m256i vector, void* bytes) {
    _mm256_storeu_si256(static_cast<__m256i_u*>(bytes), vector);
  }
  /// Moves the lower half to the upper half, and clears the lower half.
  [[NEARCUT_AVX2]] static __m256i shift_half_up(__m256i vector) {
    return _mm256_permute2x128_si256(vector, vector, 0x08);
  }

  [[NEARCUT_AVX2]] static std::size_t sum_lanes(__m256i sums) {
    return sums[0] + sums[1] + sums[2] + sums[3];
  }

  [[NEARCUT_AVX2]] static __m256i load_quotients(const std::uint8_t* stop_indices) {
    const __m256i gaps = _mm256_sub_epi8(load_256(stop_indices + 1), load_256(stop_indices));
    return _mm256_subs_epu8(gaps, _mm256_set1_epi8(1));
  }

  [[NEARCUT_AVX2]] static std::size_t sum_bytes(const std::uint8_t* bytes, std::size_t count) {
    __m256i sums = _mm256_setzero_si256();
    for (; count >= 32; count -= 32, bytes += 32) {
      sums += _mm256_sad_epu8(load_256(bytes), _mm256_setzero_si256());
    }
    return sum_lanes(sums) + PortableKernels::sum_bytes(bytes, count);
  }

  [[NEARCUT_AVX2]] static void expand_bytes(const std::uint8_t* flags, std::size_t flag_count,
                                            const std::uint8_t* source, std::uint8_t* destination) {
#pragma GCC unroll 4
    for (std::size_t index = 0; index < flag_count; ++index) {
      const std::size_t mask = flags[index];
      _mm_storel_epi64(reinterpret_cast<__m128i_u*>(destination + 8 * index),
                       _mm_shuffle_epi8(load_64(source), load_64(&kExpansions<1>[mask])));
      source += _mm_popcnt_u64(mask);
    }
  }

  [[NEARCUT_AVX2]] static void accumulate_words(Word* words, std::size_t count) {
    __m256i carry = _mm256_setzero_si256();
    for (; count >= 8; count -= 8, words += 8) {
      __m256i sums = load_256(words);
      sums ^= _mm256_slli_si256(sums, 4);
      sums ^= _mm256_slli_si256(sums, 8);
      sums ^= shift_half_up(_mm256_shuffle_epi32(sums, 0xff));
      store_256(sums ^ carry, words);
      carry ^= _mm256_permutevar8x32_epi32(sums, _mm256_set1_epi32(7));
    }
    PortableKernels::accumulate_words(words, count, _mm256_cvtsi256_si32(carry));
  }

  [[NEARCUT_AVX2]] static void accumulate_residuals(std::uint16_t* values, std::size_t count,
                                                    std::uint16_t first_carry) {
    __m256i carry = _mm256_set1_epi16(static_cast<std::int16_t>(first_carry));
    for (std::size_t index = 0; index < count; index += 16) {
      __m256i sums = load_256(values + index);
      sums = _mm256_add_epi16(sums, _mm256_slli_si256(sums, 2));
      sums = _mm256_add_epi16(sums, _mm256_slli_si256(sums, 4));
      sums = _mm256_add_epi16(sums, _mm256_slli_si256(sums, 8));
      const __m256i totals = _mm256_shuffle_epi8(sums, _mm256_set1_epi16(0x0f0e));
      store_256(_mm256_add_epi16(_mm256_add_epi16(sums, shift_half_up(totals)), carry),
                values + index);
      carry = _mm256_add_epi16(
          carry, _mm256_add_epi16(totals, _mm256_permute2x128_si256(totals, totals, 1)));
    }
  }

  [[NEARCUT_AVX2]] static void accumulate_residuals(std::uint32_t* values, std::size_t count,
                                                    std::uint32_t first_carry) {
    __m256i carry = _mm256_set1_epi32(static_cast<std::int32_t>(first_carry));
    for (std::size_t index = 0; index < count; index += 8) {
      __m256i sums = load_256(values + index);
      sums = _mm256_add_epi32(sums, _mm256_slli_si256(sums, 4));
      sums = _mm256_add_epi32(sums, _mm256_slli_si256(sums, 8));
      sums = _mm256_add_epi32(sums, shift_half_up(_mm256_shuffle_epi32(sums, 0xff)));
      store_256(_mm256_add_epi32(sums, carry), values + index);
      carry = _mm256_add_epi32(carry, _mm256_permutevar8x32_epi32(sums, _mm256_set1_epi32(7)));
    }
  }

  [[NEARCUT_AVX2]] static std::uint8_t* list_set_bits(const std::uint8_t* bytes,
                                                      std::uint8_t* indices) {
    alignas(16) static constexpr auto kOffsets = [] {
      std::array<std::array<std::uint8_t, 16>, 32> offsets{};
      for (std::size_t index = 0; index < offsets.size(); ++index) {
        offsets[index].fill(8 * index);
      }
      return offsets;
    }();
    // Loading the offsets takes fewer instructions than the constants that GCC would build.
    const auto* offsets = kOffsets.data();
    asm("" : "+r"(offsets));
#pragma GCC unroll 32
    for (std::size_t index = 0; index < kOffsets.size(); ++index) {
      const std::uint64_t byte = bytes[index];
      _mm_storel_epi64(reinterpret_cast<__m128i_u*>(indices),
                       _mm_add_epi8(load_64(&kSetBitIndices[byte]), load_128(offsets + index)));
      indices += _mm_popcnt_u64(byte);
    }
    return indices;
  }

  template <bool kDecodesSign>
  [[NEARCUT_AVX2]] static void join_group(const std::uint8_t* stop_indices,
                                          const std::uint8_t* packed, std::size_t bit_count,
                                          std::uint16_t* codes) {
    const __m256i byte_indices = load_256(kUnpacking.byte_indices[bit_count]);
    const __m256i multipliers = load_256(kUnpacking.multipliers[bit_count]);
    const __m256i scales = load_256(kUnpacking.scales[bit_count]);
    const __m256i gaps = load_quotients(stop_indices);
#pragma GCC unroll 2
    for (std::size_t half = 0; half < 2; ++half) {
      const __m256i quotients = _mm256_cvtepu8_epi16(half == 0 ? _mm256_castsi256_si128(gaps)
                                                               : _mm256_extracti128_si256(gaps, 1));
      const __m256i bytes = _mm256_broadcastsi128_si256(load_128(packed + 2 * half * bit_count));
      const __m256i aligned =
          _mm256_mullo_epi16(_mm256_shuffle_epi8(bytes, byte_indices), multipliers);
      __m256i joined = _mm256_mullo_epi16(quotients, scales) | _mm256_mulhi_epu16(aligned, scales);
      if constexpr (kDecodesSign) {
        joined =
            _mm256_srli_epi16(joined, 1) ^ _mm256_srai_epi16(_mm256_slli_epi16(joined, 15), 15);
      }
      store_256(joined, codes + 16 * half);
    }
  }

  /// Loads one vector of R from narrower numbers.
  template <typename R, typename Narrow>
  [[NEARCUT_AVX2]] static __m256i load_widened(const Narrow* numbers) {
    const __m128i narrow = load_128(numbers);
    if constexpr (sizeof(R) == 2) {
      return sizeof(Narrow) == 1 ? _mm256_cvtepu8_epi16(narrow) : load_256(numbers);
    } else if constexpr (sizeof(R) == 4) {
      return sizeof(Narrow) == 1 ? _mm256_cvtepu8_epi32(narrow) : _mm256_cvtepu16_epi32(narrow);
    } else {
      return sizeof(Narrow) == 1 ? _mm256_cvtepu8_epi64(narrow) : _mm256_cvtepu16_epi64(narrow);
    }
  }

  template <typename R>
  [[NEARCUT_AVX2]] static void append_bytes(const std::uint16_t* high_bits,
                                            const std::uint8_t* planes, std::size_t plane_count,
                                            R* residuals) {
    using Vector [[gnu::vector_size(32)]] = R;
    constexpr std::size_t kLaneCount = 32 / sizeof(R);
    Vector codes[sizeof(R)];
    for (std::size_t index = 0; index < sizeof(R); ++index) {
      codes[index] = reinterpret_cast<Vector>(load_widened<R>(high_bits + index * kLaneCount));
    }
    for (; plane_count > 0; --plane_count, planes += kGroupSize) {
      for (std::size_t index = 0; index < sizeof(R); ++index) {
        codes[index] = codes[index] << 8 |
                       reinterpret_cast<Vector>(load_widened<R>(planes + index * kLaneCount));
      }
    }
    for (std::size_t index = 0; index < sizeof(R); ++index) {
      store_256(reinterpret_cast<__m256i>(codes[index] >> 1 ^ -(codes[index] & 1)),
                residuals + index * kLaneCount);
    }
  }

  /// Returns the shuffle that expands 16 lanes under two bytes of `masks`. Its bytes are negative
  /// in the lanes of clear bits.
  [[NEARCUT_AVX2]] static __m256i load_expansion(const std::uint8_t* masks) {
    return _mm256_set_m128i(load_128(&kExpansions<2>[masks[1]]),
                            load_128(&kExpansions<2>[masks[0]]));
  }

  /// Returns a byte for each bit of `word`, with all bits set if that bit is clear.
  [[NEARCUT_AVX2]] static __m256i find_clear_bits(Word word) {
    constexpr std::int64_t kEveryByte = 0x0101010101010101;
    const __m256i bytes =
        _mm256_shuffle_epi8(_mm256_set1_epi32(static_cast<std::int32_t>(word)),
                            _mm256_setr_epi64x(0, kEveryByte, 2 * kEveryByte, 3 * kEveryByte));
    const __m256i bits = _mm256_set1_epi64x(static_cast<std::int64_t>(0x8040201008040201));
    return _mm256_cmpeq_epi8(bytes & bits, _mm256_setzero_si256());
  }

  template <bool kOmitsResiduals, typename T>
  [[NEARCUT_AVX2]] static void expand_narrow_rows(const DifferenceRows<T> rows, T* destination,
                                                  std::size_t row_stride) {
    const std::uint16_t* residuals = rows.residuals;
    const auto* presence = reinterpret_cast<const std::uint8_t*>(rows.presence);
    const auto* validity = reinterpret_cast<const std::uint8_t*>(rows.validity);
    __m256i values[] = {load_256(rows.predictions), load_256(rows.predictions + 16)};
    for (std::size_t row = 0; row < rows.row_count; ++row, destination += row_stride) {
      __m256i cells[2];
#pragma GCC unroll 2
      for (std::size_t half = 0; half < 2; ++half) {
        const std::size_t offset = 4 * row + 2 * half;
        const std::uint16_t* upper = residuals + _mm_popcnt_u64(presence[offset]);
        const __m256i next = _mm256_set_m128i(load_128(upper), load_128(residuals));
        residuals = upper + _mm_popcnt_u64(presence[offset + 1]);
        const __m256i expansion = load_expansion(presence + offset);
        values[half] = _mm256_add_epi16(values[half], _mm256_shuffle_epi8(next, expansion));
        cells[half] =
            _mm256_blendv_epi8(values[half], _mm256_set1_epi16(rows.fill),
                               kOmitsResiduals ? load_expansion(validity + offset) : expansion);
      }
      if constexpr (sizeof(T) == 1) {
        const __m256i low_byte = _mm256_set1_epi16(0xff);
        store_256(_mm256_permute4x64_epi64(
                      _mm256_packus_epi16(cells[0] & low_byte, cells[1] & low_byte), 0xd8),
                  destination);
      } else {
        store_256(cells[0], destination);
        store_256(cells[1], destination + 16);
      }
    }
    store_256(values[0], rows.predictions);
    store_256(values[1], rows.predictions + 16);
  }

  template <typename T>
  [[NEARCUT_AVX2]] static void write_narrow_rows(const DifferenceRows<T> rows, T* destination,
                                                 std::size_t row_stride) {
    if (rows.presence == rows.validity) {
      expand_narrow_rows<false>(rows, destination, row_stride);
    } else {
      expand_narrow_rows<true>(rows, destination, row_stride);
    }
  }

  [[NEARCUT_AVX2]] static void write_rows(const DifferenceRows<std::uint8_t> rows,
                                          std::uint8_t* destination, std::size_t row_stride) {
    write_narrow_rows(rows, destination, row_stride);
  }

  [[NEARCUT_AVX2]] static void write_rows(const DifferenceRows<std::uint16_t> rows,
                                          std::uint16_t* destination, std::size_t row_stride) {
    write_narrow_rows(rows, destination, row_stride);
  }

  [[NEARCUT_AVX2]] static void write_rows(const DifferenceRows<std::uint32_t> rows,
                                          std::uint32_t* destination, std::size_t row_stride) {
    const std::uint32_t* residuals = rows.residuals;
    const __m256i fill = _mm256_set1_epi32(static_cast<std::int32_t>(rows.fill));
    for (std::size_t row = 0; row < rows.row_count; ++row, destination += row_stride) {
      const Word presence = rows.presence[row];
      const __m256i validity = _mm256_set1_epi32(static_cast<std::int32_t>(rows.validity[row]));
#pragma GCC unroll 4
      for (int x = 0; x < int{kStripWidth}; x += 8) {
        const std::size_t mask = presence >> x & 0xff;
        const __m256i indices = _mm256_cvtepi8_epi32(load_64(&kExpansions<1>[mask]));
        const __m256i expanded = _mm256_permutevar8x32_epi32(load_256(residuals), indices) &
                                 ~_mm256_srai_epi32(indices, 31);
        residuals += _mm_popcnt_u64(mask);
        const __m256i values = _mm256_add_epi32(load_256(rows.predictions + x), expanded);
        store_256(values, rows.predictions + x);
        const __m256i bits = _mm256_slli_epi32(_mm256_setr_epi32(1, 2, 4, 8, 16, 32, 64, 128), x);
        store_256(_mm256_blendv_epi8(fill, values, _mm256_cmpeq_epi32(validity & bits, bits)),
                  destination + x);
      }
    }
  }

  [[NEARCUT_AVX2]] static void write_levels(const LevelRows rows, std::uint8_t* destination,
                                            std::size_t row_stride) {
    for (std::size_t row = 0; row < rows.row_count; ++row, destination += row_stride) {
      // Each clear bit subtracts its weight from the highest level.
      const auto [low, middle, high] = rows.get_binary_planes(row);
      __m256i levels = find_clear_bits(high);
      levels = _mm256_add_epi8(_mm256_add_epi8(levels, levels), find_clear_bits(middle));
      levels = _mm256_add_epi8(_mm256_add_epi8(levels, levels), find_clear_bits(low));
      levels = _mm256_add_epi8(levels, _mm256_set1_epi8(static_cast<char>(rows.minimum + 7)));
      store_256(_mm256_blendv_epi8(levels, _mm256_set1_epi8(static_cast<char>(rows.fill)),
                                   find_clear_bits(rows.validity[row])),
                destination);
    }
  }
};

}  // namespace nearcut::strips
