#pragma once

#include <cstdint>
#include <memory>

#include "disk/disk_file.h"
#include "storage/read_meter.h"
#include "storage/shard_format.h"

namespace nearcut {

/// An open shard with its validated header and index. Thread-safe.
class ShardFile {
 public:
  /// Reads the metadata of `file`. `read_meter` must outlive the result.
  [[nodiscard]] static Result<std::shared_ptr<const ShardFile>> open(DiskFile file,
                                                                     ReadMeter& read_meter);

  /// Returns the memory of an open shard, with an allowance for its descriptor and path.
  [[nodiscard]] static std::size_t get_memory_bytes(std::size_t chunk_count) {
    return kKibibyte + chunk_count * sizeof(ChunkEntry);
  }

  [[nodiscard]] const ShardMetadata& get_metadata() const { return metadata_; }
  [[nodiscard]] std::uint64_t get_size() const { return file_.get_size(); }

  [[nodiscard]] const DiskFile& get_file() const { return file_; }

  /// Reads raw bytes, under the store's rate limit.
  [[nodiscard]] Status read_at(std::uint64_t offset, MutableByteSpan destination) const;

  /// Returns read_at() with read-ahead, for a reader of the whole file. This object must outlive
  /// the result.
  [[nodiscard]] ShardInput get_input() const;

 private:
  ShardFile(DiskFile file, ReadMeter& read_meter)
      : file_(std::move(file)), read_meter_(&read_meter) {}

  DiskFile file_;
  ReadMeter* read_meter_;
  ShardMetadata metadata_;
};

}  // namespace nearcut
