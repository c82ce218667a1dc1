#include "disk/disk_usage.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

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

bool has_unreserved_space(const DiskUsage& usage, std::uint64_t byte_count) {
  // A file system without a size limit reports a capacity of 0.
  return usage.capacity_bytes == 0 ||
         usage.available_bytes >= get_reserved_bytes(usage) + byte_count;
}

bool are_disks_full(const DiskSet& disks) {
  const std::vector<Disk*> healthy_disks = disks.list_healthy_disks();
  return !healthy_disks.empty() && std::ranges::all_of(healthy_disks, [](const Disk* disk) {
    return !has_unreserved_space(disk->get_directory().get_usage(), kDiskPieceBytes);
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

Result<std::filesystem::path> choose_temporary_directory(const DiskSet& disks) {
  NEARCUT_ASSIGN_OR_RETURN(const Disk* emptiest_disk, disks.find_healthy_disk());
  for (const Disk* disk : disks.list_healthy_disks()) {
    if (disk->get_directory().get_usage().available_bytes >
        emptiest_disk->get_directory().get_usage().available_bytes) {
      emptiest_disk = disk;
    }
  }
  return emptiest_disk->get_path();
}

Status overwrite_file(const std::filesystem::path& path, std::string_view contents) {
  const Result<File> file = File::open(path, O_WRONLY);
  if (!file && file.error().code != ErrorCode::not_found) {
    return tl::make_unexpected(file.error());
  }
  if (!file) {
    return make_error(ErrorCode::resource_exhausted, "cannot create '{}': No space left on device",
                      path.string());
  }
  const auto truncate_file = [&](std::uint64_t size) {
    return ::ftruncate(file->get_descriptor(), static_cast<off_t>(size)) == 0
               ? Status{}
               : make_errno_error("truncate", path);
  };
  NEARCUT_ASSIGN_OR_RETURN(const std::uint64_t old_size, file->get_size());
  const ByteSpan bytes = as_byte_span(contents);
  const std::size_t common_size = std::min<std::uint64_t>(old_size, bytes.size());
  if (Status status = file->write_at(common_size, bytes.subspan(common_size)); !status) {
    NEARCUT_RETURN_IF_ERROR(truncate_file(old_size));
    return status;
  }
  NEARCUT_RETURN_IF_ERROR(file->write_at(0, bytes.first(common_size)));
  NEARCUT_RETURN_IF_ERROR(truncate_file(bytes.size()));
  return file->sync();
}

}  // namespace nearcut
