#pragma once

#include <algorithm>
#include <bit>

#include "storage/binary_encoding.h"
#include "storage/codec/strip_decoder.h"
#include "storage/codec/strip_kernels.h"

// Readers of the parts of a frame: bitmaps, and Rice-coded residuals.

namespace nearcut::strips {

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
    source = read_array(body, Kernels::count_set_bits(flags, get_level_bytes(level)));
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
    source += Kernels::count_set_bits(flags + counted_flags, first_flag - counted_flags);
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

/// Decodes ascending, disjoint ranges of the residuals of type R.
template <typename Kernels, typename R>
class ResidualReader {
 public:
  /// The most residuals of one read_residuals(). They stay in the L1 cache.
  static constexpr std::size_t kMaxReadCount = 8192 / sizeof(R);

  /// Consumes the rest of `body`.
  [[nodiscard]] bool open_streams(BinaryDecoder& body) {
    group_count_ = body.read_number<std::uint16_t>();
    const auto min_parameter = body.read_number<std::uint8_t>();
    const std::uint8_t* offsets = read_array(body, (group_count_ + 1) / 2);
    if (body.is_truncated() || group_count_ > kMaxGroupCount) {
      return false;
    }
    const std::size_t offset_bytes = round_up(group_count_, 64) / 2;
#pragma omp simd simdlen(32)
    for (std::size_t index = 0; index < offset_bytes; ++index) {
      parameters_[2 * index] = min_parameter + (offsets[index] & 15);
      parameters_[2 * index + 1] = min_parameter + (offsets[index] >> 4);
    }
    const std::size_t parameter_sum = Kernels::sum_bytes(parameters_, group_count_);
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
#pragma GCC unroll 2
    for (std::size_t group = first_group; group < end_group; ++group) {
      const std::size_t parameter = parameters_[group];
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
  static constexpr std::size_t kMaxGroupCount = 2048;

  static void decode_group(const std::uint8_t* stop_indices, const std::uint8_t* remainders,
                           std::size_t parameter, R* residuals) {
    if constexpr (sizeof(R) == 2) {
      if (parameter < 8) [[likely]] {
        return Kernels::template join_group<true>(stop_indices, remainders, parameter, residuals);
      }
    }
    alignas(64) std::uint16_t high_bits[kGroupSize + kKernelPaddingBytes / 2];
    Kernels::template join_group<false>(stop_indices, remainders, parameter % 8, high_bits);
    Kernels::append_bytes(high_bits, remainders + parameter % 8 * kBytesPerBit, parameter / 8,
                          residuals);
  }

  [[nodiscard]] const std::uint8_t* find_remainders(std::size_t group) const {
    // Consecutive ranges usually share a group.
    if (group + 1 == group_index_) {
      return remainders_ - parameters_[group] * kBytesPerBit;
    }
    return remainders_ +
           Kernels::sum_bytes(parameters_ + group_index_, group - group_index_) * kBytesPerBit;
  }

  /// Returns the bit indices, modulo 256, of the set bits `first` to `last` of the quotients.
  const std::uint8_t* list_stop_bits(std::size_t first, std::size_t last) {
    const std::uint8_t* const quotients = quotients_;
    const auto get_word = [&](std::size_t index) {
      return load_unaligned<std::uint64_t>(quotients + 8 * index);
    };
    const std::size_t word_count = quotient_word_count_;
    std::size_t index = word_index_;
    std::size_t stop_count = stop_count_;
    while (stop_count > first) {
      stop_count -= std::popcount(get_word(--index));
    }
    // Fewer bits cannot reach `first`.
    while (first - stop_count >= 1024 && index < word_count) {
      const std::size_t skipped_count = std::min((first - stop_count) / 64, word_count - index);
      stop_count += Kernels::count_set_bits(quotients + 8 * index, 8 * skipped_count);
      index += skipped_count;
    }
    while (index < word_count && stop_count + std::popcount(get_word(index)) <= first) {
      stop_count += std::popcount(get_word(index++));
    }
    if (index >= word_count) {
      return nullptr;
    }
    const std::size_t first_listed = stop_count;
    std::uint8_t* end = stop_indices_;
    for (; end <= stop_indices_ + (last - first_listed) && index < word_count; index += 4) {
      end = Kernels::list_set_bits(quotients + 8 * index, end);
    }
    stop_count += end - stop_indices_;
    word_index_ = index;
    stop_count_ = stop_count;
    return stop_count > last ? stop_indices_ + (first - first_listed) : nullptr;
  }

  std::size_t group_count_ = 0;
  /// The remainders of the group `group_index_`.
  const std::uint8_t* remainders_ = nullptr;
  std::size_t group_index_ = 0;
  const std::uint8_t* quotients_ = nullptr;
  std::size_t quotient_word_count_ = 0;
  /// The words of the quotients before `word_index_` have `stop_count_` set bits.
  std::size_t word_index_ = 0;
  std::size_t stop_count_ = 0;
  alignas(64) std::uint8_t parameters_[kMaxGroupCount + kKernelPaddingBytes];
  alignas(64) std::uint8_t
      stop_indices_[kMaxReadCount + 2 * kGroupSize + 256 + kKernelPaddingBytes];
  alignas(64) R residuals_[kMaxReadCount + 2 * kGroupSize + kKernelPaddingBytes / sizeof(R)];
};

/// Restores the zeros that a frame with kOmitsRepeats leaves out of its residuals.
template <typename Kernels, typename R>
class SparseResidualReader {
 public:
  [[nodiscard]] bool read_bitmap(BinaryDecoder& body, const FrameHeader& header) {
    return read_sparse_words<Kernels>(
        body, header, {{0, header.last_row + 1}, {0, header.last_column + 1}}, is_stored_);
  }

  /// Returns the number of stored residuals before `index`.
  [[nodiscard]] std::size_t count_stored(std::size_t index) const {
    return Kernels::count_set_bits(is_stored_.words, index / 32 * sizeof(Word)) +
           std::popcount(is_stored_.words[index / 32] & ((Word{1} << index % 32) - 1));
  }

  /// Returns `count` residuals from `first_index` on, of which `stored` are not omitted.
  [[nodiscard]] R* insert_zeros(std::span<const R> stored, std::size_t first_index,
                                std::size_t count) {
    std::fill_n(residuals_, count, 0);
    std::size_t word_index = first_index / 32;
    Word bits = is_stored_.words[word_index] & ~Word{0} << first_index % 32;
    for (const R residual : stored) {
      while (bits == 0) {
        bits = is_stored_.words[++word_index];
      }
      residuals_[32 * word_index + std::countr_zero(bits) - first_index] = residual;
      bits &= bits - 1;
    }
    return residuals_;
  }

 private:
  Bitmap is_stored_;
  alignas(64) R
      residuals_[ResidualReader<Kernels, R>::kMaxReadCount + kKernelPaddingBytes / sizeof(R)];
};

}  // namespace nearcut::strips
