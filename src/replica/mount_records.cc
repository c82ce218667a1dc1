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

Status MountVerifier::verify_mounts() {
  const std::lock_guard lock(mutex_);
  const std::uint64_t epoch = disks_.get_epoch();
  if (verified_epoch_ == epoch) {
    return {};
  }
  Status status;
  bool are_records_current = true;
  for (Disk* disk : disks_.list_healthy_disks()) {
    const std::string key =
        fmt::format("{}{}/{}", kMountPrefix, node_id_, disk->get_path().string());
    const std::string label = disk->get_directory().get_label();
    NEARCUT_ASSIGN_OR_RETURN(const std::int64_t count, count_file_systems(*disk));
    NEARCUT_ASSIGN_OR_RETURN(const auto entry, etcd_.get_key(key));
    const std::string recorded = entry ? entry->value : "";
    std::int64_t recorded_count = 0;
    std::istringstream(recorded) >> recorded_count;
    if (count < recorded_count && !recorded.ends_with(label) && !bare_labels_.contains(label)) {
      NEARCUT_RETURN_IF_ERROR(mark_bare_mount_point(*disk));
      bare_labels_.insert(label);
    }
    // Also for a bare mount point, so that deleting the marker permits its use. A full etcd must
    // not prevent repairs, so the next call repeats a failed write.
    if (const std::string value = fmt::format("{} {}", count, label); value != recorded) {
      are_records_current = are_records_current && etcd_.put_key(key, value).has_value();
    }
    if (bare_labels_.contains(label)) {
      status = make_error(ErrorCode::unavailable, "the file system of '{}' is not mounted",
                          disk->get_path().string());
    }
  }
  if (status && are_records_current) {
    verified_epoch_ = epoch;
  }
  return status;
}

}  // namespace nearcut
