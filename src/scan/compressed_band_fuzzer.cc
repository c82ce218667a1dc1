// A libFuzzer entry point for the fused path on every instruction set. Its chunks are arbitrary
// bytes, or the frames of a repeated pattern with a few changed bytes.

#include "base/simd_target.h"
#include "scan/test_band.h"
#include "storage/binary_encoding.h"
#include "storage/codec/chunk_codec.h"

namespace nearcut {
namespace {

using Bytes = std::vector<std::byte>;

Bytes repeat_pattern(ByteSpan pattern, std::size_t byte_count) {
  Bytes bytes(byte_count + kCodecPaddingBytes);
  for (std::size_t index = 0; index < byte_count && !pattern.empty(); ++index) {
    bytes[index] = pattern[index % pattern.size()];
  }
  return bytes;
}

/// Returns the joined frames of one panel, followed by their padding.
Bytes encode_pattern(ByteSpan pattern, BlockShape shape, DataType type, bool has_layers) {
  const std::size_t element_bytes = get_element_bytes(type);
  const std::size_t byte_count = shape.lat * shape.lon * element_bytes;
  const Bytes values = repeat_pattern(pattern, byte_count);
  Bytes bytes(ChunkFramesWriter::kMaxHeaderBytes + get_max_layered_bytes(byte_count) +
              kCodecPaddingBytes);
  ChunkFramesWriter writer({element_bytes,
                            static_cast<std::size_t>(shape.lat),
                            static_cast<std::size_t>(shape.lon),
                            0,
                            1,
                            {Panel{{0, shape.lon}}}},
                           bytes.data());
  const EncodedPanel sizes = encode_panel({std::span(values).first(byte_count),
                                           type,
                                           static_cast<std::size_t>(shape.lon),
                                           0,
                                           has_layers ? values.data() : nullptr,
                                           {4, 127}},
                                          writer.get_frame_address());
  writer.add_frame(sizes.lower_bytes);
  writer.add_frame(sizes.upper_bytes);
  return repeat_pattern(writer.get_bytes(), writer.get_bytes().size());
}

IndexRange read_range(BinaryDecoder& input, std::int64_t size) {
  const std::int64_t begin = input.read_number<std::uint8_t>() * size / 256;
  return {begin, size - input.read_number<std::uint8_t>() * (size - begin) / 256};
}

void fuzz_band(BinaryDecoder input) {
  const auto options = input.read_number<std::uint16_t>();
  set_simd_target_limit(kSimdTargets[(options >> 8) % kSimdTargets.size()]);
  const BlockShape shape{1, input.read_number<std::uint8_t>() % strips::kMaxBandRowCount + 1,
                         input.read_number<std::uint8_t>() + 32};
  const Region chunk_region{{0, 1}, 0, {0, shape.lat}, {0, shape.lon}};
  const Region cells{{0, 1}, 0, read_range(input, shape.lat), read_range(input, shape.lon)};
  const ScanRequest scan =
      make_band_scan(shape, DataType::int16, {.missing_values = {0}}, (options & 1) != 0);
  std::vector<Bytes> memory;
  std::vector<EncodedChunk> chunks;
  for (std::size_t index = 0; index < scan.variable_indices.size(); ++index) {
    const auto edits = input.read_number<std::array<std::uint32_t, 2>>();
    const ByteSpan pattern =
        input.read_bytes(input.get_remaining_bytes() / (scan.variable_indices.size() - index));
    Bytes& bytes = memory.emplace_back(
        (options & 2) != 0
            ? repeat_pattern(pattern, pattern.size())
            : encode_pattern(pattern, shape, scan.dataset->variables[index].stored_type,
                             index == 0 && (options & 4) != 0));
    for (const std::uint32_t edit : edits) {
      bytes[(edit >> 8) % bytes.size()] ^= static_cast<std::byte>(edit);
    }
    chunks.push_back({ChunkForm::compressed,
                      std::span(bytes).first(bytes.size() - kCodecPaddingBytes),
                      static_cast<ChunkScope>(options >> (3 + 2 * index) & 3)});
  }
  const ChunkVisit visits[] = {{chunk_region, cells, 0, chunks}};
  std::ignore = sum_band(scan, visits, TestTargets(cells.lat, cells.lon.size(), 0, options),
                         /*masks_rows=*/(options & 128) != 0);
}

}  // namespace
}  // namespace nearcut

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  nearcut::fuzz_band(nearcut::BinaryDecoder(std::as_bytes(std::span(data, size))));
  return 0;
}
