#include "scan/read_protocol.h"

#include <algorithm>

#include "base/hash.h"
#include "scan/read_service.h"
#include "storage/codec/chunk_codec.h"

namespace nearcut {
namespace {

constexpr std::uint8_t kProtocolVersion = 2;

/// A reply is this header, the items, and kCodecPaddingBytes of zeros.
struct ReplyHeader {
  /// The CRC-32C of the rest of the reply.
  std::uint64_t checksum;
  std::uint64_t read_bytes;
  std::uint64_t decompressed_bytes;
  std::uint64_t skipped_bytes;
};

/// An item starts with a 32-bit word that holds its size above its ChunkScope and ChunkForm.
constexpr std::size_t kItemHeaderBytes = 4;
constexpr int kEnumBitCount = 2;

std::uint32_t compute_reply_checksum(const Block& reply) {
  return compute_crc32c(reply.get_bytes().subspan(sizeof(ReplyHeader::checksum)));
}

void encode_constraint(const ShardConstraint& shard_constraint, BinaryEncoder& encoder) {
  encoder.write_number<std::uint32_t>(shard_constraint.constraint.variable_index);
  encoder.write_number<double>(shard_constraint.constraint.inclusive_min);
  encoder.write_number<double>(shard_constraint.constraint.inclusive_max);
  encoder.write_number<std::uint8_t>(shard_constraint.constraint.is_only_use ? 1 : 0);
  encoder.write_number<std::uint32_t>(shard_constraint.packings.size());
  for (const Packing& packing : shard_constraint.packings) {
    encoder.write_number<std::int64_t>(packing.time_begin);
    for (const double value :
         {packing.scale, packing.offset, packing.valid_min, packing.valid_max}) {
      encoder.write_number<double>(value);
    }
    encoder.write_number<std::uint32_t>(packing.missing_values.size());
    for (const double value : packing.missing_values) {
      encoder.write_number<double>(value);
    }
  }
}

/// Reads a count, and then elements until that count or the end of the input is reached.
template <typename Decode>
auto decode_list(BinaryDecoder& decoder, const Decode& decode_element) {
  std::vector<decltype(decode_element(decoder))> elements;
  const auto count = decoder.read_number<std::uint32_t>();
  while (elements.size() < count && !decoder.is_truncated()) {
    elements.push_back(decode_element(decoder));
  }
  return elements;
}

Packing decode_packing(BinaryDecoder& decoder) {
  Packing packing{.time_begin = decoder.read_number<std::int64_t>()};
  for (double* value : {&packing.scale, &packing.offset, &packing.valid_min, &packing.valid_max}) {
    *value = decoder.read_number<double>();
  }
  packing.missing_values =
      decode_list(decoder, [](BinaryDecoder& input) { return input.read_number<double>(); });
  return packing;
}

ShardConstraint decode_constraint(BinaryDecoder& decoder) {
  return {{decoder.read_number<std::uint32_t>(), decoder.read_number<double>(),
           decoder.read_number<double>(), decoder.read_number<std::uint8_t>() != 0},
          decode_list(decoder, decode_packing)};
}

bool is_consistent(const SegmentScan& scan) {
  const auto has_same_geometry = [&](const ShardDescriptor& shard) {
    return shard.key.generation == scan.shards.front().key.generation &&
           shard.region == scan.shards.front().region &&
           shard.segment_shape == scan.shards.front().segment_shape &&
           shard.chunk_shape == scan.shards.front().chunk_shape;
  };
  const auto is_valid_constraint = [&](const ShardConstraint& shard_constraint) {
    const std::vector<Packing>& packings = shard_constraint.packings;
    return shard_constraint.constraint.variable_index < scan.shards.size() && !packings.empty() &&
           packings.front().time_begin <= scan.shards.front().region.time.begin &&
           std::ranges::is_sorted(packings, {}, &Packing::time_begin);
  };
  return !scan.shards.empty() && std::ranges::all_of(scan.shards, has_same_geometry) &&
         std::ranges::all_of(scan.constraints, is_valid_constraint);
}

bool is_consistent(const ReadRequest& request) {
  return is_consistent(request.scan) && !request.region.empty() &&
         contains_region(request.scan.shards.front().region, request.region) &&
         request.first_item_index >= 0 &&
         request.first_item_index < ReadItemOrder(request.scan, request.region).get_item_count() &&
         request.max_reply_bytes >= get_read_reply_bytes(0, 0) &&
         request.max_reply_bytes <= kMaxReadReplyBytes;
}

}  // namespace

std::int64_t ReadItemOrder::get_index(const ReadItem& item) const {
  const std::int64_t chunk_index = grid_.get_index(item.position);
  const std::int64_t column_count = grid_.get_column_count();
  const std::int64_t row_index = chunk_index / column_count * shard_count_ + item.shard_index;
  return row_index * column_count + chunk_index % column_count;
}

ReadItem ReadItemOrder::get_item(std::int64_t item_index) const {
  const std::int64_t column_count = grid_.get_column_count();
  const std::int64_t row_index = item_index / column_count;
  return {static_cast<std::size_t>(row_index % shard_count_),
          grid_.get_position(row_index / shard_count_ * column_count + item_index % column_count)};
}

std::string encode_read_request(const ReadRequest& request) {
  BinaryEncoder encoder;
  encoder.write_number<std::uint8_t>(kProtocolVersion);
  encode_region(request.region, encoder);
  encoder.write_number<std::int64_t>(request.first_item_index);
  encoder.write_number<std::uint32_t>(request.max_reply_bytes);
  encoder.write_number<std::uint32_t>(request.scan.constraints.size());
  for (const ShardConstraint& constraint : request.scan.constraints) {
    encode_constraint(constraint, encoder);
  }
  encoder.write_number<std::uint32_t>(request.scan.shards.size());
  for (std::size_t index = 0; index < request.scan.shards.size(); ++index) {
    encode_shard_descriptor(request.scan.shards[index], encoder);
    encoder.write_number<ExpectedRead>(request.scan.get_expected_read(index));
  }
  return encoder.take_bytes();
}

Result<ReadRequest> decode_read_request(ByteSpan bytes) {
  BinaryDecoder decoder(bytes);
  if (const auto version = decoder.read_number<std::uint8_t>();
      version != kProtocolVersion || bytes.size() > kMaxReadRequestBytes) {
    return make_error(ErrorCode::invalid_argument,
                      "read request has version={} and size={}, expected {} and at most {}",
                      version, bytes.size(), kProtocolVersion, kMaxReadRequestBytes);
  }
  ReadRequest request;
  request.region = decode_region(decoder);
  request.first_item_index = decoder.read_number<std::int64_t>();
  request.max_reply_bytes = decoder.read_number<std::uint32_t>();
  request.scan.constraints = decode_list(decoder, decode_constraint);
  for (auto count = decoder.read_number<std::uint32_t>(); count > 0; --count) {
    NEARCUT_ASSIGN_OR_RETURN(request.scan.shards.emplace_back(), decode_shard_descriptor(decoder));
    request.scan.expected_reads.push_back(decoder.read_number<ExpectedRead>());
  }
  if (decoder.is_truncated() || decoder.get_remaining_bytes() > 0 || !is_consistent(request)) {
    return make_error(ErrorCode::invalid_argument,
                      "malformed read request: size={} shard_count={} first_item_index={} "
                      "max_reply_bytes={}",
                      bytes.size(), request.scan.shards.size(), request.first_item_index,
                      request.max_reply_bytes);
  }
  return request;
}

std::size_t get_read_reply_bytes(std::size_t item_count, std::size_t payload_bytes) {
  return sizeof(ReplyHeader) + item_count * kItemHeaderBytes + payload_bytes + kCodecPaddingBytes;
}

ReadReplyWriter::ReadReplyWriter(std::size_t max_reply_bytes)
    : reply_(max_reply_bytes), used_bytes_(sizeof(ReplyHeader)) {}

bool ReadReplyWriter::has_space(std::size_t item_bytes) const {
  return used_bytes_ + kItemHeaderBytes + item_bytes + kCodecPaddingBytes <= reply_.size();
}

std::byte* ReadReplyWriter::add_item(ChunkForm form, ChunkScope scope, std::size_t byte_count) {
  const std::uint32_t item_header =
      (byte_count << kEnumBitCount | static_cast<std::uint32_t>(scope)) << kEnumBitCount |
      static_cast<std::uint32_t>(form);
  std::memcpy(reply_.data() + used_bytes_, &item_header, kItemHeaderBytes);
  used_bytes_ += kItemHeaderBytes + byte_count;
  return reply_.data() + used_bytes_ - byte_count;
}

Block ReadReplyWriter::finish(const ReadStatistics& statistics) {
  std::memset(reply_.data() + used_bytes_, 0, kCodecPaddingBytes);
  reply_.truncate(used_bytes_ + kCodecPaddingBytes);
  auto* header = new (reply_.data()) ReplyHeader{
      0, statistics.read_bytes, statistics.decompressed_bytes, statistics.skipped_bytes};
  header->checksum = compute_reply_checksum(reply_);
  return std::move(reply_);
}

Result<ReadReply> ReadReply::open(Block bytes, ReadStatistics& statistics) {
  const auto* header = reinterpret_cast<const ReplyHeader*>(bytes.data());
  const std::size_t overhead_bytes = get_read_reply_bytes(0, 0);
  if (bytes.size() < overhead_bytes || header->checksum != compute_reply_checksum(bytes)) {
    return make_error(ErrorCode::data_loss, "read reply of {} bytes fails its checksum",
                      bytes.size());
  }
  statistics.read_bytes += header->read_bytes;
  statistics.decompressed_bytes += header->decompressed_bytes;
  statistics.skipped_bytes += header->skipped_bytes;
  ReadReply reply;
  reply.items_ =
      BinaryDecoder(bytes.get_bytes().subspan(sizeof(ReplyHeader), bytes.size() - overhead_bytes));
  reply.bytes_ = std::move(bytes);
  return reply;
}

Result<EncodedChunk> ReadReply::read_item() {
  const auto item_header = items_.read_number<std::uint32_t>();
  const auto form = static_cast<ChunkForm>(item_header % (1 << kEnumBitCount));
  const auto scope = static_cast<ChunkScope>((item_header >> kEnumBitCount) % (1 << kEnumBitCount));
  const ByteSpan bytes = items_.read_bytes(item_header >> 2 * kEnumBitCount);
  if (items_.is_truncated() || form > ChunkForm::cropped) {
    return make_error(ErrorCode::data_loss, "malformed read reply: item_header={:08x}",
                      item_header);
  }
  return EncodedChunk{form, bytes, scope};
}

}  // namespace nearcut
