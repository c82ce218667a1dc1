#pragma once

#include <immintrin.h>

#include <utility>

#include "storage/codec/strip_kernels.h"

// Vector forms of PortableKernels, which documents them. They use intrinsics because Highway 1.0
// cannot expand a vector under a mask.

#define NEARCUT_AVX2 gnu::target("avx2,bmi,bmi2,popcnt")

namespace nearcut::strips {

/// For each mask of 8 lanes of `kLaneBytes` bytes, the byte shuffle that moves consecutive lanes to
/// the set bits and clears the others. One more entry is padding.
template <std::size_t kLaneBytes>
alignas(64) inline constexpr auto kExpansions = [] {
  std::array<std::array<std::int8_t, 8 * kLaneBytes>, 257> table{};
  for (unsigned mask = 0; mask < table.size(); ++mask) {
    std::int8_t source_index = 0;
    for (std::size_t index = 0; index < 8 * kLaneBytes; ++index) {
      table[mask][index] = (mask >> index / kLaneBytes & 1) != 0 ? source_index++ : -1;
    }
  }
  return table;
}();

/// The tables of unpack_group(), which are indexed by the descriptor.
struct alignas(64) GroupTables {
  static constexpr std::size_t kDescriptorCount = (kMaxPackedWidth + 1) * 16;

  struct Unpacking {
    /// The two bytes of each number, within the group and within a half of an AVX2 vector.
    std::uint8_t byte_indices[2 * kGroupSize];
    std::uint8_t half_byte_indices[2 * kGroupSize];
    /// These move each number to the top of its lane.
    std::uint16_t multipliers[kGroupSize];
    /// 2 to the power of the width.
    std::uint16_t scales[kGroupSize];
  };

  Unpacking unpackings[kDescriptorCount];
  std::uint8_t quarter_ends[kDescriptorCount][4];
};

inline constexpr GroupTables kGroupTables = [] {
  GroupTables tables{};
  for (std::size_t descriptor = 0; descriptor < GroupTables::kDescriptorCount; ++descriptor) {
    GroupTables::Unpacking& unpacking = tables.unpackings[descriptor];
    std::size_t offset = 0;
    for (std::size_t quarter = 0; quarter < 4; ++quarter) {
      const std::size_t width = get_quarter_width(descriptor, quarter);
      const std::size_t half_offset = quarter % 2 == 0 ? 16 - width : 0;
      for (std::size_t index = 0; index < kQuarterSize; ++index) {
        const std::size_t lane = quarter * kQuarterSize + index;
        const std::size_t bit = index * width;
        for (std::size_t byte = 0; byte < 2; ++byte) {
          unpacking.byte_indices[2 * lane + byte] = offset + bit / 8 + byte;
          unpacking.half_byte_indices[2 * lane + byte] = half_offset + bit / 8 + byte;
        }
        unpacking.multipliers[lane] = 1U << (16 - bit % 8 - width);
        unpacking.scales[lane] = 1U << width;
      }
      tables.quarter_ends[descriptor][quarter] = offset += width;
    }
  }
  return tables;
}();

struct Avx2Kernels : PortableKernels {
  using PortableKernels::accumulate_residuals;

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

