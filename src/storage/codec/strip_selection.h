#pragma once

#include "storage/codec/cell_selection.h"
#include "storage/codec/strip_decoder.h"

// Computes bitmaps of the cells of a frame without restoring its values, and copies them into rows.

namespace nearcut::strips {

/// For a frame of FrameKind::levels, sets the bits of the cells of `window` whose byte is in
/// `selected_bytes`, and clears the others. `selection` has get_bitmap_bytes(), in strip order.
/// Decodes only the planes that decide the result. Returns false if the frame is malformed.
[[nodiscard]] bool select_levels(ByteSpan frame, const Window& window,
                                 const ByteSet& selected_bytes, Word* selection);

/// Writes a frame of FrameKind::levels whose cells are `member_byte` where those of the upper frame
/// of a panel are valid, and otherwise `other_byte`. Returns its size, which is less than that of
/// `upper_frame`, or nothing if that is malformed. `frame` may be the address of `upper_frame`.
[[nodiscard]] std::optional<std::size_t> write_membership_frame(ByteSpan upper_frame,
                                                                std::uint8_t member_byte,
                                                                std::uint8_t other_byte,
                                                                std::byte* frame);

/// A bitmap in strip order of a frame of `row_count` rows. It has get_bitmap_bytes().
struct StripBitmap {
  const Word* words = nullptr;
  std::size_t row_count = 0;
};

/// Copies the bits of `window`, as CellSelector::select_cells() writes them.
void copy_window_bits(const StripBitmap& source, const Window& window, BitmapRows destination);

}  // namespace nearcut::strips
