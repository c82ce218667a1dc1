#include "storage/codec/chunk_codec.h"

#include <blosc.h>

#include <set>

#include "base/simd_test_support.h"
#include "storage/binary_encoding.h"
#include "storage/codec/strip_selection.h"
#include "storage/synthetic_field.h"
#include "storage/test_support.h"

namespace nearcut::storage_test {
namespace {

/// Has exactly the documented padding, so that AddressSanitizer reports any access beyond it.
std::vector<std::byte> make_padded_buffer(std::size_t size, std::string_view contents = {}) {
  std::vector<std::byte> buffer(size + kCodecPaddingBytes);
  std::ranges::copy(as_byte_span(contents), buffer.begin());
  return buffer;
}

std::string encode_values(const std::string& values, DataType type, std::size_t row_length) {
  std::vector<std::byte> frame = make_padded_buffer(get_max_frame_bytes(values.size()));
  frame.resize(encode_chunk(as_byte_span(values), type, row_length, frame.data()));
  return std::string(as_string_view(frame));
}

Result<std::string> decode_values(const std::string& frame, std::size_t element_bytes,
                                  std::size_t chunk_bytes) {
  const std::vector<std::byte> input = make_padded_buffer(frame.size(), frame);
  std::vector<std::byte> storage = make_padded_buffer(chunk_bytes);
  NEARCUT_ASSIGN_OR_RETURN(
      const ChunkValues decoded,
      decode_chunk({input.data(), frame.size()}, element_bytes, {storage.data(), chunk_bytes}));
  const Region row{{0, 1}, 0, {0, 1}, {0, static_cast<std::int64_t>(chunk_bytes / element_bytes)}};
  std::vector<std::byte> values(chunk_bytes);
  copy_cells(decoded, row, row, values.data(), row.lon.size());
  return std::string(as_string_view(values));
}

/// Returns a frame of shard format 1.
std::string encode_with_libblosc(const std::string& values, std::size_t element_bytes,
                                 int shuffle = BLOSC_SHUFFLE) {
  std::string frame(get_max_frame_bytes(values.size()), '\0');
  frame.resize(blosc_compress_ctx(5, shuffle, element_bytes, values.size(), values.data(),
                                  frame.data(), frame.size(), "lz4", 0, 1));
  return frame;
}

struct RandomChunk {
  DataType type;
  std::size_t element_bytes;
  std::int64_t row_length;
  std::string values;
};

/// Returns a field of random smoothness, amplitude and precision, with outliers and runs of fills.
RandomChunk draw_chunk(std::mt19937_64& random, std::int64_t max_cell_count) {
  constexpr std::array kTypes = {DataType::int8,   DataType::uint8,  DataType::int16,
                                 DataType::uint16, DataType::int32,  DataType::float32,
                                 DataType::int64,  DataType::float64};
  const DataType type = kTypes[random() % kTypes.size()];
  const std::size_t element_bytes = get_element_bytes(type);
  const std::int64_t row_length =
      draw_integer(random, 1, std::min<std::int64_t>(max_cell_count, 4 << random() % 15));
  const std::int64_t cell_count = max_cell_count / row_length * row_length;
  const std::uint64_t noise_mask = UINT64_MAX >> (63 - random() % (8 * element_bytes));
  const std::uint64_t sign_bit = std::uint64_t{1} << (8 * element_bytes - 1);
  const std::uint64_t fill = std::array{sign_bit, sign_bit - 1, UINT64_MAX, random()}[random() % 4];
  const std::uint64_t order = random() % 3;
  const std::uint64_t shift = random() % 4 == 0 ? random() % 8 : 0;
  const std::uint64_t offset = random();
  const std::uint64_t change_period = 1 << random() % 3 * 2;
  const std::uint64_t repeat_period = random() % 4 == 0 ? 16 : 1;
  const std::uint64_t fill_period = 2 << random() % 16;
  const std::uint64_t outlier_period = 32 << random() % 16;
  std::vector<std::uint64_t> row(row_length);
  std::uint64_t difference = 0;
  bool is_fill = false;
  BinaryEncoder values;
  for (std::int64_t index = 0; index < cell_count; ++index) {
    const std::uint64_t noise =
        random() & (random() % outlier_period == 0 ? UINT64_MAX : noise_mask);
    std::uint64_t& value = row[index % row_length];
    if (random() % change_period == 0) {
      if (random() % repeat_period == 0) {
        difference = noise + (order == 2 ? difference : 0);
      }
      value = difference + (order > 0 ? value : 0);
    }
    is_fill = is_fill != (random() % fill_period == 0);
    values.write_bits(is_fill ? fill : offset + (value << shift), element_bytes);
  }
  return {type, element_bytes, row_length, values.take_bytes()};
}

IndexRange draw_subrange(std::mt19937_64& random, std::int64_t size) {
  const std::int64_t begin = draw_integer(random, 0, size - 1);
  return {begin, draw_integer(random, begin + 1, size)};
}

/// Expects that a random window of `frame` restores its cells of `values`, and changes no others.
void check_random_window(std::mt19937_64& random, const std::string& frame,
                         const std::string& values) {
  const std::vector<std::byte> input = make_padded_buffer(frame.size(), frame);
  const auto header = BinaryDecoder(input).read_number<strips::FrameHeader>();
  const strips::Window window{draw_subrange(random, header.last_row + 1),
                              draw_subrange(random, header.last_column + 1)};
  const auto get_offset = [&](std::int64_t row) {
    return (row * header.get_column_count() + window.columns.begin) * header.element_bytes;
  };
  std::string expected(values.size(), 'x');
  std::vector<std::byte> cells(values.size(), std::byte{'x'});
  for (std::int64_t row = window.rows.begin; row < window.rows.end; ++row) {
    values.copy(&expected[get_offset(row)], window.columns.size() * header.element_bytes,
                get_offset(row));
  }
  EXPECT_TRUE(strips::decode_window({input.data(), frame.size()}, window,
                                    &cells[get_offset(window.rows.begin)],
                                    header.get_column_count()));
  EXPECT_TRUE(as_string_view(cells) == expected);
}

TEST(ChunkCodecTest, EveryInstructionSetWritesTheSameFrameAndReadsAnyWindowOfIt) {
  std::mt19937_64 random(1);
  std::set<std::pair<strips::FrameKind, int>> frame_forms;
  for (int iteration = 0; iteration < 3000 && !HasFailure(); ++iteration) {
    const RandomChunk chunk =
        draw_chunk(random, iteration % 50 == 0 ? kMaxChunkCellCount
                                               : draw_integer(random, 1, 200 << random() % 6));
    SCOPED_TRACE(fmt::format("iteration={} chunk_bytes={}", iteration, chunk.values.size()));
    const std::string frame = encode_values(chunk.values, chunk.type, chunk.row_length);
    EXPECT_LE(frame.size(), get_max_frame_bytes(chunk.values.size()));
    const auto header = BinaryDecoder(as_byte_span(frame)).read_number<strips::FrameHeader>();
    frame_forms.emplace(header.kind, header.flags);
    for_each_simd_target([&] {
      EXPECT_TRUE(encode_values(chunk.values, chunk.type, chunk.row_length) == frame);
      EXPECT_TRUE(decode_values(frame, chunk.element_bytes, chunk.values.size()) == chunk.values);
      check_random_window(random, frame, chunk.values);
    });
  }
  EXPECT_EQ(frame_forms.size(), 1 + 12 + 2U) << "raw, differences and levels, with all their flags";
}

TEST(ChunkCodecTest, SelectsAnySetOfLevelsInAnyWindow) {
  std::mt19937_64 random(4);
  for (int iteration = 0; iteration < 1000 && !HasFailure(); ++iteration) {
    SCOPED_TRACE(iteration);
    const std::int64_t row_count = draw_integer(random, 8, 30);
    const std::int64_t row_length = draw_integer(random, 16, 300);
    const std::uint64_t level_count = 1 + random() % 8;
    const std::int64_t minimum = draw_integer(random, -10, 10);
    std::string values(row_count * row_length, '\0');
    for (char& value : values) {
      const bool is_fill = iteration % 2 == 0 && random() % 64 == 0;
      value = static_cast<char>(is_fill ? -128 : minimum + random() % level_count);
    }
    const std::string frame = encode_values(values, DataType::int8, row_length);
    const std::vector<std::byte> input = make_padded_buffer(frame.size(), frame);
    const auto header = BinaryDecoder(input).read_number<strips::FrameHeader>();
    ASSERT_EQ(header.kind, strips::FrameKind::levels);
    ByteSet selected_bytes;
    for (std::size_t byte = 0; byte < selected_bytes.size(); ++byte) {
      selected_bytes[byte] = random() % 2 == 0;
    }
    const strips::Window window{draw_subrange(random, row_count),
                                draw_subrange(random, row_length)};
    const std::int64_t first_bit = draw_integer(random, 0, 130);
    const std::int64_t stride = round_up(first_bit + window.columns.size(), std::int64_t{64});
    std::vector<std::uint64_t> expected(window.rows.size() * stride / 64);
    for (std::int64_t bit = 0; bit < window.rows.size() * stride; ++bit) {
      const std::int64_t column = window.columns.begin + bit % stride - first_bit;
      const std::int64_t cell = (window.rows.begin + bit / stride) * row_length + column;
      const bool is_set = window.columns.contains(column)
                              ? selected_bytes.test(static_cast<std::uint8_t>(values[cell]))
                              : column < window.columns.begin;
      expected[bit / 64] |= std::uint64_t{is_set} << bit % 64;
    }
    for_each_simd_target([&] {
      std::vector<strips::Word> words(strips::get_bitmap_bytes(header.get_word_count()) /
                                      sizeof(strips::Word));
      ASSERT_TRUE(strips::select_levels({input.data(), frame.size()}, window, selected_bytes,
                                        words.data()));
      std::vector<std::uint64_t> rows(expected.size(), UINT64_MAX);
      strips::copy_window_bits({words.data(), header.get_row_count()}, window,
                               {rows.data(), stride / 64, first_bit});
      EXPECT_EQ(rows, expected);
    });
  }
}

TEST(ChunkCodecTest, EveryInstructionSetCopiesAndSelectsTheSameCellsOfAnyLayout) {
  std::mt19937_64 random(5);
  for (int iteration = 0; iteration < 2000 && !HasFailure(); ++iteration) {
    SCOPED_TRACE(iteration);
    // Bit planes need a multiple of 8 cells.
    const Region region{{0, 1}, 0, {0, 8}, {0, draw_integer(random, 1, 700)}};
    const Region window{
        {0, 1}, 0, draw_subrange(random, 8), draw_subrange(random, region.lon.size())};
    const auto layout = static_cast<ValueLayout>(iteration % 4);
    const std::size_t element_bytes = layout == ValueLayout::bit_planes ? 1 : 1 << random() % 4;
    const std::size_t byte_count = region.get_cell_count() * element_bytes;
    std::vector<std::byte> bytes = make_padded_buffer(byte_count);
    std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random()); });
    const ChunkValues values{
        layout,
        element_bytes,
        {bytes.data(), layout == ValueLayout::constant ? element_bytes : byte_count}};
    const DatasetVariable variable{
        .stored_type = random() % 2 == 0 ? DataType::int8 : DataType::uint8,
        .packings = {{.missing_values = {random() % 128 * 1.0}}}};
    const ValueConstraint constraint{0, random() % 200 - 130.0, random() % 260 * 1.0};
    const std::int64_t first_bit = draw_integer(random, 0, 130);
    const auto read_window = [&] {
      constexpr std::int64_t kRowWordCount = 32;
      std::vector<std::byte> cells(byte_count);
      std::vector<std::uint64_t> bitmap(region.lat.size() * kRowWordCount);
      if (layout != ValueLayout::bit_planes) {
        copy_cells(values, region, window, cells.data(), region.lon.size());
      }
      if (element_bytes == 1) {
        CellSelector(variable, constraint)
            .select_cells(values, region, window, {bitmap.data(), kRowWordCount, first_bit});
      }
      return std::pair(cells, bitmap);
    };
    const auto expected = read_window();
    for_each_simd_target([&] { EXPECT_TRUE(read_window() == expected); });
  }
}

