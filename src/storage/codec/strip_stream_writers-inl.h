// Writers of the parts of a frame: bitmaps, and packed residuals. strip_encoder.cc includes
// this file once per instruction set, so it has no include guard.

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>
#include <vector>

#include "base/mask_bits-inl.h"
#include "storage/codec/strip_format.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::strips::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using nearcut::HWY_NAMESPACE::convert_mask_to_bits;

using Bytes = std::vector<std::uint8_t>;
using Words = std::vector<Word>;
template <typename T>
using StripTag = hn::CappedTag<T, kStripWidth>;

template <typename Tag>
HWY_INLINE Word get_mask_bits(Tag tag, hn::Mask<Tag> mask) {
  return static_cast<Word>(convert_mask_to_bits(tag, mask));
}

inline void append_bytes(const void* data, std::size_t size, Bytes& output) {
  const auto* bytes = static_cast<const std::uint8_t*>(data);
  output.insert(output.end(), bytes, bytes + size);
}

/// Moves the non-zero `values` to the front, sets a bit of `flags` for each, and returns their
/// number. The values are padded with zeros to a multiple of kStripWidth.
template <typename T>
std::size_t compact_values(T* values, std::size_t count, std::uint8_t* flags) {
  const StripTag<T> tag;
  std::size_t kept_count = 0;
  for (std::size_t index = 0; index < count; index += kStripWidth) {
    Word bits = 0;
    for (std::size_t x = 0; x < kStripWidth; x += hn::Lanes(tag)) {
      bits |= get_mask_bits(tag, hn::Ne(hn::LoadU(tag, values + index + x), hn::Zero(tag))) << x;
    }
    std::memcpy(flags + index / 8, &bits, sizeof(bits));
    for (; bits != 0; bits &= bits - 1) {
      values[kept_count++] = values[index + std::countr_zero(bits)];
    }
  }
  return kept_count;
}

/// Appends the flags of the non-zero `bytes`, in the same form unless they are few, and then those
/// bytes.
inline void append_sparse_bytes(Bytes bytes, Bytes& output) {
  const std::size_t size = bytes.size();
  bytes.resize(round_up(size, kStripWidth));
  Bytes flags(bytes.size() / 8);
  std::uint8_t* const data = bytes.data();
  const std::size_t kept_count = compact_values(data, size, flags.data());
  flags.resize(divide_rounding_up(size, 8));
  if (flags.size() <= kMaxDenseBytes) {
    append_bytes(flags.data(), flags.size(), output);
  } else {
    append_sparse_bytes(std::move(flags), output);
  }
  append_bytes(data, kept_count, output);
}

inline void append_bitmap(const Words& words, std::size_t row_count, Bytes& output) {
  Bytes bytes(words.size() * sizeof(Word));
  auto* changes = reinterpret_cast<Word*>(bytes.data());
  const std::size_t word_count = words.size();
#pragma omp simd
  for (std::size_t index = 1; index < word_count; ++index) {
    changes[index] = words[index] ^ words[index - 1];
  }
  for (std::size_t index = 0; index < word_count; index += row_count) {
    changes[index] = words[index];
  }
  append_sparse_bytes(std::move(bytes), output);
}

/// The packed form of a sequence of residuals.
template <typename T>
class PackedGroups {
 public:
  /// `residuals` are whole groups, and must outlive this object.
  explicit PackedGroups(std::span<const T> residuals)
      : residuals_(residuals), descriptors_(residuals.size() / kGroupSize) {
    Bytes widths(4 * descriptors_.size());
    int max_width = 0;
    for (std::size_t quarter = 0; quarter < residuals.size() / kQuarterSize; ++quarter) {
      const int width = measure_width(&residuals[quarter * kQuarterSize]);
      widths[quarter] = width;
      max_width = std::max(max_width, width);
    }
    min_width_ = std::max(max_width - 1 - kMaxWidthOffset, 0);
    const std::uint8_t* quarters = widths.data();
    for (std::uint8_t& descriptor : descriptors_) {
      const int width = std::max(*std::max_element(quarters, quarters + 4) - 1, min_width_);
      unsigned is_wider = 0;
#pragma GCC unroll 4
      for (int quarter = 0; quarter < 4; ++quarter) {
        is_wider |= static_cast<unsigned>(*quarters++ > width) << quarter;
      }
      packed_bytes_ += 4 * width + std::popcount(is_wider);
      descriptor = (width - min_width_) << 4 | is_wider;
    }
  }

