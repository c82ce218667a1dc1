#include "replica/mount_records.h"

#include <algorithm>
#include <sstream>

#include "disk/disk_file.h"
#include "disk/mount_point.h"

namespace nearcut {
namespace {

/// A value is "FILE_SYSTEM_COUNT LABEL". Outside kCatalogPrefix, because only its node reads it.
constexpr std::string_view kMountPrefix = "mounts/v1/";

Result<std::int64_t> count_file_systems(Disk& disk) {
  return disk.run_request(DiskAccess::read, [path = disk.get_path()]() -> Result<std::int64_t> {
    std::vector<dev_t> devices = list_path_devices(path);
    return std::ranges::unique(devices).begin() - devices.begin();
  });
}

Status mark_bare_mount_point(Disk& disk) {
  NEARCUT_RETURN_IF_ERROR(disk.run_request(DiskAccess::sync, [path = disk.get_path()] {
    return write_file_atomically(path / kMountPointFile, "");
  }));
  // Without its label the directory is attached again, which the marker prevents.
  NEARCUT_RETURN_IF_ERROR(delete_entry(disk, disk.get_path() / kLabelFile));
  return {};
}

}  // namespace

Status verify_mounts(EtcdClient& etcd, const std::string& node_id, const DiskSet& disks) {
  for (Disk* disk : disks.list_healthy_disks()) {
    const std::string key =
        fmt::format("{}{}/{}", kMountPrefix, node_id, disk->get_path().string());
    const std::string label = disk->get_directory().get_label();
    NEARCUT_ASSIGN_OR_RETURN(const std::int64_t count, count_file_systems(*disk));
    NEARCUT_ASSIGN_OR_RETURN(const auto entry, etcd.get_key(key));
    const std::string recorded = entry ? entry->value : "";
    std::int64_t recorded_count = 0;
    std::istringstream(recorded) >> recorded_count;
    const bool is_bare = count < recorded_count && !recorded.ends_with(label);
    if (is_bare) {
      NEARCUT_RETURN_IF_ERROR(mark_bare_mount_point(*disk));
    }
    // Also for a bare mount point, so that deleting the marker permits its use.
    if (const std::string value = fmt::format("{} {}", count, label); value != recorded) {
      NEARCUT_RETURN_IF_ERROR(etcd.put_key(key, value));
    }
    if (is_bare) {
      return make_error(ErrorCode::not_found, "the file system of '{}' is not mounted",
                        disk->get_path().string());
    }
  }
  return {};
}

}  // namespace nearcut
