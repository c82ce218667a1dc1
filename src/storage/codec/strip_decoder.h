#pragma once

#include <cstddef>
#include <optional>

#include "base/bytes.h"
#include "grid/region.h"
#include "storage/codec/strip_format.h"

// kCodecPaddingBytes must be readable after each `frame`.

namespace nearcut::strips {

/// A non-empty rectangle within the rows and columns of a frame.
struct Window {
  IndexRange rows;
  IndexRange columns;

  [[nodiscard]] std::size_t get_first_strip() const { return columns.begin / kStripWidth; }
  [[nodiscard]] std::size_t get_end_strip() const { return (columns.end - 1) / kStripWidth + 1; }
  [[nodiscard]] std::size_t get_strip_count() const { return get_end_strip() - get_first_strip(); }
};

/// Returns nothing unless `frame` starts with a valid header. The other functions require one.
[[nodiscard]] std::optional<FrameHeader> read_header(ByteSpan frame);

/// Returns the size of a bitmap of `word_count` words, with the padding that kernels may access.
[[nodiscard]] constexpr std::size_t get_bitmap_bytes(std::size_t word_count) {
  return word_count * sizeof(Word) + 128;
}

/// Writes the cells of `window` and no other byte, with rows `row_stride` elements apart. Decodes
/// only the window's strips, up to its last row. Returns false for a malformed frame. Unless it is
/// null, `validity` has get_bitmap_bytes(), and receives in strip order whether each cell of
/// `window` differs from the frame's fill value.
[[nodiscard]] bool decode_window(ByteSpan frame, const Window& window, std::byte* destination,
                                 std::size_t row_stride, Word* validity = nullptr);

/// Like decode_window(), for the cells of both layers of a panel, which are of
/// FrameKind::differences and have the same shape.
[[nodiscard]] bool decode_layers(ByteSpan upper, ByteSpan lower, const Window& window,
                                 std::byte* destination, std::size_t row_stride,
                                 Word* validity = nullptr);

/// The bits of stored values, zero-extended.
struct ValueSummary {
  Extremes<std::uint64_t> extremes{};
  std::optional<std::uint64_t> fill;
};

/// Returns nothing for a raw frame, for which decode_window() writes no validity either.
[[nodiscard]] std::optional<ValueSummary> read_value_summary(ByteSpan frame);

}  // namespace nearcut::strips