  [[NEARCUT_AVX2]] static void expand_bytes(const std::uint8_t* flags, std::size_t flag_count,
                                            const std::uint8_t* source, std::uint8_t* destination) {
    for (const std::uint8_t* end = flags + flag_count; flags < end; flags += 8, destination += 64) {
#pragma GCC unroll 8
      for (std::size_t index = 0; index < 8; ++index) {
        const std::size_t mask = flags[index];
        // A load of the next entry too, whose result is dropped, needs no instruction of its own.
        _mm_storel_epi64(reinterpret_cast<__m128i_u*>(destination + 8 * index),
                         _mm_shuffle_epi8(load_64(source), load_128(&kExpansions<1>[mask])));
        source += _mm_popcnt_u64(mask);
      }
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

  [[NEARCUT_AVX2]] static const std::uint8_t* unpack_group(const std::uint8_t* packed,
                                                           std::size_t descriptor,
                                                           std::int16_t* numbers) {
    const GroupTables::Unpacking* address = &kGroupTables.unpackings[descriptor];
    // GCC would compute the address of each member separately.
    asm("" : "+r"(address));
    const GroupTables::Unpacking& unpacking = *address;
    const std::uint8_t* quarter_ends = kGroupTables.quarter_ends[descriptor];
#pragma GCC unroll 2
    for (std::size_t half = 0; half < 2; ++half) {
      // Two quarters meet in the middle of the vector.
      const __m256i bytes = _mm256_shuffle_epi8(load_256(packed + quarter_ends[2 * half] - 16),
                                                load_256(unpacking.half_byte_indices + 32 * half));
      const __m256i aligned =
          _mm256_mullo_epi16(bytes, load_256(unpacking.multipliers + 16 * half));
      store_256(_mm256_mulhi_epi16(aligned, load_256(unpacking.scales + 16 * half)),
                numbers + 16 * half);
    }
    return packed + quarter_ends[3];
  }

  [[NEARCUT_AVX2, gnu::noinline, gnu::flatten]] static std::size_t unpack_narrow_groups(
      const std::uint8_t*& packed, std::span<const std::uint8_t> descriptors,
      std::int16_t* numbers) {
    return unpack_leading_groups<Avx2Kernels>(packed, descriptors, numbers);
  }

  /// Loads one vector of R from unsigned bytes or signed 16-bit numbers.
  template <typename R, typename Narrow>
  [[NEARCUT_AVX2]] static __m256i load_widened(const Narrow* numbers) {
    const __m128i narrow = load_128(numbers);
    if constexpr (sizeof(R) == 2) {
      return sizeof(Narrow) == 1 ? _mm256_cvtepu8_epi16(narrow) : load_256(numbers);
    } else if constexpr (sizeof(R) == 4) {
      return sizeof(Narrow) == 1 ? _mm256_cvtepu8_epi32(narrow) : _mm256_cvtepi16_epi32(narrow);
    } else {
      return sizeof(Narrow) == 1 ? _mm256_cvtepu8_epi64(narrow) : _mm256_cvtepi16_epi64(narrow);
    }
  }

  template <typename R>
  [[NEARCUT_AVX2]] static void append_bytes(const std::int16_t* high_bits,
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
      store_256(reinterpret_cast<__m256i>(codes[index]), residuals + index * kLaneCount);
    }
  }

  /// Returns the shuffle that expands 16 lanes under two bytes of `masks`. Its bytes are negative
  /// in the lanes of clear bits.
  [[NEARCUT_AVX2]] static __m256i load_expansion(const std::uint8_t* masks) {
    return _mm256_set_m128i(load_128(&kExpansions<2>[masks[1]]),
                            load_128(&kExpansions<2>[masks[0]]));
  }

  /// Counts the bits of `mask` in the register that held its offset in kExpansions<2>, which spares
  /// a copy and the instruction with which GCC clears the result.
  [[NEARCUT_AVX2]] static std::size_t count_lanes(std::size_t mask) {
    std::size_t bits = mask * sizeof(kExpansions<2>[0]);
    asm("popcnt %0, %0" : "+r"(bits) : : "cc");
    return bits;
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

  template <typename T>
  [[NEARCUT_AVX2]] static void store_narrow_row(__m256i lower, __m256i upper, T* destination) {
    if constexpr (sizeof(T) == 1) {
      const __m256i low_byte = _mm256_set1_epi16(0xff);
      store_256(
          _mm256_permute4x64_epi64(_mm256_packus_epi16(lower & low_byte, upper & low_byte), 0xd8),
          destination);
    } else {
      store_256(lower, destination);
      store_256(upper, destination + 16);
    }
  }

  template <Missing kMissing, bool kOmitsResiduals, typename T>
  [[NEARCUT_AVX2]] static void expand_narrow_rows(const DifferenceRows<T> rows, T* destination,
                                                  std::size_t row_stride) {
    const std::uint16_t* residuals = rows.residuals;
    const auto* presence = reinterpret_cast<const std::uint8_t*>(rows.presence);
    const auto* validity = reinterpret_cast<const std::uint8_t*>(rows.validity);
    const __m256i fill = _mm256_set1_epi16(static_cast<std::int16_t>(rows.fill));
    using Lanes [[gnu::vector_size(32)]] = std::uint16_t;
    Lanes values[] = {reinterpret_cast<Lanes>(load_256(rows.predictions)),
                      reinterpret_cast<Lanes>(load_256(rows.predictions + 16))};
    __m256i cells[] = {fill, fill};
    Word last_validity = 0;
    for (std::size_t row = 0; row < rows.row_count; ++row, destination += row_stride) {
      const Word word = rows.presence[row];
      if (kMissing == Missing::kept && (word | rows.validity[row]) == 0) {
        continue;
      }
      if constexpr (kOmitsResiduals) {
        if (kMissing == Missing::filled &&
            (word | (std::exchange(last_validity, rows.validity[row]) ^ rows.validity[row])) == 0) {
          store_narrow_row(cells[0], cells[1], destination);
          continue;
        }
      } else if (word == 0) {
        store_narrow_row(fill, fill, destination);
        continue;
      } else if (word == ~Word{0}) {
        values[0] += reinterpret_cast<Lanes>(load_256(residuals));
        values[1] += reinterpret_cast<Lanes>(load_256(residuals + 16));
        residuals += kStripWidth;
        store_narrow_row(reinterpret_cast<__m256i>(values[0]), reinterpret_cast<__m256i>(values[1]),
                         destination);
        continue;
      }
#pragma GCC unroll 2
      for (std::size_t half = 0; half < 2; ++half) {
        const std::size_t offset = 4 * row + 2 * half;
        const __m256i expansion = load_expansion(presence + offset);
        const std::size_t lower_count = count_lanes(presence[offset]);
        const __m256i next =
            _mm256_set_m128i(load_128(residuals + lower_count), load_128(residuals));
        residuals += lower_count + count_lanes(presence[offset + 1]);
        values[half] += reinterpret_cast<Lanes>(_mm256_shuffle_epi8(next, expansion));
        cells[half] = _mm256_blendv_epi8(
            reinterpret_cast<__m256i>(values[half]),
            kMissing == Missing::filled ? fill
                                        : load_widened<std::uint16_t>(destination + 16 * half),
            kOmitsResiduals ? load_expansion(validity + offset) : expansion);
      }
      store_narrow_row(cells[0], cells[1], destination);
    }
    store_256(reinterpret_cast<__m256i>(values[0]), rows.predictions);
    store_256(reinterpret_cast<__m256i>(values[1]), rows.predictions + 16);
  }

  template <Missing kMissing>
  [[NEARCUT_AVX2]] static void write_wide_rows(const DifferenceRows<std::uint32_t> rows,
                                               std::uint32_t* destination, std::size_t row_stride) {
    const std::uint32_t* residuals = rows.residuals;
    const __m256i fill = _mm256_set1_epi32(static_cast<std::int32_t>(rows.fill));
    for (std::size_t row = 0; row < rows.row_count; ++row, destination += row_stride) {
      const Word presence = rows.presence[row];
      if (kMissing == Missing::kept && (presence | rows.validity[row]) == 0) {
        continue;
      }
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
        store_256(_mm256_blendv_epi8(kMissing == Missing::filled ? fill : load_256(destination + x),
                                     values, _mm256_cmpeq_epi32(validity & bits, bits)),
                  destination + x);
      }
    }
  }

  template <Missing kMissing, typename T>
  [[NEARCUT_AVX2]] static void write_rows(const DifferenceRows<T> rows, T* destination,
                                          std::size_t row_stride) {
    if constexpr (sizeof(T) == 8) {
      PortableKernels::write_rows<kMissing>(rows, destination, row_stride);
    } else if constexpr (sizeof(T) == 4) {
      write_wide_rows<kMissing>(rows, destination, row_stride);
    } else if (rows.presence == rows.validity) {
      expand_narrow_rows<kMissing, false>(rows, destination, row_stride);
    } else {
      expand_narrow_rows<kMissing, true>(rows, destination, row_stride);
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
      levels = _mm256_add_epi8(levels, _mm256_set1_epi8(static_cast<char>(rows.base + 7)));
      store_256(_mm256_blendv_epi8(levels, _mm256_set1_epi8(static_cast<char>(rows.fill)),
                                   find_clear_bits(rows.validity[row])),
                destination);
    }
  }
};

}  // namespace nearcut::strips