TEST(ChunkCodecTest, ReadsTheFramesOfFormat1) {
  std::mt19937_64 random(3);
  for (int iteration = 0; iteration < 400; ++iteration) {
    RandomChunk chunk = draw_chunk(random, draw_integer(random, 1, 2048));
    // The zeros make every chunk compressible.
    chunk.values.resize(4096 * chunk.element_bytes);
    const bool shuffles_bits = chunk.element_bytes == 1 && iteration % 2 == 0;
    const std::string frame = encode_with_libblosc(
        chunk.values, chunk.element_bytes, shuffles_bits ? BLOSC_BITSHUFFLE : BLOSC_SHUFFLE);
    for_each_simd_target([&] {
      EXPECT_TRUE(decode_values(frame, chunk.element_bytes, chunk.values.size()) == chunk.values);
    });
    EXPECT_THAT(decode_values(frame.substr(0, random() % frame.size()), chunk.element_bytes,
                              chunk.values.size()),
                FailsWith(ErrorCode::data_loss, "malformed"));
  }
}

TEST(ChunkCodecTest, SyntheticDataAreMuchSmallerThanInFormat1) {
  std::string sst(60000, '\0');
  std::string quality_level(30000, '\0');
  std::size_t frame_bytes = 0;
  std::size_t format_1_bytes = 0;
  for (std::int64_t row = 0; row < 1800; row += 100) {
    generate_synthetic_cells({1, 1800}, {{0, 1}, 0, {row, row + 100}, {1500, 1800}},
                             reinterpret_cast<std::int16_t*>(sst.data()),
                             reinterpret_cast<std::int8_t*>(quality_level.data()));
    frame_bytes += encode_values(sst, DataType::int16, 300).size() +
                   encode_values(quality_level, DataType::int8, 300).size();
    format_1_bytes +=
        encode_with_libblosc(sst, 2).size() + encode_with_libblosc(quality_level, 1).size();
  }
  EXPECT_GT(10 * format_1_bytes, 17 * frame_bytes);
}

TEST(ChunkCodecTest, RejectsOrDecodesChangedFramesWithinItsBuffers) {
  std::mt19937_64 random(2);
  int rejected_count = 0;
  for (int iteration = 0; iteration < 200; ++iteration) {
    const auto [type, element_bytes, row_length, values] = draw_chunk(random, 1000);
    const std::string frame = encode_values(values, type, row_length);
    EXPECT_THAT(
        decode_values(frame.substr(0, random() % frame.size()), element_bytes, values.size()),
        FailsWith(ErrorCode::data_loss, "malformed frame"));
    for (std::size_t offset = 0; offset < frame.size(); offset += 1 + offset / 32) {
      std::string changed = frame;
      changed[offset] = static_cast<char>(offset % 2 == 0 ? 0xff : random());
      rejected_count += decode_values(changed, element_bytes, values.size()) ? 0 : 1;
    }
  }
  EXPECT_GT(rejected_count, 1000);
}

}  // namespace
}  // namespace nearcut::storage_test
