#include "storage/codec/chunk_frames.h"

#include <cmath>

#include "base/simd_test_support.h"
#include "storage/codec/chunk_codec.h"
#include "storage/codec/strip_selection.h"
#include "storage/test_support.h"

namespace nearcut::storage_test {
namespace {

constexpr QualityRange kUpperRange{4, 127};

/// A chunk with patches of qualities, whose values are noise, a ramp or constant.
struct RandomChunk {
  explicit RandomChunk(std::mt19937_64& random)
      : type(std::array{DataType::int16, DataType::float32, DataType::int64}[random() % 3]),
        row_count(draw_integer(random, 1, 150)),
        column_count(draw_integer(random, 2 * strips::kStripWidth, 330)),
        panel_count(draw_integer(random, 1, std::min<std::int64_t>(column_count / 64, 4))) {
    const std::int64_t patch_size = std::array{1, 7, 60, 1000}[random() % 4];
    const ValueBits noise_mask = std::array<ValueBits, 3>{0, 15, UINT64_MAX}[random() % 3];
    const ValueBits slope = random() % 2;
    const std::uint64_t seed = random();
    for (std::int64_t index = 0; index < row_count * column_count; ++index) {
      const std::array patch = {seed, static_cast<ValueBits>(index / column_count / patch_size),
                                static_cast<ValueBits>(index % column_count / patch_size)};
      const std::uint32_t hash = compute_crc32c(std::as_bytes(std::span(patch))) * 0x9e3779b9 >> 8;
      quality.push_back(static_cast<char>(hash % 7 - 1));
      const ValueBits bits = hash % 5 == 0 ? UINT64_MAX : slope * index + (random() & noise_mask);
      values.append(reinterpret_cast<const char*>(&bits), element_bytes);
    }
    background = choose_background(as_byte_span(values), type);
  }

  [[nodiscard]] std::string crop_cells(const std::string& cells,
                                       const strips::Window& window) const {
    const std::size_t size = cells.size() / quality.size();
    std::string cropped;
    for (std::int64_t row = window.rows.begin; row < window.rows.end; ++row) {
      cropped += cells.substr((row * column_count + window.columns.begin) * size,
                              window.columns.size() * size);
    }
    return cropped;
  }

  /// Returns the joined frames, of which `change_panel` may replace the spans.
  [[nodiscard]] std::string encode(
      const std::function<void(Panel&, ChunkFrames&)>& change_panel) const {
    ChunkFrames layout{element_bytes, static_cast<std::size_t>(row_count),
                       static_cast<std::size_t>(column_count), background,
                       static_cast<std::size_t>(panel_count)};
    std::vector<Block> blocks;
    for (std::int64_t index = 0; index < panel_count; ++index) {
      const strips::Window window{{0, row_count},
                                  get_panel_columns(column_count, panel_count, index)};
      const std::string cells = crop_cells(values, window);
      const std::string bytes = crop_cells(quality, window) + std::string(kCodecPaddingBytes, 120);
      const MutableByteSpan frames =
          blocks.emplace_back(allocate_padded_block(get_max_layered_bytes(cells.size())))
              .get_bytes();
      const EncodedPanel sizes =
          encode_panel({as_byte_span(cells), type, static_cast<std::size_t>(window.columns.size()),
                        background, as_byte_span(bytes).data(), kUpperRange},
                       frames.data());
      EXPECT_LE(sizes.lower_bytes + sizes.upper_bytes, frames.size());
      EXPECT_LE(sizes.max_quality_distance, 1);
      layout.panels[index] = {window.columns, frames.first(sizes.lower_bytes),
                              frames.subspan(sizes.lower_bytes, sizes.upper_bytes)};
      change_panel(layout.panels[index], layout);
    }
    std::string joined(get_max_layered_bytes(values.size()) * panel_count, '\0');
    ChunkFramesWriter writer(layout, reinterpret_cast<std::byte*>(joined.data()));
    for (const Panel& panel : layout.get_panels()) {
      for (const ByteSpan frame : {panel.lower, panel.upper}) {
        std::ranges::copy(frame, writer.get_frame_address());
        writer.add_frame(frame.size());
      }
    }
    return joined;
  }

  [[nodiscard]] strips::Window draw_window(std::mt19937_64& random) const {
    const auto draw_range = [&](std::int64_t size) {
      const std::int64_t begin = draw_integer(random, 0, size - 1);
      return random() % 3 == 0 ? IndexRange{0, size}
                               : IndexRange{begin, draw_integer(random, begin + 1, size)};
    };
    return {draw_range(row_count), draw_range(column_count)};
  }

