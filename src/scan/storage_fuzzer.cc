// A libFuzzer entry point for the parsers of shard metadata, read requests and read replies.
// Checksums are recomputed, so that mutations reach the code behind them.

#include <algorithm>
#include <cstdlib>
#include <numeric>
#include <vector>

#include "base/hash.h"
#include "scan/read_protocol.h"
#include "storage/shard_chunks.h"
#include "storage/shard_parity.h"
#include "storage/shard_writer.h"
#include "storage/test_shard_output.h"

namespace nearcut {
namespace {

/// Has two panels and two layers.
const ShardDescriptor kShard{{"uuid", "generation"},
                             DataType::int16,
                             {4, 120, 128},
                             {1, 120, 128},
                             {{1, 3}, 0, {0, 2}, {0, 70}}};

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

std::string write_shard() {
  std::vector<std::int16_t> cells(kShard.region.get_cell_count());
  std::iota(cells.begin(), cells.end(), 0);
  std::string shard;
  ShardWriter writer =
      ShardWriter::create(kShard, make_memory_output(shard), /*spool=*/{}, LayerRule{1, {4, 127}})
          .value();
  // The bytes of the cells serve as their qualities.
  const CellView view = make_dense_view(cells.data(), kShard.region);
  if (!writer.add_cells(kShard.region, view, view) || !writer.finish()) {
    std::abort();
  }
  return shard;
}

void fuzz_shard(ByteSpan edits) {
  static const std::string valid = write_shard();
  static const ShardMetadata metadata =
      read_shard_metadata(make_memory_input(as_byte_span(valid))).value();
  std::string shard =
      apply_edits(valid.substr(0, metadata.end_offset), edits) + valid.substr(metadata.end_offset);
  // The edits lie within one sector, which the parity restores.
  std::string restored;
  if (!copy_restored_shard(make_memory_input(as_byte_span(shard)), make_memory_output(restored)) ||
      restored != valid) {
    std::abort();
  }
  update_checksum(std::span(shard).first(metadata.header_bytes));
  const ShardInput input = make_memory_input(as_byte_span(shard));
  std::ignore = verify_shard(input);
  if (const auto reader = ShardCellReader::open(input)) {
    const ShardDescriptor& descriptor = reader->get_metadata().descriptor;
    const ChunkGrid& grid = reader->get_metadata().grid;
    const Block cells(descriptor.get_chunk_bytes());
    std::ignore = reader->read_cells(
        intersect_regions(grid.get_chunk_region(grid.get_position(0)), descriptor.region),
        cells.data());
  }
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
