#pragma once

#include "storage/codec/chunk_frames.h"

namespace nearcut {

/// Starts to load the frames of panel `index`, if it exists, into the processor's cache. Frames
/// that were read several steps ahead have left it, and decoding the panel before hides that delay.
inline void prefetch_panel(const ChunkFrames& frames, std::size_t index) {
  if (index >= frames.panel_count) {
    return;
  }
  for (const ByteSpan frame : {frames.panels[index].upper, frames.panels[index].lower}) {
    for (std::size_t offset = 0; offset < frame.size(); offset += 64) {
      __builtin_prefetch(&frame[offset], /*rw=*/0, /*locality=*/2);
    }
  }
}

}  // namespace nearcut
