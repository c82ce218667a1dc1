#include "result/compressed_buffer.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <cmath>
#include <cstring>
#include <random>

#include "base/simd_target.h"
#include "memory/block_statistics.h"
#include "result/compression_offer.h"

namespace nearcut {
namespace {

constexpr ResultCompression kHighEffort{ResultCodec::zstd, CompressionEffort::high};
constexpr std::int64_t kFillValue = 99;

template <typename T>
std::string make_frame(std::int64_t row_count, std::int64_t row_length,
                       const std::function<T(std::int64_t, std::int64_t)>& get_value) {
  const ResultBufferHeader header{.region = {{0, 1}, 0, {0, row_count}, {7, 7 + row_length}}};
  std::string frame(as_string_view(std::as_bytes(std::span(&header, 1))));
  for (std::int64_t index = 0; index < row_count * row_length; ++index) {
    const T value = get_value(index / row_length, index % row_length);
    frame += as_string_view(std::as_bytes(std::span(&value, 1)));
  }
  return frame;
}

std::string make_smooth_frame() {
  return make_frame<float>(500, 500, [](std::int64_t row, std::int64_t column) {
    return std::hypot(row, column) < 150 ? NAN
                                         : 290 + std::sin(row / 30.0) + std::cos(column / 9.0);
  });
}

/// Mixes a gradient, missing values and arbitrary bits, such as NaNs with a payload.
template <typename T>
std::string make_random_frame(std::mt19937_64& random) {
  const std::uint64_t missing_percent = random() % 5 * 25;
  const std::uint64_t noise_percent = random() % 2 * 5;
  const auto row_count = static_cast<std::int64_t>(1 + random() % 40);
  return make_frame<T>(row_count, 1 + random() % 200, [&](std::int64_t row, std::int64_t column) {
    auto value = static_cast<T>((3 * row + column * column) % 90);
    if (random() % 100 < missing_percent) {
      value = std::is_integral_v<T> ? T{kFillValue} : std::numeric_limits<T>::quiet_NaN();
    } else if (random() % 100 < noise_percent) {
      const std::uint64_t bits = random();
      std::memcpy(&value, &bits, sizeof(value));
    }
    return value;
  });
}

std::string compress_frame(const std::string& frame, DataType type = DataType::float32,
                           ResultCompression compression = kHighEffort) {
  const Block output = FrameCompressor().compress_frame(
      copy_to_block(as_byte_span(frame)), {.output_type = type, .fill_value = kFillValue},
      compression);
  return std::string(as_string_view(output.get_bytes()));
}

Result<std::string> decompress_frame(const std::string& frame) {
  NEARCUT_ASSIGN_OR_RETURN(const auto compressed, parse_compressed_buffer(as_byte_span(frame)));
  NEARCUT_ASSIGN_OR_RETURN(const auto buffer, decompress_buffer(compressed));
  return std::string(as_string_view(std::as_bytes(std::span(&buffer.view.header, 1))))
      .append(as_string_view(buffer.view.values));
}

TEST(CompressedBufferTest, RestoresEveryBitForAllTypesCodecsAndInstructionSets) {
  constexpr std::array kTypes = {DataType::int8,  DataType::uint16,  DataType::int32,
                                 DataType::int64, DataType::float32, DataType::float64};
  std::mt19937_64 random(1);
  std::map<Predictor, int> counts_by_predictor;
  for (int iteration = 0; iteration < 600; ++iteration) {
    const DataType type = kTypes[iteration % kTypes.size()];
    const ResultCompression compression{static_cast<ResultCodec>(random() % 2),
                                        static_cast<CompressionEffort>(1 + random() % 2)};
    const std::string frame =
        visit_data_type(type, [&]<typename T>(T) { return make_random_frame<T>(random); });
    const std::string compressed = compress_frame(frame, type, compression);
    EXPECT_EQ(get_frame_value_bytes(as_byte_span(compressed)),
              frame.size() - sizeof(ResultBufferHeader));
    if (compressed == frame) {
      continue;
    }
    ASSERT_LE(compressed.size(), frame.size());
    ++counts_by_predictor
        [parse_compressed_buffer(as_byte_span(compressed)).value().header.predictor];
    for (const SimdTarget target : kSimdTargets) {
      set_simd_target_limit(target);
      EXPECT_TRUE(compress_frame(frame, type, compression) == compressed) << iteration;
      EXPECT_TRUE(decompress_frame(compressed).value_or("") == frame) << iteration;
    }
  }
  EXPECT_GT(counts_by_predictor[Predictor::left], 200);
  EXPECT_GT(counts_by_predictor[Predictor::gradient], 30);
}

TEST(CompressedBufferTest, KeepsIncompressibleFrame) {
  std::mt19937 random(1);
  const std::string frame = make_frame<std::uint32_t>(90, 90, [&](auto, auto) { return random(); });

  EXPECT_TRUE(compress_frame(frame) == frame);
}

TEST(CompressedBufferTest, SendsFewerBytesWithMoreEffort) {
  const std::string frame = make_smooth_frame();
  const auto get_size = [&](CompressionEffort effort) {
    return compress_frame(frame, DataType::float32, {ResultCodec::zstd, effort}).size();
  };

  EXPECT_EQ(get_size(CompressionEffort::none), frame.size());
  EXPECT_LT(get_size(CompressionEffort::low), frame.size() / 3);
  EXPECT_LT(get_size(CompressionEffort::high), get_size(CompressionEffort::low) / 2);
}

TEST(CompressedBufferTest, StaysWithinDeclaredMemory) {
  const std::string frame = make_smooth_frame();
  const auto get_heap_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  for (const ResultCodec codec : {ResultCodec::zstd, ResultCodec::deflate}) {
    std::ignore = take_peak_block_bytes();
    const std::size_t initial_heap_bytes = get_heap_bytes();
    FrameCompressor compressor;

    std::ignore = compressor.compress_frame(copy_to_block(as_byte_span(frame)), {},
                                            {codec, CompressionEffort::high});

    EXPECT_LE(take_peak_block_bytes(), 2 * get_block_capacity(frame.size()));
    EXPECT_LE(get_heap_bytes(), initial_heap_bytes + get_compressor_memory_bytes(0));
  }
}

TEST(CompressedBufferTest, DecompressesIntoTheGivenMemory) {
  const std::string frame = compress_frame(make_smooth_frame());

  const Block memory(kMaxFrameBytes);
  const auto buffer =
      decompress_buffer(parse_compressed_buffer(as_byte_span(frame)).value(), memory.get_bytes());

  EXPECT_EQ(buffer.value().values.data(), memory.data());
}

TEST(CompressedBufferTest, NeverReturnsWrongValuesForCorruptOrTruncatedFrame) {
  const std::string frame = make_frame<float>(20, 30, [](std::int64_t row, std::int64_t column) {
    return row == column ? NAN : static_cast<float>(row * column);
  });
  const std::string compressed = compress_frame(frame);
  ASSERT_TRUE(decompress_frame(compressed));

  for (std::size_t offset = 0; offset < compressed.size(); ++offset) {
    std::string corrupt = compressed;
    corrupt[offset] = static_cast<char>(corrupt[offset] ^ 1 << offset % 8);
    EXPECT_TRUE(decompress_frame(corrupt).value_or(frame) == frame) << offset;
    EXPECT_FALSE(decompress_frame(compressed.substr(0, offset))) << offset;
  }
}

TEST(CompressionOfferTest, SelectsFirstKnownCodec) {
  EXPECT_EQ(parse_compression_offer(""), std::nullopt);
  EXPECT_EQ(parse_compression_offer("brotli; always"), std::nullopt);
  EXPECT_EQ(parse_compression_offer("lz9, Deflate ,zstd"), CompressionOffer{ResultCodec::deflate});
  EXPECT_EQ(parse_compression_offer("zstd ; always"), (CompressionOffer{ResultCodec::zstd, true}));
}

}  // namespace
}  // namespace nearcut
