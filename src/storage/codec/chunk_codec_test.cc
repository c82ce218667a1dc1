#include "storage/codec/chunk_codec.h"

#include <blosc.h>

#include "base/simd_test_support.h"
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

std::string encode_values(const std::string& values, std::size_t element_bytes) {
  std::vector<std::byte> frame = make_padded_buffer(get_max_frame_bytes(values.size()));
  frame.resize(encode_chunk(as_byte_span(values), element_bytes, frame.data()));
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

std::string decode_with_libblosc(const std::string& frame, std::size_t chunk_bytes) {
  std::string values(chunk_bytes, '\0');
  EXPECT_EQ(blosc_decompress_ctx(frame.data(), values.data(), values.size(), 1),
            std::ssize(values));
  return values;
}

/// Returns a mix of noise, runs and repeats, with lengths around the limits of the LZ4 fields.
std::string draw_values(std::mt19937_64& random, std::size_t cell_count,
                        std::size_t element_bytes) {
  const std::int64_t max_length = std::int64_t{4} << random() % 9;
  const std::uint64_t noise_mask = random() % 2 == 0 ? 0xff : 0x03;
  const std::int64_t kind_count = draw_integer(random, 1, 5);
  std::string values;
  while (values.size() < cell_count * element_bytes) {
    const auto existing_count = static_cast<std::int64_t>(values.size() / element_bytes);
    const std::int64_t kind = values.empty() ? 1 : draw_integer(random, 1, kind_count);
    const std::int64_t max_distance = kind <= 2   ? 1
                                      : kind == 3 ? existing_count
                                                  : std::min<std::int64_t>(existing_count, 70);
    const std::size_t distance = draw_integer(random, 1, max_distance) * element_bytes;
    for (std::size_t count = draw_integer(random, 1, max_length) * element_bytes; count > 0;
         --count) {
      values.push_back(kind == 1 ? static_cast<char>(random() & noise_mask)
                                 : values[values.size() - distance]);
    }
  }
  return values.substr(0, cell_count * element_bytes);
}

std::size_t draw_cell_count(std::mt19937_64& random) {
  const std::size_t count =
      random() % 50 == 0 ? kMaxChunkCellCount : draw_integer(random, 1, 200 << random() % 6);
  return random() % 2 == 0 ? round_up(count, 8) : count;
}

TEST(ChunkCodecTest, EveryInstructionSetWritesTheSameStandardFrameAndReadsItBack) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 3000 && !HasFailure(); ++iteration) {
    const std::size_t element_bytes = 1 << iteration % 4;
    const std::string values = draw_values(random, draw_cell_count(random), element_bytes);
    SCOPED_TRACE(fmt::format("iteration={} chunk_bytes={}", iteration, values.size()));
    const std::string frame = encode_values(values, element_bytes);
    EXPECT_LE(frame.size(), get_max_frame_bytes(values.size()));
    EXPECT_TRUE(decode_with_libblosc(frame, values.size()) == values);
    for_each_simd_target([&] {
      EXPECT_TRUE(encode_values(values, element_bytes) == frame);
      EXPECT_TRUE(decode_values(frame, element_bytes, values.size()) == values);
    });
  }
}

TEST(ChunkCodecTest, CompressesConstantChunksOfEverySize) {
  for (std::size_t size = 128; size <= kMaxChunkCellCount; size += size < 1024 ? 1 : size) {
    const std::string values(size, 'x');
    const std::string frame = encode_values(values, 1);
    EXPECT_LT(frame.size(), 100 + size / 8) << "size=" << size;
    EXPECT_EQ(decode_with_libblosc(frame, size), values);
  }
}

TEST(ChunkCodecTest, CompressesSyntheticDataAboutAsWellAsLibblosc) {
  std::string sst(60000, '\0');
  std::string quality_level(30000, '\0');
  std::string reference_frame(get_max_frame_bytes(sst.size()), '\0');
  double frame_bytes = 0;
  double reference_bytes = 0;
  for (std::int64_t row = 0; row < 1800; row += 100) {
    generate_synthetic_cells({1, 1800}, {{0, 1}, 0, {row, row + 100}, {1500, 1800}},
                             reinterpret_cast<std::int16_t*>(sst.data()),
                             reinterpret_cast<std::int8_t*>(quality_level.data()));
    for (const std::string& values : {sst, quality_level}) {
      const std::size_t element_bytes = values.size() / quality_level.size();
      frame_bytes += encode_values(values, element_bytes).size();
      reference_bytes +=
          blosc_compress_ctx(5, BLOSC_SHUFFLE, element_bytes, values.size(), values.data(),
                             reference_frame.data(), reference_frame.size(), "lz4", 0, 1);
    }
  }
  EXPECT_LT(frame_bytes, 1.05 * reference_bytes);
}

TEST(ChunkCodecTest, RejectsOrDecodesChangedFramesWithinItsBuffers) {
  std::mt19937_64 random(2);
  int rejected_count = 0;
  for (int iteration = 0; iteration < 200; ++iteration) {
    const std::size_t element_bytes = 1 << iteration % 2;
    const std::string values = draw_values(random, 1000, element_bytes);
    const std::string frame = encode_values(values, element_bytes);
    EXPECT_THAT(
        decode_values(frame.substr(0, random() % frame.size()), element_bytes, values.size()),
        FailsWith(ErrorCode::data_loss, "malformed Blosc frame"));
    for (std::size_t offset = kFrameHeaderBytes; offset < frame.size(); offset += 3) {
      std::string changed = frame;
      changed[offset] = static_cast<char>(offset % 2 == 0 ? 0xff : random());
      rejected_count += decode_values(changed, element_bytes, values.size()) ? 0 : 1;
    }
  }
  EXPECT_GT(rejected_count, 1000);
}

}  // namespace
}  // namespace nearcut::storage_test
