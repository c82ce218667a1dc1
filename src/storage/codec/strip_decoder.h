#pragma once

#include <bitset>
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

/// Writes the cells of `window` and no other byte, with rows `row_stride` elements apart. Decodes
/// only the window's strips, up to its last row. Returns false for a malformed frame.
[[nodiscard]] bool decode_window(ByteSpan frame, const Window& window, std::byte* destination,
                                 std::size_t row_stride);

/// For a frame of FrameKind::levels, writes one word per row and strip of `window`, row-major,
/// with the bits of the cells whose byte is in `selected_bytes`. Returns false if it is malformed.
[[nodiscard]] bool select_levels(ByteSpan frame, const Window& window,
                                 const std::bitset<256>& selected_bytes, Word* destination);

}  // namespace nearcut::strips
