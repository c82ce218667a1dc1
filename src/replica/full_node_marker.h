#pragma once

#include <chrono>

#include "catalog/records/data_catalog.h"
#include "catalog/records/membership.h"
#include "disk/disk_set.h"

namespace nearcut {

/// Maintains the entry of this node in PlacementMap::full_nodes. Not thread-safe.
class FullNodeMarker {
 public:
  FullNodeMarker(NodeId node_id, DataCatalog& catalog, const Membership& membership,
                 const DiskSet& disks)
      : node_id_(std::move(node_id)), catalog_(catalog), membership_(membership), disks_(disks) {}

  /// Adds the entry if `lacks_space`. Removes it after a delay, once the disks have space. The
  /// delay doubles each time, because a node that is too small for its share fills up again.
  [[nodiscard]] Status update_marker(bool lacks_space);

 private:
  using Clock = std::chrono::steady_clock;

  const NodeId node_id_;
  DataCatalog& catalog_;
  const Membership& membership_;
  const DiskSet& disks_;
  Clock::duration removal_delay_{};
  Clock::time_point removal_time_;
};

}  // namespace nearcut
