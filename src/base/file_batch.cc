#include "base/file_batch.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/hash.h"

namespace nearcut {
namespace {

/// syncfs() also waits for the writes of other processes, so a few paths are synced one by one.
constexpr std::size_t kMinSyncfsPathCount = 32;

Status sync_file_systems(const std::set<std::string>& paths) {
  std::set<dev_t> synced_devices;
  for (const std::string& path : paths) {
    struct stat status = {};
    if (::stat(path.c_str(), &status) != 0) {
      return make_errno_error("sync", path);
    }
    if (synced_devices.insert(status.st_dev).second) {
      NEARCUT_ASSIGN_OR_RETURN(const File file, File::open(path, O_RDONLY));
      if (::syncfs(file.get_descriptor()) != 0) {
        return make_errno_error("sync the file system of", path);
      }
    }
  }
  return {};
}

}  // namespace

Status sync_paths(const std::set<std::string>& paths) {
  if (paths.size() >= kMinSyncfsPathCount) {
    return sync_file_systems(paths);
  }
  for (const std::string& path : paths) {
    NEARCUT_ASSIGN_OR_RETURN(const File file, File::open(path, O_RDONLY));
    NEARCUT_RETURN_IF_ERROR(file.sync());
  }
  return {};
}

FileBatch::~FileBatch() {
  for (const Entry& entry : entries_) {
    ::unlink(entry.temporary_path.c_str());
  }
}

Status FileBatch::add_file(const std::filesystem::path& path, std::string_view contents,
                           mode_t mode) {
  std::string temporary_path = fmt::format("{}.{}.tmp", path.string(), generate_random_hex(6));
  NEARCUT_ASSIGN_OR_RETURN(const File file,
                           File::open(temporary_path, O_WRONLY | O_CREAT | O_EXCL, mode));
  if (Status status = file.write_at(0, as_byte_span(contents)); !status) {
    ::unlink(temporary_path.c_str());
    return status;
  }
  entries_.push_back({std::move(temporary_path), path});
  return {};
}

Status FileBatch::commit_files() {
  std::set<std::string> temporary_paths;
  std::set<std::string> directories;
  for (const Entry& entry : entries_) {
    temporary_paths.insert(entry.temporary_path);
    directories.insert(std::filesystem::path(entry.path).replace_filename("."));
  }
  NEARCUT_RETURN_IF_ERROR(sync_paths(temporary_paths));
  for (const Entry& entry : entries_) {
    if (::rename(entry.temporary_path.c_str(), entry.path.c_str()) != 0) {
      return make_errno_error("replace", entry.path);
    }
  }
  entries_.clear();
  return sync_paths(directories);
}

}  // namespace nearcut
