#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>

#include "storage/codec/strip_format.h"

// The inner loops of the strip decoder. Derived classes replace them with vector code. Every
// kernel may read and write kKernelPaddingBytes beyond its arrays, unless its comment says "exact".

namespace nearcut::strips {

inline constexpr std::size_t kKernelPaddingBytes = 128;

/// The type in which the differences between elements of type T are decoded.
template <typename T>
using Residual = std::conditional_t<sizeof(T) == 1, std::uint16_t, T>;

template <typename T>
[[nodiscard]] inline T load_unaligned(const void* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof(value));
  return value;
}

/// Consecutive rows of one strip of FrameKind::differences.
template <typename T>
struct DifferenceRows {
  /// One word per row: the cells that have a residual, and the cells that are not `fill`.
  const Word* presence;
  const Word* validity;
  std::size_t row_count;
  const Residual<T>* residuals;
  /// The last valid value of each column, which the kernel updates.
  Residual<T>* predictions;
  T fill;
};

/// What becomes of the destination of a cell that is not valid. It may be read and written back.
enum class Missing : bool { filled, kept };

/// Consecutive rows of one strip of FrameKind::levels.
struct LevelRows {
  const Word* validity;
  std::array<const Word*, kMaxPlaneCount> gray_planes;
  std::size_t row_count;
  std::uint8_t base;
  std::uint8_t fill;

  [[nodiscard]] std::array<Word, kMaxPlaneCount> get_binary_planes(std::size_t row) const {
    const Word middle = gray_planes[2][row] ^ gray_planes[1][row];
    return {middle ^ gray_planes[0][row], middle, gray_planes[2][row]};
  }
};

/// Implements PortableKernels::unpack_narrow_groups().
template <typename Kernels>
std::size_t unpack_leading_groups(const std::uint8_t*& packed,
                                  std::span<const std::uint8_t> descriptors,
                                  std::int16_t* numbers) {
  const std::uint8_t* next = packed;
  std::size_t count = 0;
  for (; count < descriptors.size() && descriptors[count] < 16 * (kMaxPackedWidth + 1); ++count) {
    next = Kernels::unpack_group(next, descriptors[count], numbers + count * kGroupSize);
  }
  packed = next;
  return count;
}

struct PortableKernels {
  [[nodiscard]] static std::size_t count_set_bits(const void* data, std::size_t byte_count) {
    const auto* bytes = static_cast<const std::uint8_t*>(data);
    std::size_t count = 0;
#pragma GCC unroll 4
    for (; byte_count >= 8; byte_count -= 8, bytes += 8) {
      count += std::popcount(load_unaligned<std::uint64_t>(bytes));
    }
    const std::uint64_t mask = (std::uint64_t{1} << 8 * byte_count) - 1;
    return count + std::popcount(load_unaligned<std::uint64_t>(bytes) & mask);
  }

  /// Writes 8 bytes for each of `flags`: the next of `source` for a set bit, and otherwise zero.
  static void expand_bytes(const std::uint8_t* flags, std::size_t flag_count,
                           const std::uint8_t* source, std::uint8_t* destination) {
    std::memset(destination, 0, 8 * flag_count);
    for (std::size_t index = 0; index < flag_count; ++index) {
      for (unsigned bits = flags[index]; bits != 0; bits &= bits - 1) {
        destination[8 * index + std::countr_zero(bits)] = *source++;
      }
    }
  }

  /// Replaces each word by its exclusive or with `carry` and all earlier words. Exact.
  static void accumulate_words(Word* words, std::size_t count, Word carry = 0) {
    for (std::size_t index = 0; index < count; ++index) {
      words[index] = carry ^= words[index];
    }
  }

  /// Replaces each value by its sum with `carry` and all earlier values.
  template <typename R>
  static void accumulate_residuals(R* values, std::size_t count, R carry) {
    for (std::size_t index = 0; index < count; ++index) {
      values[index] = carry += values[index];
    }
  }

