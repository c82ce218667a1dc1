#pragma once

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/simd_target.h"
#include "filters/regrid/block_sums.h"
#include "filters/regrid/target_columns.h"

// The vector forms of accumulate_blocks() for contiguous blocks.

#define NEARCUT_BLOCKS_AVX2 gnu::target("avx2,bmi,bmi2,popcnt,fma")
#define NEARCUT_BLOCKS_AVX512                                                              \
  gnu::target(                                                                             \
      "avx2,bmi,bmi2,popcnt,fma,avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vnni," \
      "avx512vpopcntdq")

namespace nearcut {

/// The rows of one group of targets.
struct BlockGroup {
  const std::int16_t* cells;
  const std::uint8_t* bits;
  std::size_t row_stride;
  std::span<const Tap> taps;
  double* values;
  double* weights;
  bool is_continued;
};

[[nodiscard]] inline std::uint64_t load_bits(const std::uint8_t* bytes) {
  std::uint64_t bits = 0;
  std::memcpy(&bits, bytes, sizeof(bits));
  return bits;
}

/// Returns a bit for each of up to 64 groups from `bits` on that may have a valid cell.
[[nodiscard]] inline std::uint64_t find_occupied_blocks(const std::uint8_t* bits,
                                                        std::size_t byte_stride,
                                                        std::size_t row_count,
                                                        std::size_t group_count,
                                                        const ColumnBlocks& blocks) {
  using Bytes [[gnu::vector_size(32)]] = std::uint8_t;
  const std::size_t size = blocks.block_size;
  alignas(Bytes) std::uint8_t columns[64 * kMaxBlockSize + 2 * sizeof(Bytes)];
  for (std::size_t offset = 0; offset < group_count * size + 8; offset += sizeof(Bytes)) {
    Bytes merged = {};
    for (std::size_t row = 0; row < row_count; ++row) {
      Bytes bytes;
      std::memcpy(&bytes, bits + row * byte_stride + offset, sizeof(bytes));
      merged |= bytes;
    }
    std::memcpy(columns + offset, &merged, sizeof(merged));
  }
  const std::size_t last_bit = (blocks.first_column & 7) + 8 * size - 1;
  std::uint64_t groups = 0;
  for (std::size_t group = group_count; group-- > 0;) {
    const std::uint8_t* const first = columns + group * size;
    std::uint64_t any_column = load_bits(first + last_bit / 64 * 8) << (63 - last_bit % 64);
    for (std::size_t word = 0; word < last_bit / 64; ++word) {
      any_column |= load_bits(first + word * 8);
    }
    groups = 2 * groups + (any_column != 0 ? 1 : 0);
  }
  return groups;
}

/// Calls `kernel.add_group()` for each group that may have a valid cell.
template <typename Kernel>
void add_occupied_groups(const Kernel& kernel, const MaskedRows& rows, std::span<const Tap> taps,
                         const ColumnBlocks& blocks, const RowSums& sums) {
  const std::size_t size = blocks.block_size;
  const std::size_t row_stride = rows.row_stride;
  const std::int16_t* const cells = rows.get_cells(0) + blocks.first_column;
  const std::uint8_t* const bits =
      reinterpret_cast<const std::uint8_t*>(rows.validity) + (blocks.first_column >> 3);
  const std::size_t group_count = divide_rounding_up(blocks.targets.size(), kTargetGroupSize);
  double* const values = sums.values;
  double* const weights = sums.weights;
  for (std::size_t first = 0; first < group_count; first += 64) {
    // A bitmap spares a branch per group.
    std::uint64_t groups =
        find_occupied_blocks(bits + first * size, row_stride / 8, taps.size(),
                             std::min<std::size_t>(64, group_count - first), blocks);
    const std::uint64_t earlier_groups = sums.occupied_groups[first / 64];
    sums.occupied_groups[first / 64] |= groups;
    for (; groups != 0; groups &= groups - 1) {
      const std::size_t group = first + std::countr_zero(groups);
      kernel.add_group({cells + 8 * group * size, bits + group * size, row_stride, taps,
                        values + 8 * group, weights + 8 * group,
                        (earlier_groups >> group % 64 & 1) != 0});
    }
  }
}

/// Accepts blocks of up to `kMaxSize` columns, and more than the next smaller kernel.
template <std::int64_t kMaxSize>
class Avx512Blocks {
 public:
  [[NEARCUT_BLOCKS_AVX512, gnu::flatten]] static void add_rows(const MaskedRows& rows,
                                                               std::span<const Tap> taps,
                                                               const ColumnBlocks& blocks,
                                                               const RowSums& sums) {
    add_occupied_groups(Avx512Blocks(blocks, rows.zero), rows, taps, blocks, sums);
  }

