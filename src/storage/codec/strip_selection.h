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

/// A bitmap in strip order of a frame of `row_count` rows. It has get_bitmap_bytes().
struct StripBitmap {
  const Word* words = nullptr;
  std::size_t row_count = 0;
};

/// Copies the bits of `window`, as CellSelector::select_cells() writes them.
void copy_window_bits(const StripBitmap& source, const Window& window, BitmapRows destination);

}  // namespace nearcut::strips
