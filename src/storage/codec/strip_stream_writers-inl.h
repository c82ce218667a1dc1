// Writers of the parts of a frame: bitmaps, and Rice-coded residuals. strip_encoder.cc includes
// this file once per instruction set, so it has no include guard.

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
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

/// The Rice code of a sequence of residuals.
template <typename T>
class RiceCode {
 public:
  /// `residuals` are whole groups, and must outlive this object.
  explicit RiceCode(std::span<const T> residuals)
      : residuals_(residuals), parameters_(residuals.size() / kGroupSize) {
    for (std::size_t group = 0; group < parameters_.size(); ++group) {
      parameters_[group] = choose_parameter(get_codes(group));
    }
    if (!parameters_.empty()) {
      min_parameter_ = std::max(std::ranges::max(parameters_) - kMaxParameterOffset, 0);
    }
    for (std::size_t group = 0; group < parameters_.size(); ++group) {
      const int parameter = parameters_[group] = std::max(parameters_[group], min_parameter_);
      const Group codes = get_codes(group);
      T quotient_sum = 0;
      for (std::size_t index = 0; index < kGroupSize; ++index) {
        quotient_sum += codes[index] >> parameter;
      }
      quotient_bits_ += kGroupSize + quotient_sum;
      remainder_bytes_ += parameter * kGroupSize / 8;
    }
  }

  [[nodiscard]] std::size_t get_byte_count() const {
    return 3 + (parameters_.size() + 1) / 2 + remainder_bytes_ + (quotient_bits_ + 7) / 8;
  }

  /// Writes get_byte_count() bytes, and may overwrite 16 more.
  void write_streams(std::uint8_t* output) const {
    const auto group_count = static_cast<std::uint16_t>(parameters_.size());
    std::memcpy(output, &group_count, sizeof(group_count));
    output += sizeof(group_count);
    *output++ = min_parameter_;
    for (std::size_t group = 0; group < group_count; group += 2) {
      const int next = group + 1 < group_count ? parameters_[group + 1] - min_parameter_ : 0;
      *output++ = (parameters_[group] - min_parameter_) | next << 4;
    }
    std::uint8_t* quotients = output + remainder_bytes_;
    std::uint64_t word = 1;
    std::size_t stop_bit = 0;
    for (std::size_t group = 0; group < group_count; ++group) {
      const Group codes = get_codes(group);
      const int parameter = parameters_[group];
      write_remainders(codes, parameter, output);
      output += parameter * kGroupSize / 8;
    }
    for (std::size_t group = 0; group < group_count; ++group) {
      const Group codes = get_codes(group);
      const int parameter = parameters_[group];
#pragma GCC unroll 32
      for (std::size_t index = 0; index < kGroupSize; ++index) {
        stop_bit += (codes[index] >> parameter) + 1;
        for (; HWY_UNLIKELY(stop_bit >= 64); stop_bit -= 64, quotients += 8, word = 0) {
          std::memcpy(quotients, &word, sizeof(word));
        }
        word |= std::uint64_t{1} << stop_bit;
        // Regular flushes make the branch above predictable.
        if (index % 16 == 15) {
          std::memcpy(quotients, &word, sizeof(word));
          quotients += stop_bit / 8;
          word >>= stop_bit / 8 * 8;
          stop_bit %= 8;
        }
      }
    }
    std::memcpy(quotients, &word, sizeof(word));
  }

 private:
  using Group = std::array<T, kGroupSize>;

  /// Returns the zigzag codes of a group.
  [[nodiscard]] HWY_INLINE Group get_codes(std::size_t group) const {
    const T* residuals = &residuals_[group * kGroupSize];
    Group codes;
#pragma omp simd
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      const T doubled = residuals[index] + residuals[index];
      codes[index] =
          doubled ^ (static_cast<std::make_signed_t<T>>(residuals[index]) < 0 ? ~T{0} : 0);
    }
    return codes;
  }

  /// Returns the least parameter that leaves quotients with a mean of about 1.5, above which one
  /// more bit per remainder pays. Their sum is then below 255, which the decoder requires of each.
  HWY_INLINE static int choose_parameter(const Group& codes) {
    constexpr std::uint64_t kMaxScaledSum = 66;
    // The sum of 64-bit codes could overflow, so it omits their low bits where that matters.
    int omitted_bits = 0;
    if constexpr (sizeof(T) == 8) {
      omitted_bits = std::ranges::max(codes) >> 56 != 0 ? 8 : 0;
    }
    std::conditional_t<sizeof(T) <= 2, std::uint32_t, std::uint64_t> sum = 0;
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      sum += codes[index] >> omitted_bits;
    }
    return omitted_bits + static_cast<int>(std::bit_width((sum + kGroupSize / 2) / kMaxScaledSum));
  }

  HWY_INLINE static void write_remainders(const Group& codes, int parameter, std::uint8_t* output) {
    const int bit_count = parameter % 8;
    int shift = parameter - bit_count;
    std::uint8_t high_bits[kGroupSize];
#pragma omp simd
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      high_bits[index] = codes[index] >> shift & ((1 << bit_count) - 1);
    }
    for (std::size_t index = 0; index < kGroupSize; index += 8, output += bit_count) {
      std::uint64_t bits = 0;
      std::memcpy(&bits, high_bits + index, sizeof(bits));
      bits = (bits & 0x00ff00ff00ff00ff) | (bits & 0xff00ff00ff00ff00) >> (8 - bit_count);
      bits = (bits & 0x0000ffff0000ffff) | (bits & 0xffff0000ffff0000) >> 2 * (8 - bit_count);
      bits = (bits & 0x00000000ffffffff) | (bits & 0xffffffff00000000) >> 4 * (8 - bit_count);
      std::memcpy(output, &bits, sizeof(bits));
    }
    for (shift -= 8; shift >= 0; shift -= 8, output += kGroupSize) {
#pragma omp simd
      for (std::size_t index = 0; index < kGroupSize; ++index) {
        output[index] = codes[index] >> shift;
      }
    }
  }

  std::span<const T> residuals_;
  Bytes parameters_;
  std::uint8_t min_parameter_ = 0;
  std::size_t remainder_bytes_ = 0;
  /// The quotients start with a set bit.
  std::size_t quotient_bits_ = 1;
};

}  // namespace nearcut::strips::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
