#pragma once

#include <cstdint>
#include <memory>

#include "base/file.h"
#include "storage/read_meter.h"
#include "storage/shard_format.h"

namespace nearcut {

/// An open shard with its validated header and index. Thread-safe.
class ShardFile {
 public:
  [[nodiscard]] const ShardMetadata& get_metadata() const { return metadata_; }
  [[nodiscard]] std::uint64_t get_size() const { return size_; }

  /// Reads raw bytes, under the store's rate limit.
  [[nodiscard]] Status read_at(std::uint64_t offset, MutableByteSpan destination) const;

  /// Returns read_at() as an input for verify_shard() or ShardWriter::add_shards(). This object
  /// must outlive it.
  [[nodiscard]] ShardInput get_input() const;

 private:
  File file_;
  std::uint64_t size_;
  ReadMeter* read_meter_;
  ShardMetadata metadata_;
};

}  // namespace nearcut
