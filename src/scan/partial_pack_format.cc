#include "scan/partial_pack_format.h"

#include <cmath>

#include "base/hash.h"
#include "storage/binary_encoding.h"

namespace nearcut {
namespace {

constexpr std::string_view kMagic = "nearcut partials 1";

static_assert(sizeof(PackRecord) + sizeof(std::uint32_t) == kPackRecordBytes);

std::string append_checksum(BinaryEncoder encoder) {
  encoder.write_number<std::uint32_t>(compute_crc32c(encoder.get_bytes()));
  return encoder.take_bytes();
}

}  // namespace

std::uint32_t compute_entry_checksum(const PartialKey& key, ByteSpan bytes) {
  return compute_crc32c(bytes, compute_crc32c(std::as_bytes(std::span(&key, 1))));
}

std::string encode_pack_header(const PackHeader& header) {
  BinaryEncoder encoder;
  encoder.write_text(kMagic);
  encoder.write_number<std::uint8_t>(header.has_checkpoints ? 1 : 0);
  encoder.write_number<std::uint16_t>(header.dataset_uuids.size());
  for (const std::string& uuid : header.dataset_uuids) {
    encoder.write_text(uuid);
  }
  return append_checksum(std::move(encoder));
}

std::string encode_pack_record(const PackRecord& record) {
  BinaryEncoder encoder;
  encoder.write_number<PackRecord>(record);
  return append_checksum(std::move(encoder));
}

std::optional<PackIndex> decode_pack_index(ByteSpan bytes) {
  BinaryDecoder decoder(bytes);
  const auto get_offset = [&] { return bytes.size() - decoder.get_remaining_bytes(); };
  const auto verify_checksum = [&](std::size_t begin_offset) {
    const std::uint32_t checksum = compute_crc32c(bytes.first(get_offset()).subspan(begin_offset));
    return decoder.read_number<std::uint32_t>() == checksum && !decoder.is_truncated();
  };
  if (decoder.read_text() != kMagic) {
    return std::nullopt;
  }
  PackIndex index;
  index.header.has_checkpoints = decoder.read_number<std::uint8_t>() != 0;
  index.header.dataset_uuids.resize(decoder.read_number<std::uint16_t>());
  for (std::string& uuid : index.header.dataset_uuids) {
    uuid = decoder.read_text();
  }
  if (!verify_checksum(0)) {
    return std::nullopt;
  }
  while (decoder.get_remaining_bytes() >= kPackRecordBytes) {
    const std::size_t offset = get_offset();
    const auto record = decoder.read_number<PackRecord>();
    if (verify_checksum(offset) && std::isfinite(record.location.saved_bytes)) {
      index.records.push_back(record);
    }
  }
  index.byte_count = get_offset();
  return index;
}

}  // namespace nearcut
