#include "disk/disk_set.h"

#include <algorithm>

#include "base/hash.h"

namespace nearcut {

Result<DiskSet> DiskSet::open(const std::vector<std::filesystem::path>& directories,
                              const std::string& node_id, DiskOptions options) {
  DiskSet disks;
  Status status = make_error(ErrorCode::invalid_argument, "a node needs a data directory");
  for (const std::filesystem::path& path : directories) {
    const Status attachment =
        disks.disks_.emplace_back(std::make_unique<Disk>(path, node_id, options))->start();
    if (!attachment && attachment.error().code == ErrorCode::failed_precondition) {
      return tl::make_unexpected(attachment.error());
    }
    if (!status) {
      status = attachment;
    }
  }
  NEARCUT_RETURN_IF_ERROR(status);
  return disks;
}

DiskOptions DiskSet::choose_options(std::uint64_t node_memory_bytes, std::size_t disk_count) {
  constexpr std::size_t kMemoryDivisor = 64;
  const std::size_t disk_bytes = node_memory_bytes / kMemoryDivisor / disk_count;
  // An entry takes about a third of this.
  constexpr std::size_t kBytesPerTrackedFile = kKibibyte;
  DiskOptions options;
  options.max_running_count = std::clamp<std::size_t>(disk_bytes / (2 * kDiskPieceBytes), 2, 16);
  options.bulk_cache_fraction /= static_cast<double>(disk_count);
  options.max_tracked_file_count = disk_bytes / kBytesPerTrackedFile;
  return options;
}

std::vector<Disk*> DiskSet::list_healthy_disks() const {
  std::vector<Disk*> healthy_disks;
  for (const auto& disk : disks_) {
    if (disk->is_healthy()) {
      healthy_disks.push_back(disk.get());
    }
  }
  return healthy_disks;
}

bool DiskSet::has_stalled_reads() const {
  return std::ranges::any_of(disks_, &Disk::has_stalled_reads) ||
         std::ranges::none_of(disks_, [](const auto& disk) {
           return disk->check_access(DiskAccess::read).has_value();
         });
}

Result<Disk*> DiskSet::find_healthy_disk() const {
  Error last_error;
  for (const auto& disk : disks_) {
    const Status status = disk->check_access(DiskAccess::write);
    if (status) {
      return disk.get();
    }
    last_error = status.error();
  }
  return tl::make_unexpected(last_error);
}

std::uint64_t DiskSet::get_epoch() const {
  std::uint64_t epoch = 0;
  for (const auto& disk : disks_) {
    epoch += disk->get_epoch();
  }
  return epoch;
}

DiskUsage DiskSet::get_usage() const {
  DiskUsage total;
  std::set<dev_t> devices;
  for (const Disk* disk : list_healthy_disks()) {
    if (devices.insert(disk->get_directory().get_device()).second) {
      const DiskUsage usage = disk->get_directory().get_usage();
      total.capacity_bytes += usage.capacity_bytes;
      total.available_bytes += usage.available_bytes;
    }
    total.available_bytes =
        std::min(total.capacity_bytes, total.available_bytes + disk->get_evictable_bytes());
  }
  return total;
}

std::string DiskSet::compute_disk_id() const {
  std::string labels;
  for (const auto& disk : disks_) {
    labels += disk->get_directory().get_label();
  }
  return compute_sha256(as_byte_span(labels)).substr(0, 16);
}

}  // namespace nearcut
