#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"

// The frames of the strip codec. docs/internals/chunk-codec.md specifies them.

namespace nearcut::strips {

/// A strip has this many columns, so one row of it is one word of a bitmap.
inline constexpr std::size_t kStripWidth = 32;
using Word = std::uint32_t;
inline constexpr std::size_t kMaxWordCount = 4096;
/// This many residuals share a descriptor, which gives the width of each quarter of them.
inline constexpr std::size_t kGroupSize = 32;
inline constexpr std::size_t kQuarterSize = kGroupSize / 4;
inline constexpr int kMaxWidthOffset = 15;
/// The most bits of a group's width that are not in byte planes. With one more, a packed number
/// still lies within two bytes.
inline constexpr std::size_t kMaxPackedWidth = 9;
inline constexpr int kMaxPlaneCount = 3;
/// The flags of a bitmap are stored as they are once they fit in this many bytes.
inline constexpr std::size_t kMaxDenseBytes = 8;

/// Returns the number of low bytes of each residual that a group of `width` stores as planes.
[[nodiscard]] constexpr std::size_t count_byte_planes(std::size_t width) {
  return width <= kMaxPackedWidth ? 0 : (width - kMaxPackedWidth + 7) / 8;
}

/// Returns the bits per number of one quarter of a group, which is also the quarter's size in
/// bytes.
[[nodiscard]] constexpr std::size_t get_quarter_width(std::size_t descriptor, std::size_t quarter) {
  return (descriptor >> 4) + (descriptor >> quarter & 1);
}

/// The first byte of a frame. That of a Blosc frame is 2; 17 and 18 must not be reused.
/// `joined` starts the bytes of a ChunkFramesWriter.
enum class FrameKind : std::uint8_t { raw = 16, differences = 19, levels = 20, joined = 21 };

inline constexpr std::uint8_t kHasFill = 1;
inline constexpr std::uint8_t kOmitsZeros = 2;
inline constexpr std::uint8_t kIsSecondOrder = 4;
inline constexpr std::uint8_t kOmitsRepeats = 8;

struct FrameHeader {
  FrameKind kind{};
  std::uint8_t element_bytes = 0;
  std::uint16_t last_row = 0;
  std::uint16_t last_column = 0;
  std::uint8_t flags = 0;
  /// The planes of FrameKind::levels, or the trailing zero bits that all differences share.
  std::uint8_t bit_count = 0;

  [[nodiscard]] bool has_flag(std::uint8_t flag) const { return (flags & flag) != 0; }
  [[nodiscard]] std::size_t get_row_count() const { return last_row + 1; }
  [[nodiscard]] std::size_t get_column_count() const { return last_column + 1; }
  [[nodiscard]] std::size_t get_cell_count() const { return get_row_count() * get_column_count(); }
  [[nodiscard]] std::size_t get_strip_count() const { return last_column / kStripWidth + 1; }
  [[nodiscard]] std::size_t get_word_count() const { return get_strip_count() * get_row_count(); }
  /// Returns the bits of the columns that `strip` has.
  [[nodiscard]] Word get_column_mask(std::size_t strip) const {
    return strip + 1 < get_strip_count() ? ~Word{0} : (Word{2} << last_column % kStripWidth) - 1;
  }
};
static_assert(sizeof(FrameHeader) == 8);

/// The extremes of the cells other than the fill value. They follow the header, except in raw
/// frames.
template <typename T>
struct Extremes {
  T minimum;
  T maximum;
};

}  // namespace nearcut::strips
