#include "replica/blob_store.h"

#include <algorithm>
#include <set>

#include "base/hash.h"
#include "disk/disk_usage.h"
#include "storage/shard_descriptor.h"

namespace nearcut {
namespace {

constexpr std::string_view kBlobDirectory = "blobs";

std::string get_blob_path(const Disk& disk, const std::string& blob_id) {
  return disk.get_path() / kBlobDirectory / blob_id;
}

/// Earlier releases added a suffix to the names of unfinished files. Other files are not blobs.
bool starts_with_blob_id(std::string_view name) {
  constexpr std::size_t kBlobIdLength = 64;
  return std::min(name.find_first_not_of("0123456789abcdef"), name.size()) == kBlobIdLength;
}

Result<std::string> read_verified_blob(Disk& disk, const std::string& blob_id) {
  NEARCUT_RETURN_IF_ERROR(validate_identifier("blob_id", blob_id));
  NEARCUT_ASSIGN_OR_RETURN(std::string bytes, read_file(disk, get_blob_path(disk, blob_id)));
  if (compute_sha256(as_byte_span(bytes)) != blob_id) {
    return make_error(ErrorCode::data_loss, "blob {} is corrupt", blob_id);
  }
  return bytes;
}

}  // namespace

Status BlobStore::write_blob(std::string_view bytes) {
  FileBatch batch;
  NEARCUT_RETURN_IF_ERROR(stage_blob(bytes, batch));
  return commit_blobs(batch);
}

Status BlobStore::stage_blob(std::string_view bytes, FileBatch& batch) {
  const std::string blob_id = compute_sha256(as_byte_span(bytes));
  return write_to_disk_with_space(disks_, [&](Disk& disk) {
    return batch.add_file(disk, get_blob_path(disk, blob_id), bytes);
  });
}

Status BlobStore::commit_blobs(FileBatch& batch) {
  const std::lock_guard lock(mutex_);
  return batch.commit_files();
}

Result<std::string> BlobStore::read_blob(const std::string& blob_id) const {
  Error error{ErrorCode::not_found};
  for (const auto& disk : disks_.get_disks()) {
    Result<std::string> bytes = read_verified_blob(*disk, blob_id);
    if (bytes) {
      return bytes;
    }
    if (error.code == ErrorCode::not_found) {
      error = std::move(bytes.error());
    }
  }
  return tl::make_unexpected(error);
}

bool BlobStore::contains_blob(const std::string& blob_id) const {
  return std::ranges::any_of(disks_.list_healthy_disks(), [&](Disk* disk) {
    return read_verified_blob(*disk, blob_id).has_value();
  });
}

void BlobStore::evict_cached_pages(const std::string& blob_id) const {
  for (Disk* disk : disks_.list_healthy_disks()) {
    if (const Result<DiskFile> file = DiskFile::open(*disk, get_blob_path(*disk, blob_id))) {
      std::ignore = file->evict_cached_pages();
    }
  }
}

std::vector<std::string> BlobStore::list_blob_ids(std::string_view prefix) const {
  std::set<std::string> ids;
  for (Disk* disk : disks_.list_healthy_disks()) {
    std::ignore =
        visit_directory(*disk, disk->get_path() / kBlobDirectory, [&](const std::string& name) {
          if (name.starts_with(prefix) && starts_with_blob_id(name)) {
            ids.insert(name);
          }
          return Status{};
        });
  }
  return {ids.begin(), ids.end()};
}

bool BlobStore::delete_unused_blob(const std::string& blob_id,
                                   std::filesystem::file_time_type check_time) {
  constexpr std::chrono::minutes kGracePeriod{10};
  const std::lock_guard lock(mutex_);
  bool is_deleted = false;
  for (Disk* disk : disks_.list_healthy_disks()) {
    const std::string path = get_blob_path(*disk, blob_id);
    const auto is_old = [path, max_write_time = check_time - kGracePeriod]() -> Result<bool> {
      std::error_code error;
      return std::filesystem::last_write_time(path, error) <= max_write_time && !error;
    };
    if (disk->run_request(DiskAccess::read, is_old).value_or(false)) {
      is_deleted |= delete_entry(*disk, path).value_or(false);
    }
  }
  return is_deleted;
}

}  // namespace nearcut
