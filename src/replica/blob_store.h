#pragma once

#include <chrono>
#include <filesystem>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_batch.h"
#include "base/result.h"

namespace nearcut {

/// The blob files of one node, each named by its SHA-256 digest. Thread-safe.
class BlobStore {
 public:
  /// `directory` is created by the first write. Its parent must exist.
  explicit BlobStore(std::filesystem::path directory) : directory_(std::move(directory)) {}

  /// Stores `bytes` durably and resets the blob's age.
  [[nodiscard]] Status write_blob(std::string_view bytes);

  /// The two steps of write_blob(), for many blobs that share their syncs.
  [[nodiscard]] Status stage_blob(std::string_view bytes, FileBatch& batch);
  /// Afterwards, the blobs of other threads that read_blob() has returned are durable too.
  [[nodiscard]] Status commit_blobs(FileBatch& batch);

  /// Returns ErrorCode::not_found or ErrorCode::data_loss unless the blob is intact.
  [[nodiscard]] Result<std::string> read_blob(const std::string& blob_id) const;

  [[nodiscard]] std::vector<std::string> list_blob_ids() const;

  /// Deletes a blob that no record needed at `check_time`. One that was written since, or shortly
  /// before, is kept, because its record may follow. Returns whether it deleted the blob.
  bool delete_unused_blob(const std::string& blob_id, std::filesystem::file_time_type check_time);

 private:
  const std::filesystem::path directory_;
  /// Makes the age check and the deletion atomic.
  std::mutex mutex_;
};

}  // namespace nearcut
