#pragma once

#include <algorithm>
#include <bit>

#include "storage/binary_encoding.h"
#include "storage/codec/strip_decoder.h"
#include "storage/codec/strip_kernels.h"

// Readers of the parts of a frame: bitmaps, and Rice-coded residuals.

namespace nearcut::strips {

/// Returns the set bits of `byte_count` bytes, after which 8 more are readable.
[[nodiscard]] inline std::size_t count_set_bits(const void* data, std::size_t byte_count) {
  const auto* bytes = static_cast<const std::uint8_t*>(data);
  std::size_t count = 0;
#pragma GCC unroll 4
  for (; byte_count >= 8; byte_count -= 8, bytes += 8) {
    count += std::popcount(load_unaligned<std::uint64_t>(bytes));
  }
  const std::uint64_t mask = (std::uint64_t{1} << 8 * byte_count) - 1;
  return count + std::popcount(load_unaligned<std::uint64_t>(bytes) & mask);
}

[[nodiscard]] inline const std::uint8_t* read_array(BinaryDecoder& body, std::size_t byte_count) {
  return reinterpret_cast<const std::uint8_t*>(body.read_bytes(byte_count).data());
}

/// The words of all rows of the first strip, then those of the second, and so on.
struct alignas(64) Bitmap {
  Word words[kMaxWordCount + kKernelPaddingBytes / sizeof(Word)];
};

/// Consumes the sparse form of a bitmap, and decodes the strips of `window` up to its last row.
template <typename Kernels>
[[nodiscard]] bool read_sparse_words(BinaryDecoder& body, const FrameHeader& header,
                                     const Window& window, Bitmap& bitmap) {
  // Level 0 is the bitmap, and each further level flags the non-zero bytes of the one before it.
  const std::size_t last_byte = header.get_word_count() * sizeof(Word) - 1;
  const auto get_level_bytes = [&](int level) { return (last_byte >> 3 * level) + 1; };
  int level = 1;
  while (get_level_bytes(level) > kMaxDenseBytes) {
    ++level;
  }
  alignas(64) std::uint8_t flag_levels[2][kMaxWordCount * sizeof(Word) / 8 + kKernelPaddingBytes];
  const std::uint8_t* flags = read_array(body, get_level_bytes(level));
  const std::uint8_t* source = nullptr;
  for (; !body.is_truncated(); --level) {
    source = read_array(body, count_set_bits(flags, get_level_bytes(level)));
    if (level == 1 || body.is_truncated()) {
      break;
    }
    Kernels::expand_bytes(flags, get_level_bytes(level), source, flag_levels[level % 2]);
    flags = flag_levels[level % 2];
  }
  if (body.is_truncated()) {
    return false;
  }
  const std::size_t row_count = header.get_row_count();
  std::size_t counted_flags = 0;
  // Whole strips are expanded together.
  const std::size_t step = window.rows.end > header.last_row ? window.get_strip_count() : 1;
  for (std::size_t strip = window.get_first_strip(); strip < window.get_end_strip();
       strip += step) {
    const std::size_t first_flag = strip * row_count / 2;
    const std::size_t end_flag = ((strip + step - 1) * row_count + window.rows.end + 1) / 2;
    source += count_set_bits(flags + counted_flags, first_flag - counted_flags);
    counted_flags = first_flag;
    Kernels::expand_bytes(flags + first_flag, end_flag - first_flag, source,
                          reinterpret_cast<std::uint8_t*>(bitmap.words + 2 * first_flag));
  }
  return true;
}

/// Like read_sparse_words(), for a bitmap that is stored as the changes from row to row.
template <typename Kernels>
[[nodiscard]] bool read_bitmap(BinaryDecoder& body, const FrameHeader& header, const Window& window,
                               Bitmap& bitmap) {
  if (!read_sparse_words<Kernels>(body, header, window, bitmap)) {
    return false;
  }
  const std::size_t row_count = header.get_row_count();
  for (std::size_t strip = window.get_first_strip(); strip < window.get_end_strip(); ++strip) {
    Kernels::accumulate_words(bitmap.words + strip * row_count, window.rows.end);
  }
  return true;
}

/// Decodes any range of the residuals of type R. Ranges that are close together are cheapest.
template <typename Kernels, typename R>
class ResidualReader {
 public:
  /// The most residuals of one read_residuals(). They stay in the L1 cache.
  static constexpr std::size_t kMaxReadCount = 8192 / sizeof(R);

  /// Consumes the rest of `body`.
  [[nodiscard]] bool open_streams(BinaryDecoder& body) {
    group_count_ = body.read_number<std::uint16_t>();
    min_parameter_ = body.read_number<std::uint8_t>();
    const std::size_t offset_bytes = (group_count_ + 1) / 2;
    parameter_offsets_ = read_array(body, offset_bytes);
    if (body.is_truncated()) {
      return false;
    }
    std::uint32_t parameter_sum = group_count_ * min_parameter_;
    for (std::size_t index = 0; index < offset_bytes; ++index) {
      parameter_sum += (parameter_offsets_[index] & 15) + (parameter_offsets_[index] >> 4);
    }
    remainders_ = read_array(body, parameter_sum * kBytesPerBit);
    quotient_word_count_ = divide_rounding_up(body.get_remaining_bytes(), 8);
    quotients_ = read_array(body, body.get_remaining_bytes());
    return !body.is_truncated();
  }

