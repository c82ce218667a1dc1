#pragma once

#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "disk/disk_set.h"
#include "etcd/etcd_client.h"

namespace nearcut {

/// Records in etcd how many file systems the path of each healthy data directory crosses. A
/// directory with a new label and a lower count than its record is a bare mount point. It gets the
/// file kMountPointFile, which makes the disk fail. Thread-safe.
class MountVerifier {
 public:
  MountVerifier(EtcdClient& etcd, std::string node_id, const DiskSet& disks)
      : etcd_(etcd), node_id_(std::move(node_id)), disks_(disks) {}

  /// Returns ErrorCode::unavailable while a bare mount point counts as healthy. Needs etcd only
  /// after a change of the disks.
  [[nodiscard]] Status verify_mounts();

 private:
  EtcdClient& etcd_;
  const std::string node_id_;
  const DiskSet& disks_;
  std::mutex mutex_;
  std::set<std::string> bare_labels_;
  /// The DiskSet::get_epoch() at which all mounts were verified and recorded.
  std::optional<std::uint64_t> verified_epoch_;
};

}  // namespace nearcut