  const DataType type;
  const std::size_t element_bytes = get_element_bytes(type);
  const std::int64_t row_count;
  const std::int64_t column_count;
  const std::int64_t panel_count;
  std::string values;
  std::string quality;
  ValueBits background = 0;
};

std::string decode_cells(const std::string& joined, const strips::Window& window,
                         std::vector<strips::Word>& validity) {
  const ChunkFrames frames = parse_chunk_frames(as_byte_span(joined)).value();
  std::string cells(window.rows.size() * window.columns.size() * frames.element_bytes, '?');
  validity.assign(strips::get_bitmap_bytes(strips::kMaxWordCount), 0x55555555);
  EXPECT_TRUE(decode_frames(frames, window, reinterpret_cast<std::byte*>(cells.data()),
                            window.columns.size(), validity.data()));
  return cells;
}

void for_each_random_chunk(const std::function<void(const RandomChunk&, strips::Window)>& check) {
  for (int seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const RandomChunk chunk(random);
    for_each_simd_target([&] { check(chunk, chunk.draw_window(random)); });
  }
}

TEST(ChunkFramesTest, BothLayersRestoreEveryBitAndTheValidity) {
  for_each_random_chunk([](const RandomChunk& chunk, strips::Window window) {
    const std::string joined = chunk.encode([](auto&, auto&) {});
    std::vector<strips::Word> validity;
    ASSERT_TRUE(decode_cells(joined, window, validity) == chunk.crop_cells(chunk.values, window));
    const auto summary = summarize_frames(*parse_chunk_frames(as_byte_span(joined)), chunk.type);
    for (std::int64_t row = window.rows.begin; summary && row < window.rows.end; ++row) {
      for (std::int64_t x = window.columns.begin; x < window.columns.end; ++x) {
        const char* cell = &chunk.values[(row * chunk.column_count + x) * chunk.element_bytes];
        const double value = visit_data_type(chunk.type, [&](auto stored) {
          std::memcpy(&stored, cell, sizeof(stored));
          return static_cast<double>(stored);
        });
        ASSERT_TRUE((validity[x / 32 * chunk.row_count + row] >> x % 32 & 1) != 0
                        ? std::isnan(summary->minimum) ||
                              (summary->minimum <= value && value <= summary->maximum)
                        : std::memcmp(cell, &chunk.background, chunk.element_bytes) == 0);
      }
    }
  });
}

TEST(ChunkFramesTest, UpperLayerAloneHasTheMembersAndOtherwiseTheBackground) {
  for_each_random_chunk([](const RandomChunk& chunk, strips::Window window) {
    std::string expected = chunk.values;
    for (std::size_t index = 0; index < chunk.quality.size(); ++index) {
      if (chunk.quality[index] < 4) {
        std::memcpy(&expected[index * chunk.element_bytes], &chunk.background, chunk.element_bytes);
      }
    }
    std::vector<strips::Word> validity;
    EXPECT_TRUE(decode_cells(chunk.encode([](Panel& panel, auto&) { panel.lower = {}; }), window,
                             validity) == chunk.crop_cells(expected, window));
  });
}

TEST(ChunkFramesTest, MembershipFramesStateWhichCellsAreMembers) {
  for_each_random_chunk([](const RandomChunk& chunk, strips::Window window) {
    const std::string joined = chunk.encode([](Panel& panel, ChunkFrames& layout) {
      auto* const frame = const_cast<std::byte*>(panel.upper.data());
      panel.lower = {frame,
                     panel.upper.empty()
                         ? 0
                         : strips::write_membership_frame(panel.upper, 'y', 'n', frame).value()};
      panel.upper = {};
      layout.element_bytes = 1;
      layout.background = 'n';
    });
    std::string expected = chunk.quality;
    std::ranges::transform(expected, expected.begin(), [](char q) { return q < 4 ? 'n' : 'y'; });
    std::vector<strips::Word> validity;
    EXPECT_TRUE(decode_cells(joined, window, validity) == chunk.crop_cells(expected, window));
    EXPECT_TRUE(has_only_levels(*parse_chunk_frames(as_byte_span(joined))));
  });
}

TEST(ChunkFramesTest, EveryInstructionSetWritesTheSameBytes) {
  for (int seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    const RandomChunk chunk(random);
    const std::string expected = chunk.encode([](auto&, auto&) {});
    for_each_simd_target([&] { EXPECT_TRUE(chunk.encode([](auto&, auto&) {}) == expected); });
  }
}

}  // namespace
}  // namespace nearcut::storage_test
