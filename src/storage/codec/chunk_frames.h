#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "grid/data_type.h"
#include "storage/codec/cell_selection.h"
#include "storage/codec/strip_decoder.h"

// A chunk is divided into panels of whole strips, and each panel into two layers, of which each is
// a frame. docs/internals/chunk-codec.md specifies them.

namespace nearcut {

inline constexpr std::size_t kMaxPanelCount = 4;

struct Panel {
  /// Columns of the chunk, of which the first starts a strip.
  IndexRange columns;
  /// The cells that are not members of `upper`. If it is empty, they equal the chunk's background.
  /// Beside an `upper` frame it is of FrameKind::differences, and its stored bitmap is arbitrary at
  /// the members, which have no residuals in it.
  ByteSpan lower;
  /// A frame of FrameKind::differences whose valid cells are the members of the upper layer and
  /// whose fill value is the background. It is empty if there is no member.
  ByteSpan upper;
};

/// Consecutive panels of one chunk. kCodecPaddingBytes are readable after each frame.
struct ChunkFrames {
  std::size_t element_bytes = 0;
  std::size_t row_count = 0;
  std::size_t column_count = 0;
  /// The bits of a stored value, zero-extended.
  std::uint64_t background = 0;
  std::size_t panel_count = 0;
  std::array<Panel, kMaxPanelCount> panels;

  [[nodiscard]] std::span<const Panel> get_panels() const { return {panels.data(), panel_count}; }
  /// Returns the columns of the listed panels.
  [[nodiscard]] IndexRange get_columns() const {
    return {panels.front().columns.begin, panels[panel_count - 1].columns.end};
  }
};

/// Returns the columns of one of the `panel_count` panels of a chunk that has at least as many
/// strips.
[[nodiscard]] inline IndexRange get_panel_columns(std::int64_t column_count,
                                                  std::int64_t panel_count,
                                                  std::int64_t panel_index) {
  constexpr std::int64_t kStripWidth = strips::kStripWidth;
  const std::int64_t strip_count = divide_rounding_up(column_count, kStripWidth);
  return {panel_index * strip_count / panel_count * kStripWidth,
          std::min((panel_index + 1) * strip_count / panel_count * kStripWidth, column_count)};
}

/// Reads a frame of the strip codec as one panel, or the bytes of a ChunkFramesWriter. Validates
/// the header of each frame. Returns nothing for malformed bytes and for a Blosc frame.
[[nodiscard]] std::optional<ChunkFrames> parse_chunk_frames(ByteSpan bytes);

/// Validates the columns of the panels and the header of each frame, as parse_chunk_frames() does.
[[nodiscard]] bool are_frames_valid(const ChunkFrames& frames);

/// Returns the size of the bytes that join_frames() writes.
[[nodiscard]] std::size_t count_joined_bytes(const ChunkFrames& frames);

/// Writes the bytes that parse_chunk_frames() reads as `frames`, and returns the copied frames.
ChunkFrames join_frames(const ChunkFrames& frames, std::byte* destination);

/// Joins frames into the bytes that parse_chunk_frames() reads. They pass between nodes, but are
/// not stored.
class ChunkFramesWriter {
 public:
  /// The size of the bytes apart from the frames, at most.
  static constexpr std::size_t kMaxHeaderBytes = 16 + 16 * kMaxPanelCount;

  /// Starts the bytes of `layout`, whose frames it ignores, at `destination`.
  ChunkFramesWriter(const ChunkFrames& layout, std::byte* destination);

  [[nodiscard]] static std::size_t get_header_bytes(std::size_t panel_count) {
    return kMaxHeaderBytes - 16 * (kMaxPanelCount - panel_count);
  }

  /// Returns the address at which the caller writes the next frame.
  [[nodiscard]] std::byte* get_frame_address() const { return end_; }
  /// Accepts that frame: the lower one of the first panel, then its upper one, and so on.
  void add_frame(std::size_t frame_bytes);

  [[nodiscard]] ByteSpan get_bytes() const { return {begin_, end_}; }

 private:
  std::byte* const begin_;
  std::byte* end_;
  std::size_t frame_count_ = 0;
};

/// Like strips::decode_window(), for a window within get_columns(). `validity` receives whether
/// each cell is other than the background, if summarize_frames() has a result.
[[nodiscard]] bool decode_frames(const ChunkFrames& frames, const strips::Window& window,
                                 std::byte* destination, std::size_t row_stride,
                                 strips::Word* validity = nullptr);

/// Bounds the cells for which decode_frames() sets the validity. The others equal `background`.
struct FramesSummary {
  /// Without such a cell, `minimum` exceeds `maximum`. Both are NaN if a cell is.
  double minimum = 0;
  double maximum = 0;
  double background = 0;
};

/// Returns nothing if a frame is raw or has another fill value than the background.
[[nodiscard]] std::optional<FramesSummary> summarize_frames(const ChunkFrames& frames,
                                                            DataType type);

/// Returns true if the chunk has only lower frames, and all are of FrameKind::levels.
[[nodiscard]] bool has_only_levels(const ChunkFrames& frames);

/// Like strips::select_levels(). Requires has_only_levels().
[[nodiscard]] bool select_frame_levels(const ChunkFrames& frames, const strips::Window& window,
                                       const ByteSet& selected_bytes, strips::Word* selection);

}  // namespace nearcut
