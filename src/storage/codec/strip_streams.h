#pragma once

#include <algorithm>
#include <bit>

#include "storage/binary_encoding.h"
#include "storage/codec/strip_decoder.h"
#include "storage/codec/strip_kernels.h"

// Readers of the parts of a frame: bitmaps, and packed residuals.

namespace nearcut::strips {

[[nodiscard]] inline const std::uint8_t* read_array(BinaryDecoder& body, std::size_t byte_count) {
  return reinterpret_cast<const std::uint8_t*>(body.read_bytes(byte_count).data());
}

/// The words of all rows of the first strip, then those of the second, and so on.
struct alignas(64) Bitmap {
  Word words[get_bitmap_bytes(kMaxWordCount) / sizeof(Word)];
};
static_assert(get_bitmap_bytes(0) >= kKernelPaddingBytes);

/// The flags of a sparse array, and its non-zero bytes.
struct SparseBytes {
  /// Consumes the sparse form of a bitmap.
  template <typename Kernels>
  [[nodiscard]] bool read_flags(BinaryDecoder& body, const FrameHeader& header) {
    // Level 0 is the bitmap, and each further level flags the non-zero bytes of the one before it.
    const std::size_t last_byte = header.get_word_count() * sizeof(Word) - 1;
    const auto get_level_bytes = [&](int level) { return (last_byte >> 3 * level) + 1; };
    int level = 1;
    while (get_level_bytes(level) > kMaxDenseBytes) {
      ++level;
    }
    flags = read_array(body, get_level_bytes(level));
    for (; !body.is_truncated(); --level) {
      bytes = read_array(body, Kernels::count_set_bits(flags, get_level_bytes(level)));
      if (level == 1 || body.is_truncated()) {
        break;
      }
      Kernels::expand_bytes(flags, get_level_bytes(level), bytes, flag_levels[level % 2]);
      flags = flag_levels[level % 2];
    }
    return !body.is_truncated();
  }

  const std::uint8_t* flags = nullptr;
  const std::uint8_t* bytes = nullptr;
  alignas(64) std::uint8_t flag_levels[2][kMaxWordCount * sizeof(Word) / 8 + kKernelPaddingBytes];
};

/// Consumes the sparse form of a bitmap, and decodes the strips of `window` up to its last row.
template <typename Kernels>
[[nodiscard]] bool read_sparse_words(BinaryDecoder& body, const FrameHeader& header,
                                     const Window& window, Word* bitmap) {
  SparseBytes sparse;
  if (!sparse.read_flags<Kernels>(body, header)) {
    return false;
  }
  const std::uint8_t* const flags = sparse.flags;
  const std::uint8_t* source = sparse.bytes;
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
                          reinterpret_cast<std::uint8_t*>(bitmap + 2 * first_flag));
  }
  return true;
}

/// Like read_sparse_words(), for a bitmap that is stored as the changes from row to row.
template <typename Kernels>
[[nodiscard]] bool read_bitmap(BinaryDecoder& body, const FrameHeader& header, const Window& window,
                               Word* bitmap) {
  if (!read_sparse_words<Kernels>(body, header, window, bitmap)) {
    return false;
  }
  const std::size_t row_count = header.get_row_count();
  for (std::size_t strip = window.get_first_strip(); strip < window.get_end_strip(); ++strip) {
    Kernels::accumulate_words(bitmap + strip * row_count, window.rows.end);
  }
  return true;
}

/// Consumes the fill value and the validity bitmap, if the frame has them.
template <typename Kernels, typename T>
[[nodiscard]] bool read_validity(BinaryDecoder& body, const FrameHeader& header,
                                 const Window& window, T& fill, Word* validity) {
  if (header.has_flag(kHasFill)) {
    fill = body.read_number<T>();
    return read_bitmap<Kernels>(body, header, window, validity);
  }
  for (std::size_t strip = window.get_first_strip(); strip < window.get_end_strip(); ++strip) {
    std::fill_n(validity + strip * header.get_row_count(), header.get_row_count(),
                header.get_column_mask(strip));
  }
  return true;
}

/// Decodes ascending, disjoint ranges of the residuals of type R.
template <typename Kernels, typename R>
class ResidualReader {
 public:
  [[nodiscard]] static constexpr std::size_t get_storage_count(std::size_t residual_count) {
    return residual_count + 2 * kGroupSize + kKernelPaddingBytes / sizeof(R);
  }

  [[nodiscard]] bool open_groups(BinaryDecoder& body) {
    group_count_ = body.read_number<std::uint16_t>();
    min_width_ = body.read_number<std::uint16_t>();
    descriptors_ = read_array(body, group_count_);
    if (body.is_truncated() || min_width_ + kMaxWidthOffset >= 8 * sizeof(R)) {
      return false;
    }
    packed_ = read_array(body, count_group_bytes(0, group_count_));
    return !body.is_truncated();
  }

