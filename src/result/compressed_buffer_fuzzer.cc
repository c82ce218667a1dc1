// A libFuzzer entry point for compressed result buffers.

#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "result/compressed_buffer.h"

namespace nearcut {
namespace {

/// Repeats a pattern of bytes, so that a short input gives a frame that compresses.
Block make_frame(FuzzedDataProvider& input, DataType type) {
  const ResultBufferHeader header{.region = {{0, 1},
                                             0,
                                             {0, input.ConsumeIntegralInRange(1, 30)},
                                             {0, input.ConsumeIntegralInRange(1, 130)}}};
  const std::string pattern = input.ConsumeRandomLengthString() + '\0';
  Block frame(sizeof(header) + header.region.get_cell_count() * get_element_bytes(type));
  std::memcpy(frame.data(), &header, sizeof(header));
  for (std::size_t offset = sizeof(header); offset < frame.size(); ++offset) {
    frame.data()[offset] = static_cast<std::byte>(pattern[offset % pattern.size()]);
  }
  return frame;
}

Result<OwnedResultBuffer> decompress_frame(ByteSpan frame) {
  NEARCUT_ASSIGN_OR_RETURN(const CompressedBufferView buffer, parse_compressed_buffer(frame));
  return decompress_buffer(buffer);
}

/// Checks a round trip, and then decodes the frame with some bytes replaced.
void fuzz_frame(FuzzedDataProvider& input) {
  const DataType type =
      input.PickValueInArray({DataType::int8, DataType::int16, DataType::int32, DataType::int64});
  const ResultCompression compression{
      input.PickValueInArray({ResultCodec::zstd, ResultCodec::deflate}),
      input.PickValueInArray({CompressionEffort::low, CompressionEffort::high})};
  const Block frame = make_frame(input, type);
  const Block output = FrameCompressor().compress_frame(copy_to_block(frame.get_bytes()),
                                                        {.output_type = type}, compression);
  // Unlike a block, a vector lets the sanitizer detect every read beyond its size.
  std::vector<std::byte> bytes(output.data(), output.data() + output.size());
  if (!std::ranges::equal(bytes, frame.get_bytes()) &&
      !std::ranges::equal(decompress_frame(bytes).value().view.values,
                          frame.get_bytes().subspan(sizeof(ResultBufferHeader)))) {
    std::abort();
  }
  while (input.remaining_bytes() > 0) {
    const auto offset = input.ConsumeIntegralInRange<std::size_t>(0, bytes.size() - 1);
    bytes[offset] = std::byte{input.ConsumeIntegral<std::uint8_t>()};
  }
  std::ignore = decompress_frame(bytes);
}

}  // namespace
}  // namespace nearcut

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  nearcut::fuzz_frame(input);
  std::ignore = nearcut::decompress_frame(std::as_bytes(std::span(data, size)));
  return 0;
}
