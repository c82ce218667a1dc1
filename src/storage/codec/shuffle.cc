#include "storage/codec/shuffle.h"

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "base/simd_target.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "storage/codec/shuffle.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using ByteTag = hn::CappedTag<std::uint8_t, 64>;
constexpr int kBitsPerByte = 8;

/// Exchanges bit j of byte i with bit i of byte j.
HWY_INLINE std::uint64_t transpose_bits(std::uint64_t matrix) {
  const auto exchange = [&](int distance, std::uint64_t mask) {
    const std::uint64_t difference = (matrix ^ matrix >> distance) & mask;
    matrix ^= difference | difference << distance;
  };
  exchange(7, 0x00aa00aa00aa00aa);
  exchange(14, 0x0000cccc0000cccc);
  exchange(28, 0x00000000f0f0f0f0);
  return matrix;
}

#if HWY_TARGET != HWY_SCALAR && !HWY_HAVE_SCALABLE
using WordTag = hn::Repartition<std::uint32_t, ByteTag>;
using VectorGroup = hn::Vec<WordTag>[kBitsPerByte];

/// One of the three steps that exchange bit j of vector i with bit i of vector j, in every byte.
template <int kDistance>
HWY_INLINE void exchange_bits(VectorGroup& vectors, std::uint32_t mask) {
  const auto low_bits = hn::Set(WordTag(), mask);
#pragma GCC unroll 8
  for (int index = 0; index < kBitsPerByte; ++index) {
    if ((index & kDistance) == 0) {
      auto& low = vectors[index];
      auto& high = vectors[index + kDistance];
      const auto shifted_low = hn::ShiftRight<kDistance>(low);
      low = (low & low_bits) | hn::AndNot(low_bits, hn::ShiftLeft<kDistance>(high));
      high = (shifted_low & low_bits) | hn::AndNot(low_bits, high);
    }
  }
}

/// Interleaves the lanes of type T of two vectors, within each block of 16 bytes.
template <typename T>
HWY_INLINE void interleave_lanes(hn::Vec<WordTag>& low, hn::Vec<WordTag>& high) {
  const hn::Repartition<T, WordTag> tag;
  const auto first = hn::BitCast(tag, low);
  const auto second = hn::BitCast(tag, high);
  low = hn::BitCast(WordTag(), hn::InterleaveLower(tag, first, second));
  high = hn::BitCast(WordTag(), hn::InterleaveUpper(tag, first, second));
}

/// Turns one vector of each bit plane into eight vectors of values.
HWY_INLINE void merge_bit_vectors(const std::uint8_t* planes, std::size_t plane_bytes,
                                  std::uint8_t* values) {
  const WordTag tag;
  // Interleaving stays within blocks, so consecutive words are first spread over the blocks.
  const auto lane = hn::Iota(tag, 0);
  const auto order = hn::IndicesFromVec(
      tag, (lane & hn::Set(tag, 3)) * hn::Set(tag, hn::Lanes(tag) / 4) + hn::ShiftRight<2>(lane));
  VectorGroup vectors;
#pragma GCC unroll 8
  for (int bit = 0; bit < kBitsPerByte; ++bit) {
    vectors[bit] = hn::TableLookupLanes(
        hn::BitCast(tag, hn::LoadU(ByteTag(), planes + bit * plane_bytes)), order);
  }
  exchange_bits<4>(vectors, 0x0f0f0f0f);
  exchange_bits<2>(vectors, 0x33333333);
  exchange_bits<1>(vectors, 0x55555555);

  // Vector j now holds the values whose index is j modulo 8.
#pragma GCC unroll 2
  for (int first = 0; first < kBitsPerByte; first += 4) {
    interleave_lanes<std::uint8_t>(vectors[first], vectors[first + 1]);
    interleave_lanes<std::uint8_t>(vectors[first + 2], vectors[first + 3]);
    std::swap(vectors[first + 1], vectors[first + 2]);
    interleave_lanes<std::uint16_t>(vectors[first], vectors[first + 1]);
    interleave_lanes<std::uint16_t>(vectors[first + 2], vectors[first + 3]);
  }
#pragma GCC unroll 4
  for (int index = 0; index < 4; ++index) {
    hn::StoreInterleaved2(vectors[index], vectors[index + 4], tag,
                          reinterpret_cast<std::uint32_t*>(values) + 2 * index * hn::Lanes(tag));
  }
}
#endif

}  // namespace

void merge_bit_planes(const std::uint8_t* planes, std::size_t count, std::uint8_t* values) {
  const std::size_t plane_bytes = count / kBitsPerByte;
#if HWY_TARGET != HWY_SCALAR && !HWY_HAVE_SCALABLE
  if (const std::size_t step = hn::Lanes(ByteTag()); plane_bytes >= step) {
    for (std::size_t next_index = 0; next_index < plane_bytes; next_index += step) {
      const std::size_t index = std::min(next_index, plane_bytes - step);
      merge_bit_vectors(planes + index, plane_bytes, values + index * kBitsPerByte);
    }
    return;
  }
#endif
  for (std::size_t index = 0; index < plane_bytes; ++index) {
    std::uint64_t matrix = 0;
    for (int bit = 0; bit < kBitsPerByte; ++bit) {
      matrix |= std::uint64_t{planes[bit * plane_bytes + index]} << bit * kBitsPerByte;
    }
    matrix = transpose_bits(matrix);
    std::memcpy(values + index * kBitsPerByte, &matrix, sizeof(matrix));
  }
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

void unshuffle_bits(ByteSpan planes, std::byte* values) {
  NEARCUT_DISPATCH(merge_bit_planes)(reinterpret_cast<const std::uint8_t*>(planes.data()),
                                     planes.size(), reinterpret_cast<std::uint8_t*>(values));
}

}  // namespace nearcut
#endif
