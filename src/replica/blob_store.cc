#include "replica/blob_store.h"

#include "base/file.h"
#include "base/hash.h"
#include "storage/shard_descriptor.h"

namespace nearcut {

Status BlobStore::write_blob(std::string_view bytes) {
  FileBatch batch;
  NEARCUT_RETURN_IF_ERROR(stage_blob(bytes, batch));
  return commit_blobs(batch);
}

Status BlobStore::stage_blob(std::string_view bytes, FileBatch& batch) {
  const std::string blob_id = compute_sha256(as_byte_span(bytes));
  const std::lock_guard lock(mutex_);
  if (std::error_code error; std::filesystem::create_directory(directory_, error)) {
    NEARCUT_RETURN_IF_ERROR(sync_directory(directory_.parent_path()));
  }
  return batch.add_file(directory_ / blob_id, bytes);
}

Status BlobStore::commit_blobs(FileBatch& batch) {
  const std::lock_guard lock(mutex_);
  return batch.commit_files();
}

Result<std::string> BlobStore::read_blob(const std::string& blob_id) const {
  NEARCUT_RETURN_IF_ERROR(validate_identifier("blob_id", blob_id));
  NEARCUT_ASSIGN_OR_RETURN(std::string bytes, read_file(directory_ / blob_id));
  if (compute_sha256(as_byte_span(bytes)) != blob_id) {
    return make_error(ErrorCode::data_loss, "blob {} is corrupt", blob_id);
  }
  return bytes;
}

std::vector<std::string> BlobStore::list_blob_ids() const {
  std::vector<std::string> ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error), end; entry != end;
       entry.increment(error)) {
    ids.push_back(entry->path().filename());
  }
  return ids;
}

bool BlobStore::delete_unused_blob(const std::string& blob_id,
                                   std::filesystem::file_time_type check_time) {
  constexpr std::chrono::minutes kGracePeriod{10};
  const std::lock_guard lock(mutex_);
  std::error_code error;
  const auto write_time = std::filesystem::last_write_time(directory_ / blob_id, error);
  return !error && check_time - write_time >= kGracePeriod &&
         std::filesystem::remove(directory_ / blob_id, error);
}

}  // namespace nearcut
