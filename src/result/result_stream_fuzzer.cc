// A libFuzzer entry point for query requests, cursors and the frames of the result stream.

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "result/stream_decoder.h"
#include "result/stream_encoder.h"
#include "result/test_result.h"

namespace nearcut {
namespace {

struct DiscardingConsumer : ResultConsumer {
  Status accept_description(const ResultDescription& /*description*/) override { return {}; }
  Status accept_progress(const QueryProgress& /*progress*/) override { return {}; }
  Status accept_buffer(const ResultBufferView& /*buffer*/, Block /*frame*/) override { return {}; }
};

/// Returns the frames that a gateway sends for `cursor`, up to its first error.
std::vector<std::string> encode_response(const std::optional<Cursor>& cursor) {
  static const ResultDescription description = describe_test_result({.lat_edges = {0, 2}});
  std::vector<std::string> frames;
  ResultStreamEncoder encoder([&](std::initializer_list<ByteSpan> parts) {
    frames.emplace_back();
    for (const ByteSpan part : parts) {
      frames.back() += as_string_view(part);
    }
    return Status();
  });
  std::ignore = encoder.write_progress({}) && encoder.write_description(description, cursor) &&
                std::ranges::all_of(make_test_frames(description),
                                    [&](const std::string& frame) {
                                      return encoder.write_buffer(as_byte_span(frame)).has_value();
                                    }) &&
                encoder.write_manifest("{}");
  return frames;
}

void fuzz_cursor(std::string_view text) {
  std::ignore = parse_query_request(text);
  if (const auto cursor = parse_json(text, "cursor").and_then(parse_cursor)) {
    if (parse_cursor(convert_cursor_to_json(*cursor)).value() != *cursor) {
      std::abort();
    }
    encode_response(*cursor);
  }
}

/// Each edit is a frame index, a 16-bit offset and a byte. Checksums are recomputed.
void fuzz_response(std::span<const std::uint8_t> edits) {
  static const std::vector<std::string> valid_frames = encode_response(std::nullopt);
  std::vector<std::string> frames = valid_frames;
  for (; edits.size() >= 4; edits = edits.subspan(4)) {
    std::string& frame = frames[edits[0] % frames.size()];
    frame[(edits[1] * 256 + edits[2]) % frame.size()] = static_cast<char>(edits[3]);
  }
  std::optional<Cursor> cursor;
  DiscardingConsumer consumer;
  ResultStreamDecoder decoder(cursor, consumer);
  for (std::string& frame : frames) {
    const std::uint32_t checksum =
        compute_crc32c(as_byte_span(frame).subspan(sizeof(ResultFrameHeader)));
    std::memcpy(&frame[offsetof(ResultFrameHeader, checksum)], &checksum, sizeof(checksum));
    if (!decoder.decode_bytes(as_byte_span(frame))) {
      break;
    }
  }
  // Mutations of a cursor's text would never find the hash of a partly delivered segment.
  if (cursor) {
    fuzz_cursor(format_json(convert_cursor_to_json(*cursor)));
  }
}

}  // namespace
}  // namespace nearcut

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size > 0 && data[0] == '{') {
    nearcut::fuzz_cursor({reinterpret_cast<const char*>(data), size});
  } else {
    nearcut::fuzz_response({data, size});
  }
  return 0;
}
