#pragma once

#include <string>

#include "catalog/etcd_client.h"
#include "disk/disk_set.h"

namespace nearcut {

/// Records in etcd how many file systems the path of each healthy data directory crosses. A
/// directory with a new label and a lower count than its record is a bare mount point. It gets the
/// file kMountPointFile, which makes the disk fail, and the result is ErrorCode::not_found.
[[nodiscard]] Status verify_mounts(EtcdClient& etcd, const std::string& node_id,
                                   const DiskSet& disks);

}  // namespace nearcut
