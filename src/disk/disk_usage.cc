#include "disk/disk_usage.h"

#include <sys/statvfs.h>

#include <algorithm>

namespace nearcut {

Result<DiskUsage> measure_disk_usage(const std::filesystem::path& directory) {
  struct statvfs status = {};
  if (::statvfs(directory.c_str(), &status) != 0) {
    return make_errno_error("measure the file system of", directory);
  }
  return DiskUsage{status.f_blocks * status.f_frsize, status.f_bavail * status.f_frsize};
}

std::uint64_t get_reserved_bytes(const DiskUsage& usage) {
  constexpr std::uint64_t kMaxReservedBytes = 256 * kMebibyte;
  constexpr std::uint64_t kCapacityDivisor = 16;
  return std::min(usage.capacity_bytes / kCapacityDivisor, kMaxReservedBytes);
}

bool are_disks_full(const DiskSet& disks) {
  const std::vector<Disk*> healthy_disks = disks.list_healthy_disks();
  return !healthy_disks.empty() && std::ranges::all_of(healthy_disks, [](const Disk* disk) {
    const DiskUsage usage = disk->get_directory().get_usage();
    return usage.available_bytes < get_reserved_bytes(usage) + kDiskPieceBytes;
  });
}

Status write_to_disk_with_space(const DiskSet& disks, const std::function<Status(Disk&)>& write) {
  NEARCUT_ASSIGN_OR_RETURN(Disk* const first_disk, disks.find_healthy_disk());
  Status status = write(*first_disk);
  for (Disk* disk : disks.list_healthy_disks()) {
    if (disk != first_disk && !status && status.error().code == ErrorCode::resource_exhausted) {
      status = write(*disk);
    }
  }
  return status;
}

}  // namespace nearcut