  [[NEARCUT_BLOCKS_AVX512]] void add_group(BlockGroup group) const {
    const auto lanes = static_cast<__mmask8>(-static_cast<int>(group.is_continued));
    __m512d values = _mm512_maskz_load_pd(lanes, group.values);
    __m512d weights = _mm512_maskz_load_pd(lanes, group.weights);
    for (const Tap& tap : group.taps) {
      const __m512i halves = sum_halves(group.cells);
      // Each sum becomes the low bits of the mantissa of kUnitBase.
      const __m512i numbers = _mm512_mask_add_epi32(unit_bases_, 0x5555, halves,
                                                    _mm512_maskz_srli_epi64(0xff, halves, 32));
      const __m512d weight = _mm512_set1_pd(tap.weight);
      values = _mm512_fmadd_pd(_mm512_castsi512_pd(numbers) - zero_sums_, weight, values);
      weights = _mm512_fmadd_pd(_mm512_cvtepi64_pd(count_cells(group.bits)), weight, weights);
      group.cells += group.row_stride;
      group.bits += group.row_stride / 8;
    }
    _mm512_store_pd(group.values, values);
    _mm512_store_pd(group.weights, weights);
  }

 private:
  static constexpr double kUnitBase = 0x1p52;
  /// Makes the sum of a block positive.
  static constexpr std::int32_t kSumBias = 1 << 24;
  static constexpr std::size_t kPartCount =
      kMaxSize > BlockTables::kPartSize ? BlockTables::kMaxPartCount : 1;

  [[NEARCUT_BLOCKS_AVX512]] Avx512Blocks(const ColumnBlocks& blocks, std::int16_t zero)
      : size_(blocks.block_size),
        tables_(blocks.tables),
        unit_bases_(_mm512_castpd_si512(_mm512_set1_pd(kUnitBase))),
        zero_sums_(_mm512_set1_pd(kUnitBase + kSumBias + static_cast<double>(size_ * zero))) {}

  [[NEARCUT_BLOCKS_AVX512]] static __m512i load_vector(const void* bytes) {
    return _mm512_loadu_si512(bytes);
  }

  [[NEARCUT_BLOCKS_AVX512]] static __m256i load_half(const void* bytes) {
    return _mm256_loadu_si256(static_cast<const __m256i_u*>(bytes));
  }

  [[NEARCUT_BLOCKS_AVX512]] __m512i count_cells(const std::uint8_t* bits) const {
    if constexpr (kMaxSize < 8) {
      return _mm512_popcnt_epi64(_mm512_set1_epi64(static_cast<std::int64_t>(load_bits(bits))) &
                                 load_vector(tables_.group_masks));
    }
    __m512i counts = _mm512_setzero_si512();
#pragma GCC unroll 3
    for (std::size_t part = 0; part < kPartCount; ++part) {
      const __m512i indices = load_vector(tables_.part_bytes[part]);
      const __m512i bytes =
          kPartCount == 1
              ? _mm512_maskz_permutexvar_epi8(UINT64_MAX, indices, load_vector(bits))
              : _mm512_permutex2var_epi8(load_vector(bits), indices, load_vector(bits + 64));
      counts += _mm512_popcnt_epi64(bytes & load_vector(tables_.part_masks[part]));
    }
    return counts;
  }

  /// Returns two 32-bit numbers for each target, whose sum is that of its cells and kSumBias.
  [[NEARCUT_BLOCKS_AVX512]] __m512i sum_halves(const std::int16_t* cells) const {
    __m512i sums = _mm512_set1_epi64(kSumBias);
    if constexpr (kMaxSize <= 8) {
#pragma GCC unroll 2
      for (std::int64_t half = 0; 4 * half < kMaxSize; ++half) {
        const __m512i columns = load_vector(tables_.tap_columns[half]);
        const __m512i taps = kMaxSize == 4  ? load_vector(cells)
                             : kMaxSize < 4 ? _mm512_permutexvar_epi16(columns, load_vector(cells))
                                            : _mm512_permutex2var_epi16(load_vector(cells), columns,
                                                                        load_vector(cells + 32));
        sums = _mm512_dpwssd_epi32(sums, taps, load_vector(tables_.tap_factors[half]));
      }
      return sums;
    } else {
      const __m512i low = add_quarters(sum_pair(cells, 0), sum_pair(cells, 4));
      const __m512i high = add_quarters(sum_pair(cells, 1), sum_pair(cells, 5));
      return _mm512_add_epi32(sums, _mm512_add_epi32(_mm512_maskz_unpacklo_epi64(0xff, low, high),
                                                     _mm512_maskz_unpackhi_epi64(0xff, low, high)));
    }
  }

