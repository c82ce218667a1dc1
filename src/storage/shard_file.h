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
  /// Reads the metadata of `file`, which is expected in its first `prefix_bytes`. `read_meter` must
  /// outlive the result.
  [[nodiscard]] static Result<std::shared_ptr<const ShardFile>> open(DiskFile file,
                                                                     ReadMeter& read_meter,
                                                                     std::int64_t prefix_bytes);

  /// The memory of an open shard beside that of its records, for its descriptor and path.
  static constexpr std::size_t kOverheadBytes = kKibibyte;

  /// Returns the error of the stored header if it was restored from the parity.
  [[nodiscard]] const std::optional<Error>& get_header_error() const { return header_error_; }

  [[nodiscard]] const ShardMetadata& get_metadata() const { return metadata_; }
  [[nodiscard]] std::uint64_t get_size() const { return file_.get_size(); }

  [[nodiscard]] const DiskFile& get_file() const { return file_; }

  /// Reads raw bytes, under the store's rate limit.
  [[nodiscard]] Status read_at(std::uint64_t offset, MutableByteSpan destination) const;

  /// Returns read_at() with read-ahead, for a reader of the whole file. This object must outlive
  /// the result.
  [[nodiscard]] ShardInput get_input() const;

  /// Like get_input(), through read_restored_bytes().
  [[nodiscard]] ShardInput get_restoring_input() const;

 private:
  ShardFile(DiskFile file, ReadMeter& read_meter, ShardMetadata metadata,
            std::optional<Error> header_error)
      : file_(std::move(file)),
        read_meter_(&read_meter),
        metadata_(std::move(metadata)),
        header_error_(std::move(header_error)) {}

  DiskFile file_;
  ReadMeter* read_meter_;
  ShardMetadata metadata_;
  std::optional<Error> header_error_;
};

/// Returns true for the errors after which the parity may restore the bytes.
[[nodiscard]] inline bool is_restorable(const Error& error) {
  return error.code == ErrorCode::data_loss || error.code == ErrorCode::io_error;
}

/// Returns the raw bytes of `file` for the functions of shard_parity.h, which read single sectors.
/// Evicts the cached pages, because a bad sector fails the reads of a whole large folio. Both
/// arguments must outlive the result.
[[nodiscard]] ShardInput make_sector_input(const DiskFile& file, ReadMeter& read_meter);

}  // namespace nearcut
