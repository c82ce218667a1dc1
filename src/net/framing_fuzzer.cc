// A libFuzzer entry point for the frames between nodes.

#include <algorithm>

#include "net/framing.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace nearcut;
  if (size < 2) {
    return 0;
  }
  MessageDecoder decoder;
  if (data[0] % 2 == 1) {
    decoder.allow_large_messages();
  }
  const std::size_t max_read_bytes = data[1] + 1;
  for (ByteSpan bytes = std::as_bytes(std::span(data + 2, size - 2)); !bytes.empty();) {
    const MutableByteSpan destination = decoder.get_destination();
    const std::size_t byte_count = std::min({destination.size(), bytes.size(), max_read_bytes});
    std::copy_n(bytes.begin(), byte_count, destination.begin());
    bytes = bytes.subspan(byte_count);
    if (!decoder.commit_bytes(byte_count)) {
      break;
    }
  }
  return 0;
}
