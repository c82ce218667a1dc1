// A libFuzzer entry point for the parsers of shard metadata, read requests and read replies.
// Checksums are recomputed, so that mutations reach the code behind them.

#include <algorithm>
#include <cstdlib>
#include <vector>

#include "base/hash.h"
#include "scan/read_protocol.h"
#include "storage/shard_writer.h"
#include "storage/test_shard_output.h"

namespace nearcut {
namespace {

const ShardDescriptor kShard{
    {"uuid", "generation"}, DataType::int16, {4, 2, 4}, {2, 1, 2}, {{1, 3}, 0, {0, 2}, {0, 3}}};

/// Applies `edits`, each a 16-bit offset and a byte, to a valid encoding.
std::string apply_edits(std::string bytes, ByteSpan edits) {
  for (BinaryDecoder decoder(edits); decoder.get_remaining_bytes() >= 3;) {
    const auto offset = decoder.read_number<std::uint16_t>();
    bytes[offset % bytes.size()] = decoder.read_number<char>();
  }
  return bytes;
}

void update_checksum(std::span<char> section) {
  const std::uint32_t checksum =
      compute_crc32c(std::as_bytes(section.first(section.size() - kChecksumBytes)));
  std::memcpy(section.last(kChecksumBytes).data(), &checksum, kChecksumBytes);
}

void fuzz_shard(ByteSpan edits) {
  const std::vector<std::int16_t> cells = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12};
  std::string shard;
  ShardWriter writer = ShardWriter::create(kShard, make_memory_output(shard)).value();
  if (!writer.add_cells(kShard.region, {cells.data(), 3, 6}) || !writer.finish()) {
    std::abort();
  }
  shard = apply_edits(shard, edits);
  update_checksum(std::span(shard).first(get_shard_header_bytes(kShard)));
  std::ignore = verify_shard(make_memory_input(as_byte_span(shard)));
}

void fuzz_read_request(ByteSpan edits) {
  const ReadRequest valid{
      {{kShard, kShard}, {{{1, 0, 9}, {{.missing_values = {1}}, {2}}}}}, kShard.region, 0, 4096};
  if (const auto request =
          decode_read_request(as_byte_span(apply_edits(encode_read_request(valid), edits)))) {
    const ReadItemOrder order(request->scan, request->region);
    if (order.get_index(order.get_item(request->first_item_index)) != request->first_item_index) {
      std::abort();
    }
  }
}

void fuzz_read_reply(ByteSpan body) {
  BinaryEncoder encoder;
  encoder.write_number<std::uint64_t>(compute_crc32c(body));
  ReadStatistics statistics;
  auto reply = ReadReply::open(
      copy_to_block(as_byte_span(encoder.take_bytes().append(as_string_view(body)))), statistics);
  while (reply && reply->read_item()) {
  }
}

}  // namespace
}  // namespace nearcut

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace nearcut;
  constexpr std::array kTargets = {fuzz_shard, fuzz_read_request, fuzz_read_reply};
  if (size > 0) {
    kTargets[data[0] % kTargets.size()](std::as_bytes(std::span(data + 1, size - 1)));
  }
  return 0;
}
