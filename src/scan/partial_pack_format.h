#pragma once

// The index file of a pack of entries (docs/internals/storage-format.md): a header, and then
// records of one size. Each has a checksum, so a record that a crash has torn costs only itself.

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "scan/partial_entry.h"

namespace nearcut {

inline constexpr std::size_t kPackRecordBytes = 96;

/// What all entries of a pack have in common, so that they can be deleted together.
struct PackHeader {
  /// Sorted.
  std::vector<std::string> dataset_uuids;
  bool has_checkpoints = false;

  auto operator<=>(const PackHeader&) const = default;
};

struct EntryLocation {
  std::uint32_t offset = 0;
  std::uint32_t byte_count = 0;
  /// The adjacent entries that have the same EntryInfo::locality_id.
  std::uint32_t locality_begin = 0;
  std::uint32_t locality_end = 0;
  /// The result of compute_entry_checksum().
  std::uint32_t checksum = 0;
  /// EntryInfo::get_saved_bytes().
  float saved_bytes = 0;
};

struct PackRecord {
  enum class Type : std::uint32_t {
    entry = 1,
    removal = 2,
    /// `location.saved_bytes` is what all reads of the pack have saved.
    usage = 3,
  };

  Type type = Type::entry;
  PartialKey key;
  EntryLocation location;
};

struct PackIndex {
  PackHeader header;
  std::vector<PackRecord> records;
  /// The offset of the next record.
  std::size_t byte_count = 0;
};

[[nodiscard]] std::uint32_t compute_entry_checksum(const PartialKey& key, ByteSpan bytes);

[[nodiscard]] std::string encode_pack_header(const PackHeader& header);
[[nodiscard]] std::string encode_pack_record(const PackRecord& record);

/// Skips invalid records. Returns nothing if the header is invalid or has another version.
[[nodiscard]] std::optional<PackIndex> decode_pack_index(ByteSpan bytes);

}  // namespace nearcut