  [[nodiscard]] std::size_t get_byte_count() const {
    return 2 * sizeof(std::uint16_t) + descriptors_.size() + packed_bytes_;
  }

  /// Writes get_byte_count() bytes, and may overwrite 16 more.
  void write_groups(std::uint8_t* output) const {
    const std::array prefix = {static_cast<std::uint16_t>(descriptors_.size()),
                               static_cast<std::uint16_t>(min_width_)};
    std::memcpy(output, prefix.data(), sizeof(prefix));
    output = std::ranges::copy(descriptors_, output + sizeof(prefix)).out;
    const T* residuals = residuals_.data();
    for (const std::uint8_t descriptor : descriptors_) {
      output = write_group(residuals, descriptor + 16 * min_width_, output);
      residuals += kGroupSize;
    }
  }

 private:
  /// Returns the bits that the two's complements of a quarter need, or 0 if all are zero.
  HWY_INLINE static int measure_width(const T* residuals) {
    std::uint64_t words[sizeof(T)];
    std::memcpy(words, residuals, sizeof(words));
    // The highest bit that differs from the one below it is the sign.
    constexpr std::uint64_t kLowestBits = UINT64_MAX / std::numeric_limits<T>::max();
    std::uint64_t changes = 0;
#pragma GCC unroll 8
    for (std::size_t index = 0; index < sizeof(T); ++index) {
      changes |= words[index] ^ (words[index] << 1 & ~kLowestBits);
    }
#pragma GCC unroll 3
    for (std::size_t shift = 32; shift >= 8 * sizeof(T); shift /= 2) {
      changes |= changes >> shift;
    }
    return static_cast<int>(std::bit_width(static_cast<T>(changes)));
  }

  /// `descriptor` includes the least width.
  HWY_INLINE static std::uint8_t* write_group(const T* residuals, std::size_t descriptor,
                                              std::uint8_t* output) {
    std::size_t shift = 8 * count_byte_planes(descriptor >> 4);
    std::uint16_t high_bits[kGroupSize];
#pragma omp simd
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      high_bits[index] = residuals[index] >> shift;
    }
#pragma GCC unroll 4
    for (std::size_t quarter = 0; quarter < 4; ++quarter) {
      const std::size_t width = get_quarter_width(descriptor, quarter) - shift;
      const std::uint64_t lower = pack_four_numbers(high_bits + quarter * kQuarterSize, width);
      const std::uint64_t upper = pack_four_numbers(high_bits + quarter * kQuarterSize + 4, width);
      const std::uint64_t rest = lower >> width / 2 * 8 | upper << width % 2 * 4;
      std::memcpy(output, &lower, sizeof(lower));
      std::memcpy(output + width / 2, &rest, sizeof(rest));
      output += width;
    }
    for (; shift > 0; output += kGroupSize) {
      shift -= 8;
#pragma omp simd
      for (std::size_t index = 0; index < kGroupSize; ++index) {
        output[index] = residuals[index] >> shift;
      }
    }
    return output;
  }

  HWY_INLINE static std::uint64_t pack_four_numbers(const std::uint16_t* numbers,
                                                    std::size_t width) {
    std::uint64_t bits = 0;
    std::memcpy(&bits, numbers, sizeof(bits));
    constexpr std::uint64_t kEvenLanes = 0x0000000100000001;
    const std::uint64_t mask = (kEvenLanes << width) - kEvenLanes;
    bits = (bits & mask) | (bits >> 16 & mask) << width;
    return (bits & UINT32_MAX) | bits >> 32 << 2 * width;
  }

  std::span<const T> residuals_;
  Bytes descriptors_;
  int min_width_ = 0;
  std::size_t packed_bytes_ = 0;
};

}  // namespace nearcut::strips::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
