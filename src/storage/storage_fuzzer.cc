// A libFuzzer entry point for the parsers of this module: shard metadata, Blosc frames, read
// requests and read replies. It also checks that any values survive the codec. Checksums are
// recomputed, so that mutations reach the code behind them.

#include <algorithm>
#include <cstdlib>
#include <vector>

#include "base/hash.h"
#include "storage/codec/chunk_codec.h"
#include "storage/read_protocol.h"
#include "storage/shard_writer.h"
#include "storage/test_shard_output.h"

namespace nearcut {
namespace {

using Bytes = std::vector<std::byte>;

const ShardDescriptor kShard{
    {"uuid", "generation"}, DataType::int16, {4, 2, 4}, {2, 1, 2}, {{1, 3}, 0, {0, 2}, {0, 3}}};

Bytes pad_bytes(ByteSpan bytes) {
  Bytes padded(bytes.size() + kCodecPaddingBytes);
  std::copy(bytes.begin(), bytes.end(), padded.begin());
  return padded;
}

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
  constexpr std::size_t kIndexBytes = 8 * 16 + kChecksumBytes;
  const std::vector<std::int16_t> cells = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12};
  std::string shard;
  ShardWriter writer = ShardWriter::create(kShard, make_memory_output(shard)).value();
  if (!writer.add_cells(kShard.region, {cells.data(), 3, 6}) || !writer.finish()) {
    std::abort();
  }
  shard = apply_edits(shard, edits);
  update_checksum(std::span(shard).first(get_shard_header_bytes(kShard)));
  update_checksum(std::span(shard).last(kIndexBytes));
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

void fuzz_lz4_block(ByteSpan input) {
  BinaryDecoder decoder(input);
  const std::size_t output_bytes = decoder.read_number<std::uint16_t>();
  const ByteSpan block = input.last(decoder.get_remaining_bytes());
  Bytes output(output_bytes + kCodecPaddingBytes);
  std::ignore =
      lz4::decompress_block({pad_bytes(block).data(), block.size()}, {output.data(), output_bytes});
}

template <std::size_t kElementBytes>
void fuzz_round_trip(ByteSpan input) {
  const std::int64_t cell_count =
      std::min<std::int64_t>(input.size() / kElementBytes, kMaxChunkCellCount);
  if (cell_count == 0) {
    return;
  }
  const Bytes values(input.begin(), input.begin() + cell_count * kElementBytes);
  Bytes frame(get_max_frame_bytes(values.size()) + kCodecPaddingBytes);
  Bytes storage(values.size() + kCodecPaddingBytes);
  const ByteSpan encoded(frame.data(), encode_chunk(values, kElementBytes, frame.data()));
  const Region row{{0, 1}, 0, {0, 1}, {0, cell_count}};
  Bytes decoded(values.size());
  copy_cells(decode_chunk(encoded, kElementBytes, {storage.data(), values.size()}).value(), row,
             row, decoded.data(), cell_count);
  if (decoded != values) {
    std::abort();
  }
  const std::string edited = apply_edits(std::string(as_string_view(encoded)),
                                         input.first(std::min<std::size_t>(input.size(), 9)));
  std::ignore = decode_chunk({pad_bytes(as_byte_span(edited)).data(), edited.size()}, kElementBytes,
                             {storage.data(), values.size()});
}

}  // namespace
}  // namespace nearcut

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace nearcut;
  constexpr std::array kTargets = {fuzz_shard,     fuzz_read_request,  fuzz_read_reply,
                                   fuzz_lz4_block, fuzz_round_trip<1>, fuzz_round_trip<2>};
  if (size > 0) {
    kTargets[data[0] % kTargets.size()](std::as_bytes(std::span(data + 1, size - 1)));
  }
  return 0;
}
