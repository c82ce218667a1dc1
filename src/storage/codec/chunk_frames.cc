#include "storage/codec/chunk_frames.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <utility>

#include "storage/binary_encoding.h"
#include "storage/codec/chunk_values.h"
#include "storage/codec/panel_prefetch.h"
#include "storage/codec/strip_selection.h"

namespace nearcut {
namespace {

using strips::FrameHeader;
using strips::FrameKind;
using strips::kStripWidth;
using strips::Window;
using strips::Word;

/// The bytes of a ChunkFramesWriter are this, a PanelRecord for each panel, and the frames.
struct JoinedHeader {
  /// `bit_count` is the number of panels.
  FrameHeader chunk;
  std::uint64_t background;
};

struct PanelRecord {
  std::uint32_t first_column;
  std::uint32_t end_column;
  /// Those of the lower and the upper frame.
  std::array<std::uint32_t, 2> frame_bytes;
};

static_assert(sizeof(JoinedHeader) + kMaxPanelCount * sizeof(PanelRecord) ==
              ChunkFramesWriter::kMaxHeaderBytes);

FrameKind get_frame_kind(ByteSpan frame) { return static_cast<FrameKind>(frame.front()); }

bool has_panel_shape(ByteSpan frame, const ChunkFrames& frames, const Panel& panel) {
  const std::optional<FrameHeader> header = strips::read_header(frame);
  return header && header->element_bytes == frames.element_bytes &&
         header->get_row_count() == frames.row_count &&
         header->last_column + 1 == panel.columns.size();
}

bool is_valid_panel(const ChunkFrames& frames, const Panel& panel) {
  const auto column_count = static_cast<std::int64_t>(frames.column_count);
  return !panel.columns.empty() && panel.columns.begin % kStripWidth == 0 &&
         panel.columns.end <= column_count &&
         (panel.columns.end % kStripWidth == 0 || panel.columns.end == column_count) &&
         (panel.lower.empty() || has_panel_shape(panel.lower, frames, panel)) &&
         (panel.upper.empty() ||
          (has_panel_shape(panel.upper, frames, panel) &&
           get_frame_kind(panel.upper) == FrameKind::differences &&
           (panel.lower.empty() || get_frame_kind(panel.lower) == FrameKind::differences)));
}

std::optional<ChunkFrames> parse_joined_frames(ByteSpan bytes) {
  BinaryDecoder decoder(bytes);
  const auto [header, background] = decoder.read_number<JoinedHeader>();
  if (header.bit_count < 1 || header.bit_count > kMaxPanelCount ||
      !std::has_single_bit(header.element_bytes) || header.element_bytes > sizeof(background)) {
    return std::nullopt;
  }
  ChunkFrames frames{header.element_bytes, header.get_row_count(), header.get_column_count(),
                     background, header.bit_count};
  BinaryDecoder records(decoder.read_bytes(frames.panel_count * sizeof(PanelRecord)));
  for (std::size_t index = 0; index < frames.panel_count; ++index) {
    const auto record = records.read_number<PanelRecord>();
    frames.panels[index] = {{record.first_column, record.end_column},
                            decoder.read_bytes(record.frame_bytes[0]),
                            decoder.read_bytes(record.frame_bytes[1])};
  }
  return !decoder.is_truncated() && are_frames_valid(frames) ? std::optional(frames) : std::nullopt;
}

/// Calls `visit(panel, panel_window, first_word)` for the panels that `window` touches, from left
/// to right because kernels write beyond their bitmaps. Stops when it returns false.
template <typename Visitor>
bool visit_panels(const ChunkFrames& frames, const Window& window, const Visitor& visit) {
  return std::ranges::all_of(frames.get_panels(), [&](const Panel& panel) {
    prefetch_panel(frames, &panel - frames.panels.data() + 1);
    const IndexRange columns = intersect_ranges(panel.columns, window.columns);
    return columns.empty() ||
           visit(panel, Window{window.rows, shift_range(columns, -panel.columns.begin)},
                 panel.columns.begin / kStripWidth * frames.row_count);
  });
}

void fill_strip_words(const ChunkFrames& frames, const Window& window, Word word, Word* bitmap) {
  std::fill_n(bitmap + window.get_first_strip() * frames.row_count,
              window.get_strip_count() * frames.row_count, word);
}

void fill_background(const ChunkFrames& frames, const Window& window, std::byte* destination,
                     std::size_t row_stride) {
  const Region cells{{0, 1}, 0, window.rows, window.columns};
  copy_cells({ValueLayout::constant, frames.element_bytes,
              std::as_bytes(std::span(&frames.background, 1)).first(frames.element_bytes)},
             cells, cells, destination, static_cast<std::int64_t>(row_stride));
}

}  // namespace

std::optional<ChunkFrames> parse_chunk_frames(ByteSpan bytes) {
  if (!bytes.empty() && get_frame_kind(bytes) == FrameKind::joined) {
    return parse_joined_frames(bytes);
  }
  const std::optional<FrameHeader> header = strips::read_header(bytes);
  if (!header) {
    return std::nullopt;
  }
  const std::optional<strips::ValueSummary> summary = strips::read_value_summary(bytes);
  return ChunkFrames{header->element_bytes,      header->get_row_count(),
                     header->get_column_count(), summary ? summary->fill.value_or(0) : 0,
                     /*panel_count=*/1,          {Panel{{0, header->last_column + 1}, bytes}}};
}

bool are_frames_valid(const ChunkFrames& frames) {
  std::int64_t column = frames.panels.front().columns.begin;
  return frames.row_count * divide_rounding_up(frames.column_count, kStripWidth) <=
             strips::kMaxWordCount &&
         std::ranges::all_of(frames.get_panels(), [&](const Panel& panel) {
           return std::exchange(column, panel.columns.end) == panel.columns.begin &&
                  is_valid_panel(frames, panel);
         });
}

std::size_t count_joined_bytes(const ChunkFrames& frames) {
  std::size_t byte_count = ChunkFramesWriter::get_header_bytes(frames.panel_count);
  for (const Panel& panel : frames.get_panels()) {
    byte_count += panel.lower.size() + panel.upper.size();
  }
  return byte_count;
}

ChunkFrames join_frames(const ChunkFrames& frames, std::byte* destination) {
  ChunkFrames copy = frames;
  ChunkFramesWriter writer(frames, destination);
  for (Panel& panel : std::span(copy.panels).first(copy.panel_count)) {
    for (ByteSpan* frame : {&panel.lower, &panel.upper}) {
      std::copy_n(frame->data(), frame->size(), writer.get_frame_address());
      *frame = {writer.get_frame_address(), frame->size()};
      writer.add_frame(frame->size());
    }
  }
  return copy;
}

ChunkFramesWriter::ChunkFramesWriter(const ChunkFrames& layout, std::byte* destination)
    : begin_(destination), end_(destination) {
  const auto append_struct = [this](const auto& value) {
    std::memcpy(end_, &value, sizeof(value));
    end_ += sizeof(value);
  };
  append_struct(JoinedHeader{{FrameKind::joined, static_cast<std::uint8_t>(layout.element_bytes),
                              static_cast<std::uint16_t>(layout.row_count - 1),
                              static_cast<std::uint16_t>(layout.column_count - 1), /*flags=*/0,
                              static_cast<std::uint8_t>(layout.panel_count)},
                             layout.background});
  for (const Panel& panel : layout.get_panels()) {
    append_struct(PanelRecord{static_cast<std::uint32_t>(panel.columns.begin),
                              static_cast<std::uint32_t>(panel.columns.end)});
  }
}

void ChunkFramesWriter::add_frame(std::size_t frame_bytes) {
  const auto size = static_cast<std::uint32_t>(frame_bytes);
  std::memcpy(begin_ + get_header_bytes(frame_count_ / 2) + offsetof(PanelRecord, frame_bytes) +
                  frame_count_ % 2 * sizeof(size),
              &size, sizeof(size));
  ++frame_count_;
  end_ += frame_bytes;
}

bool decode_frames(const ChunkFrames& frames, const Window& window, std::byte* destination,
                   std::size_t row_stride, Word* validity) {
  return visit_panels(
      frames, window, [&](const Panel& panel, const Window& part, std::size_t first_word) {
        std::byte* const cells =
            destination + (panel.columns.begin + part.columns.begin - window.columns.begin) *
                              static_cast<std::int64_t>(frames.element_bytes);
        Word* const words = validity != nullptr ? validity + first_word : nullptr;
        if (!panel.upper.empty() && !panel.lower.empty()) {
          return strips::decode_layers(panel.upper, panel.lower, part, cells, row_stride, words);
        }
        if (const ByteSpan frame = panel.upper.empty() ? panel.lower : panel.upper;
            !frame.empty()) {
          return strips::decode_window(frame, part, cells, row_stride, words);
        }
        fill_background(frames, part, cells, row_stride);
        if (words != nullptr) {
          fill_strip_words(frames, part, 0, words);
        }
        return true;
      });
}

std::optional<FramesSummary> summarize_frames(const ChunkFrames& frames, DataType type) {
  const auto to_double = [type](std::uint64_t bits) {
    return visit_data_type(type, [&](auto value) {
      std::memcpy(&value, &bits, sizeof(value));
      return static_cast<double>(value);
    });
  };
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  FramesSummary result{kInfinity, -kInfinity, to_double(frames.background)};
  bool has_nan = false;
  for (const Panel& panel : frames.get_panels()) {
    for (const ByteSpan frame : {panel.lower, panel.upper}) {
      if (frame.empty()) {
        continue;
      }
      const std::optional<strips::ValueSummary> summary = strips::read_value_summary(frame);
      if (!summary || summary->fill.value_or(frames.background) != frames.background) {
        return std::nullopt;
      }
      const double minimum = to_double(summary->extremes.minimum);
      const double maximum = to_double(summary->extremes.maximum);
      has_nan = has_nan || std::isunordered(minimum, maximum);
      result.minimum = std::min(result.minimum, minimum);
      result.maximum = std::max(result.maximum, maximum);
    }
  }
  if (has_nan) {
    result.minimum = result.maximum = std::numeric_limits<double>::quiet_NaN();
  }
  return result;
}

bool has_only_levels(const ChunkFrames& frames) {
  return frames.element_bytes == 1 &&
         std::ranges::all_of(frames.get_panels(), [](const Panel& panel) {
           return panel.upper.empty() &&
                  (panel.lower.empty() || get_frame_kind(panel.lower) == FrameKind::levels);
         });
}

bool select_frame_levels(const ChunkFrames& frames, const Window& window,
                         const ByteSet& selected_bytes, Word* selection) {
  return visit_panels(
      frames, window, [&](const Panel& panel, const Window& part, std::size_t first_word) {
        if (!panel.lower.empty()) {
          return strips::select_levels(panel.lower, part, selected_bytes, selection + first_word);
        }
        const bool is_selected = selected_bytes[static_cast<std::uint8_t>(frames.background)];
        fill_strip_words(frames, part, is_selected ? ~Word{0} : 0, selection + first_word);
        return true;
      });
}

}  // namespace nearcut