  /// Returns `count` residuals from `first_index` on, which the caller may change, or nullptr if
  /// the streams are too short.
  [[nodiscard]] R* read_residuals(std::size_t first_index, std::size_t count) {
    if (count == 0) {
      return residuals_;
    }
    const std::size_t first_group = first_index / kGroupSize;
    const std::size_t end_group = divide_rounding_up(first_index + count, kGroupSize);
    const std::uint8_t* stop_indices =
        list_stop_bits(first_group * kGroupSize, end_group * kGroupSize);
    if (stop_indices == nullptr || end_group > group_count_) {
      return nullptr;
    }
    const std::uint8_t* remainders = find_remainders(first_group);
    R* residuals = residuals_;
    const std::uint8_t* const offsets = parameter_offsets_;
    const std::size_t min_parameter = min_parameter_;
    for (std::size_t group = first_group; group < end_group; ++group) {
      const std::size_t parameter = min_parameter + get_nibble(offsets, group);
      decode_group(stop_indices, remainders, parameter, residuals);
      stop_indices += kGroupSize;
      residuals += kGroupSize;
      remainders += parameter * kBytesPerBit;
    }
    remainders_ = remainders;
    group_index_ = end_group;
    return residuals_ + first_index % kGroupSize;
  }

 private:
  static constexpr std::size_t kBytesPerBit = kGroupSize / 8;

  static std::size_t get_nibble(const std::uint8_t* bytes, std::size_t index) {
    return bytes[index / 2] >> index % 2 * 4 & 15;
  }

  static void decode_group(const std::uint8_t* stop_indices, const std::uint8_t* remainders,
                           std::size_t parameter, R* residuals) {
    if constexpr (sizeof(R) == 2) {
      if (parameter < 8) [[likely]] {
        return Kernels::template join_group<true>(stop_indices, remainders, parameter, residuals);
      }
    }
    alignas(64) std::uint16_t high_bits[kGroupSize];
    Kernels::template join_group<false>(stop_indices, remainders, parameter % 8, high_bits);
    alignas(64) R codes[kGroupSize];
#pragma omp simd
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      codes[index] = high_bits[index];
    }
    remainders += parameter % 8 * kBytesPerBit;
    for (; parameter >= 8; parameter -= 8, remainders += kGroupSize) {
#pragma omp simd
      for (std::size_t index = 0; index < kGroupSize; ++index) {
        codes[index] = codes[index] << 8 | remainders[index];
      }
    }
#pragma omp simd
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      residuals[index] = codes[index] >> 1 ^ -(codes[index] & 1);
    }
  }

  [[nodiscard]] const std::uint8_t* find_remainders(std::size_t group) const {
    const std::uint8_t* remainders = remainders_;
    for (std::size_t index = group_index_; index < group; ++index) {
      remainders += (min_parameter_ + get_nibble(parameter_offsets_, index)) * kBytesPerBit;
    }
    for (std::size_t index = group; index < group_index_; ++index) {
      remainders -= (min_parameter_ + get_nibble(parameter_offsets_, index)) * kBytesPerBit;
    }
    return remainders;
  }

  /// Returns the bit indices, modulo 256, of the set bits `first` to `last` of the quotients.
  const std::uint8_t* list_stop_bits(std::size_t first, std::size_t last) {
    const auto get_word = [words = quotients_](std::size_t index) {
      return load_unaligned<std::uint64_t>(words + 8 * index);
    };
    const std::size_t word_count = quotient_word_count_;
    std::size_t index = word_index_;
    std::size_t stop_count = stop_count_;
    while (stop_count > first) {
      stop_count -= std::popcount(get_word(--index));
    }
    while (index < word_count && stop_count + std::popcount(get_word(index)) <= first) {
      stop_count += std::popcount(get_word(index++));
    }
    const std::size_t first_listed = stop_count;
    for (; stop_count <= last && index < word_count; ++index) {
      const std::uint64_t word = get_word(index);
      Kernels::list_set_bits(word, 64 * index, stop_indices_ + (stop_count - first_listed));
      stop_count += std::popcount(word);
    }
    word_index_ = index;
    stop_count_ = stop_count;
    return stop_count > last ? stop_indices_ + (first - first_listed) : nullptr;
  }

  std::size_t group_count_ = 0;
  std::size_t min_parameter_ = 0;
  const std::uint8_t* parameter_offsets_ = nullptr;
  /// The remainders of the group `group_index_`.
  const std::uint8_t* remainders_ = nullptr;
  std::size_t group_index_ = 0;
  const std::uint8_t* quotients_ = nullptr;
  std::size_t quotient_word_count_ = 0;
  /// The words of the quotients before `word_index_` have `stop_count_` set bits.
  std::size_t word_index_ = 0;
  std::size_t stop_count_ = 0;
  alignas(64) std::uint8_t stop_indices_[kMaxReadCount + 2 * kGroupSize + kKernelPaddingBytes];
  alignas(64) R residuals_[kMaxReadCount + 2 * kGroupSize + kKernelPaddingBytes / sizeof(R)];
};

}  // namespace nearcut::strips
