#include "disk/state_file.h"

#include "disk/disk_file.h"

namespace nearcut {

Status write_state_files(const DiskSet& disks, std::string_view name, const std::string& contents) {
  Status result = make_error(ErrorCode::unavailable, "no healthy disk can store '{}'", name);
  for (Disk* disk : disks.list_healthy_disks()) {
    Status status = disk->run_request(DiskAccess::sync, [path = disk->get_path() / name, contents] {
      return write_file_atomically(path, contents);
    });
    if (!result) {
      result = std::move(status);
    }
  }
  return result;
}

std::vector<std::string> read_state_files(const DiskSet& disks, std::string_view name) {
  std::vector<std::string> files;
  for (Disk* disk : disks.list_healthy_disks()) {
    if (Result<std::string> contents = read_file(*disk, disk->get_path() / name)) {
      files.push_back(*std::move(contents));
    }
  }
  return files;
}

}  // namespace nearcut