  /// Returns `count` residuals from `first_index` on, which the caller may change, or nullptr if
  /// the frame has fewer. They lie in `storage`, which has get_storage_count(count) elements.
  [[nodiscard]] R* read_residuals(std::size_t first_index, std::size_t count, R* storage) {
    if (count == 0) {
      return storage;
    }
    const std::size_t first_group = first_index / kGroupSize;
    const std::size_t end_group = divide_rounding_up(first_index + count, kGroupSize);
    if (end_group > group_count_) {
      return nullptr;
    }
    // Consecutive ranges usually share a group.
    const std::uint8_t* packed = first_group < group_index_
                                     ? packed_ - count_group_bytes(first_group, first_group + 1)
                                     : packed_ + count_group_bytes(group_index_, first_group);
    const std::span descriptors(descriptors_ + first_group, descriptors_ + end_group);
    for (std::size_t index = 0; index < descriptors.size(); ++index) {
      if constexpr (sizeof(R) == 2) {
        // open_groups() has verified that `min_width_` is 0.
        index += Kernels::unpack_narrow_groups(
            packed, descriptors.subspan(index),
            reinterpret_cast<std::int16_t*>(storage + index * kGroupSize));
      }
      if (index < descriptors.size()) {
        packed = decode_group(packed, descriptors[index], storage + index * kGroupSize);
      }
    }
    packed_ = packed;
    group_index_ = end_group;
    return storage + first_index % kGroupSize;
  }

 private:
  [[nodiscard]] std::size_t count_group_bytes(std::size_t first_group,
                                              std::size_t end_group) const {
    const auto count_bytes = [](std::uint64_t descriptors) {
      constexpr std::uint64_t kEveryByte = 0x0101010101010101;
      return 4 * ((descriptors >> 4 & 15 * kEveryByte) * kEveryByte >> 56) +
             std::popcount(descriptors & 15 * kEveryByte);
    };
    const std::uint8_t* descriptors = descriptors_ + first_group;
    std::size_t count = end_group - first_group;
    std::size_t byte_count = 4 * min_width_ * count;
    for (; count >= 8; count -= 8, descriptors += 8) {
      byte_count += count_bytes(load_unaligned<std::uint64_t>(descriptors));
    }
    const std::uint64_t mask = (std::uint64_t{1} << 8 * count) - 1;
    return byte_count + count_bytes(load_unaligned<std::uint64_t>(descriptors) & mask);
  }

  /// Returns the end of the group.
  const std::uint8_t* decode_group(const std::uint8_t* packed, std::size_t descriptor,
                                   R* residuals) const {
    descriptor += 16 * min_width_;
    const std::size_t plane_count = sizeof(R) == 2 ? 1 : count_byte_planes(descriptor >> 4);
    alignas(64) std::int16_t high_bits[kGroupSize + kKernelPaddingBytes / 2];
    packed = Kernels::unpack_group(packed, descriptor - (8 * plane_count << 4), high_bits);
    Kernels::append_bytes(high_bits, packed, plane_count, residuals);
    return packed + plane_count * kGroupSize;
  }

  std::size_t group_count_ = 0;
  std::size_t min_width_ = 0;
  const std::uint8_t* descriptors_ = nullptr;
  /// The bytes of the group `group_index_`.
  const std::uint8_t* packed_ = nullptr;
  std::size_t group_index_ = 0;
};

/// Restores the zeros that a frame with kOmitsRepeats leaves out of its residuals.
template <typename Kernels, typename R>
class SparseResidualReader {
 public:
  [[nodiscard]] bool read_bitmap(BinaryDecoder& body, const FrameHeader& header) {
    return read_sparse_words<Kernels>(
        body, header, {{0, header.last_row + 1}, {0, header.last_column + 1}}, is_stored_.words);
  }

  /// Returns the number of stored residuals before `index`.
  [[nodiscard]] std::size_t count_stored(std::size_t index) const {
    return Kernels::count_set_bits(is_stored_.words, index / 32 * sizeof(Word)) +
           std::popcount(is_stored_.words[index / 32] & ((Word{1} << index % 32) - 1));
  }

  /// Writes the `residuals` from `first_index` on, of which `stored` are not omitted.
  void insert_zeros(std::span<const R> stored, std::size_t first_index, std::span<R> residuals) {
    std::ranges::fill(residuals, 0);
    std::size_t word_index = first_index / 32;
    Word bits = is_stored_.words[word_index] & ~Word{0} << first_index % 32;
    for (const R residual : stored) {
      while (bits == 0) {
        bits = is_stored_.words[++word_index];
      }
      residuals[32 * word_index + std::countr_zero(bits) - first_index] = residual;
      bits &= bits - 1;
    }
  }

 private:
  Bitmap is_stored_;
};

}  // namespace nearcut::strips