  /// Reduces each half of both arguments to a quarter.
  [[NEARCUT_BLOCKS_AVX512]] static __m512i add_quarters(__m512i first, __m512i second) {
    return _mm512_add_epi32(_mm512_maskz_shuffle_i64x2(0xff, first, second, 0x88),
                            _mm512_maskz_shuffle_i64x2(0xff, first, second, 0xdd));
  }

  /// Returns partial sums of `target` in the lower half, and of `target + 2` in the upper one.
  [[NEARCUT_BLOCKS_AVX512]] __m512i sum_pair(const std::int16_t* cells, std::int64_t target) const {
    const std::int16_t* const first = cells + target * size_;
    const std::int16_t* const second = first + 2 * size_;
    if constexpr (kMaxSize <= 16) {
      return _mm512_madd_epi16(
          _mm512_maskz_inserti64x4(0xff, _mm512_castsi256_si512(load_half(first)),
                                   load_half(second), 1),
          _mm512_maskz_broadcast_i64x4(0xff, load_half(tables_.column_factors)));
    }
    __m512i sums[2] = {};
#pragma GCC unroll 4
    for (std::int64_t x = 0; x < kMaxSize; x += 32) {
      const __m512i factors = load_vector(tables_.column_factors + x);
      sums[0] = _mm512_dpwssd_epi32(sums[0], load_vector(first + x), factors);
      sums[1] = _mm512_dpwssd_epi32(sums[1], load_vector(second + x), factors);
    }
    return _mm512_add_epi32(_mm512_mask_blend_epi64(0xf0, sums[0], sums[1]),
                            _mm512_maskz_shuffle_i64x2(0xff, sums[0], sums[1], 0x4e));
  }

  const std::int64_t size_;
  const BlockTables& tables_;
  const __m512i unit_bases_;
  const __m512d zero_sums_;
};

/// Accepts blocks of up to `kMaxSize` columns.
template <std::int64_t kMaxSize>
class Avx2Blocks {
 public:
  [[NEARCUT_BLOCKS_AVX2, gnu::flatten]] static void add_rows(const MaskedRows& rows,
                                                             std::span<const Tap> taps,
                                                             const ColumnBlocks& blocks,
                                                             const RowSums& sums) {
    add_occupied_groups(Avx2Blocks(blocks, rows.zero), rows, taps, blocks, sums);
  }

  [[NEARCUT_BLOCKS_AVX2]] void add_group(BlockGroup group) const {
    const __m256i lanes = _mm256_set1_epi64x(-static_cast<std::int64_t>(group.is_continued));
    __m256d values[2];
    __m256d weights[2];
#pragma GCC unroll 2
    for (std::size_t half = 0; half < 2; ++half) {
      values[half] = _mm256_castsi256_pd(load_vector(group.values + 4 * half) & lanes);
      weights[half] = _mm256_castsi256_pd(load_vector(group.weights + 4 * half) & lanes);
    }
    for (const Tap& tap : group.taps) {
      add_products(_mm256_sub_epi32(sum_cells(group.cells), zero_sums_), tap.weight, values);
      add_products(count_cells(group.bits), tap.weight, weights);
      group.cells += group.row_stride;
      group.bits += group.row_stride / 8;
    }
#pragma GCC unroll 2
    for (std::size_t half = 0; half < 2; ++half) {
      _mm256_store_pd(group.values + 4 * half, values[half]);
      _mm256_store_pd(group.weights + 4 * half, weights[half]);
    }
  }

 private:
  [[NEARCUT_BLOCKS_AVX2]] Avx2Blocks(const ColumnBlocks& blocks, std::int16_t zero)
      : size_(blocks.block_size),
        tables_(blocks.tables),
        zero_sums_(_mm256_set1_epi32(static_cast<std::int32_t>(size_ * zero))) {}

  [[NEARCUT_BLOCKS_AVX2]] static __m256i load_vector(const void* bytes) {
    return _mm256_loadu_si256(static_cast<const __m256i_u*>(bytes));
  }
  [[NEARCUT_BLOCKS_AVX2]] static __m256i load_halves(const void* lower, const void* upper) {
    return _mm256_loadu2_m128i(static_cast<const __m128i_u*>(upper),
                               static_cast<const __m128i_u*>(lower));
  }
  [[NEARCUT_BLOCKS_AVX2]] static __m256i load_twice(const void* half) {
    return _mm256_broadcastsi128_si256(_mm_loadu_si128(static_cast<const __m128i_u*>(half)));
  }