  /// Sign-extends the packed numbers of a group without byte planes, and returns their end. May
  /// also read 16 bytes before them, which every frame has.
  static const std::uint8_t* unpack_group(const std::uint8_t* packed, std::size_t descriptor,
                                          std::int16_t* numbers) {
    for (std::size_t quarter = 0; quarter < 4; ++quarter) {
      const std::size_t width = get_quarter_width(descriptor, quarter);
#pragma GCC unroll 8
      for (std::size_t index = 0; index < kQuarterSize; ++index) {
        const std::size_t bit = index * width;
        const auto aligned = static_cast<std::int16_t>(
            unsigned{load_unaligned<std::uint16_t>(packed + bit / 8)} << (16 - bit % 8 - width));
        *numbers++ = static_cast<std::int16_t>(aligned >> (16 - width));
      }
      packed += width;
    }
    return packed;
  }

  /// Unpacks groups up to the first with byte planes, consumes their bytes, and returns their
  /// number. Derived forms are not inlined, because their callers would keep the loop's state in
  /// memory.
  static std::size_t unpack_narrow_groups(const std::uint8_t*& packed,
                                          std::span<const std::uint8_t> descriptors,
                                          std::int16_t* numbers) {
    return unpack_leading_groups<PortableKernels>(packed, descriptors, numbers);
  }

  /// Appends a byte of each of `plane_count` planes to a group's `high_bits`.
  template <typename R>
  static void append_bytes(const std::int16_t* high_bits, const std::uint8_t* planes,
                           std::size_t plane_count, R* residuals) {
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      auto residual = static_cast<R>(high_bits[index]);
      for (std::size_t plane = 0; plane < plane_count; ++plane) {
        residual = residual << 8 | planes[plane * kGroupSize + index];
      }
      residuals[index] = residual;
    }
  }

  /// Writes rows of exactly kStripWidth elements, `row_stride` elements apart.
  template <Missing kMissing, typename T>
  static void write_rows(const DifferenceRows<T> rows, T* destination, std::size_t row_stride) {
    const Residual<T>* residuals = rows.residuals;
    for (std::size_t row = 0; row < rows.row_count; ++row, destination += row_stride) {
      if (rows.presence[row] == ~Word{0}) {
        for (std::size_t x = 0; x < kStripWidth; ++x) {
          rows.predictions[x] += *residuals++;
        }
      } else {
        for (Word bits = rows.presence[row]; bits != 0; bits &= bits - 1) {
          rows.predictions[std::countr_zero(bits)] += *residuals++;
        }
      }
      if constexpr (kMissing == Missing::kept) {
        for (Word bits = rows.validity[row]; bits != 0; bits &= bits - 1) {
          const int x = std::countr_zero(bits);
          destination[x] = rows.predictions[x];
        }
        continue;
      }
      std::copy_n(rows.predictions, kStripWidth, destination);
      for (Word bits = ~rows.validity[row]; bits != 0; bits &= bits - 1) {
        destination[std::countr_zero(bits)] = rows.fill;
      }
    }
  }

  static void write_levels(const LevelRows rows, std::uint8_t* destination,
                           std::size_t row_stride) {
    for (std::size_t row = 0; row < rows.row_count; ++row, destination += row_stride) {
      const auto [low, middle, high] = rows.get_binary_planes(row);
      const Word validity = rows.validity[row];
      for (std::size_t x = 0; x < kStripWidth; ++x) {
        const unsigned level = (low >> x & 1) + 2 * (middle >> x & 1) + 4 * (high >> x & 1);
        destination[x] = (validity >> x & 1) != 0 ? rows.base + level : rows.fill;
      }
    }
  }

  /// Copies exactly `count` elements, 1 to 2 * kSize, by two overlapping copies of a fixed size.
  template <typename T, std::size_t kSize = kStripWidth / 2>
  static void copy_partial_row(const T* source, std::size_t count, T* destination) {
    if (count >= kSize) {
      std::memcpy(destination, source, kSize * sizeof(T));
      std::memcpy(destination + count - kSize, source + count - kSize, kSize * sizeof(T));
    } else if constexpr (kSize > 1) {
      copy_partial_row<T, kSize / 2>(source, count, destination);
    }
  }
};

/// Like write_rows() with Missing::filled, for the cells of both layers. None is valid in both.
template <typename Kernels, typename T>
void write_layers(Kernels, const DifferenceRows<T>& upper, const DifferenceRows<T>& lower,
                  T* destination, std::size_t row_stride) {
  Kernels::template write_rows<Missing::filled>(upper, destination, row_stride);
  Kernels::template write_rows<Missing::kept>(lower, destination, row_stride);
}

}  // namespace nearcut::strips
