#pragma once

#include <chrono>
#include <filesystem>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "disk/disk_set.h"
#include "disk/file_batch.h"

namespace nearcut {

/// The blob files of one node, each named by its SHA-256 digest. New ones go to the first
/// healthy disk with space. Listings and deletions skip failed disks. Thread-safe.
class BlobStore {
 public:
  explicit BlobStore(const DiskSet& disks) : disks_(disks) {}

  /// Stores `bytes` durably and resets the blob's age.
  [[nodiscard]] Status write_blob(std::string_view bytes);

  /// The two steps of write_blob(), for many blobs that share their syncs.
  [[nodiscard]] Status stage_blob(std::string_view bytes, FileBatch& batch);
  /// Afterwards, the blobs of other threads that read_blob() has returned are durable too.
  [[nodiscard]] Status commit_blobs(FileBatch& batch);

  /// Returns an error unless a readable disk has the intact blob.
  [[nodiscard]] Result<std::string> read_blob(const std::string& blob_id) const;

  /// Returns whether a healthy disk has the intact blob.
  [[nodiscard]] bool contains_blob(const std::string& blob_id) const;

  /// Makes the next read of the blob access the device.
  void evict_cached_pages(const std::string& blob_id) const;

  /// Returns the ids that begin with `prefix`, sorted.
  [[nodiscard]] std::vector<std::string> list_blob_ids(std::string_view prefix = {}) const;

  /// Deletes a blob that no record needed at `check_time`. One that was written since, or shortly
  /// before, is kept, because its record may follow. Returns whether it deleted the blob.
  bool delete_unused_blob(const std::string& blob_id, std::filesystem::file_time_type check_time);

 private:
  const DiskSet& disks_;
  /// Makes the age check and the deletion atomic.
  std::mutex mutex_;
};

}  // namespace nearcut