  [[NEARCUT_BLOCKS_AVX2]] static void add_products(__m256i integers, double weight, __m256d* sums) {
    sums[0] = _mm256_fmadd_pd(_mm256_cvtepi32_pd(_mm256_castsi256_si128(integers)),
                              _mm256_set1_pd(weight), sums[0]);
    sums[1] = _mm256_fmadd_pd(_mm256_cvtepi32_pd(_mm256_extracti128_si256(integers, 1)),
                              _mm256_set1_pd(weight), sums[1]);
  }

  [[NEARCUT_BLOCKS_AVX2]] __m256i count_cells(const std::uint8_t* bits) const {
    if constexpr (kMaxSize < 16) {
      const __m256i bytes =
          _mm256_shuffle_epi8(load_twice(bits), load_vector(tables_.narrow_bytes)) &
          load_vector(tables_.narrow_masks);
      const __m256i nibbles = _mm256_set1_epi8(15);
      const __m256i table = _mm256_broadcastsi128_si256(
          _mm_setr_epi8(0, 1, 1, 2, 1, 2, 2, 3, 1, 2, 2, 3, 2, 3, 3, 4));
      const __m256i counts =
          _mm256_add_epi8(_mm256_shuffle_epi8(table, bytes & nibbles),
                          _mm256_shuffle_epi8(table, _mm256_srli_epi16(bytes, 4) & nibbles));
      return _mm256_madd_epi16(_mm256_maddubs_epi16(counts, _mm256_set1_epi8(1)),
                               _mm256_set1_epi16(1));
    }
    std::uint64_t counts = 0;
    for (std::int64_t part = 0; part * BlockTables::kPartSize < size_; ++part) {
#pragma GCC unroll 8
      for (std::size_t target = 0; target < 8; ++target) {
        counts += _mm_popcnt_u64(load_bits(bits + tables_.part_bytes[part][target][0]) &
                                 tables_.part_masks[part][target])
                  << 8 * target;
      }
    }
    return _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(static_cast<std::int64_t>(counts)));
  }

  [[NEARCUT_BLOCKS_AVX2]] __m256i sum_cells(const std::int16_t* cells) const {
    if (kMaxSize == 4 && size_ == 4) {
      const __m256i ones = _mm256_set1_epi16(1);
      return _mm256_permute4x64_epi64(
          _mm256_hadd_epi32(_mm256_madd_epi16(load_vector(cells), ones),
                            _mm256_madd_epi16(load_vector(cells + 16), ones)),
          0xd8);
    }
    __m256i sums[4] = {};
    for (std::int64_t x = 0; x < (kMaxSize <= 8 ? 8 : size_); x += 8) {
      const __m256i factors = load_twice(tables_.column_factors + x);
#pragma GCC unroll 4
      for (std::int64_t target = 0; target < 4; ++target) {
        const std::int16_t* const first = cells + target * size_ + x;
        sums[target] = _mm256_add_epi32(
            sums[target], _mm256_madd_epi16(load_halves(first, first + 4 * size_), factors));
      }
    }
    return _mm256_hadd_epi32(_mm256_hadd_epi32(sums[0], sums[1]),
                             _mm256_hadd_epi32(sums[2], sums[3]));
  }

  const std::int64_t size_;
  const BlockTables& tables_;
  const __m256i zero_sums_;
};

template <template <std::int64_t> typename Kernel, std::int64_t... kMaxSizes>
[[nodiscard]] auto select_smallest_kernel(std::int64_t block_size) {
  static constexpr std::array kKernels = {Kernel<kMaxSizes>::add_rows...};
  return kKernels[((kMaxSizes < block_size ? 1 : 0) + ...)];
}

/// Requires at least SimdTarget::avx2.
[[nodiscard]] inline auto select_block_kernel(std::int64_t block_size) {
  if (get_simd_target() == SimdTarget::avx512 && __builtin_cpu_supports("avx512vbmi") &&
      __builtin_cpu_supports("avx512vnni") && __builtin_cpu_supports("avx512vpopcntdq")) {
    return select_smallest_kernel<Avx512Blocks, 3, 4, 7, 8, 16, 32, 56, 64, kMaxBlockSize>(
        block_size);
  }
  return select_smallest_kernel<Avx2Blocks, 4, 8, 15, kMaxBlockSize>(block_size);
}

}  // namespace nearcut
