#include "replica/full_node_marker.h"

#include <algorithm>

#include "base/log.h"
#include "catalog/records/placement_transactions.h"

namespace nearcut {
namespace {

constexpr std::chrono::seconds kMinRemovalDelay{30};
constexpr std::chrono::hours kMaxRemovalDelay{24};
/// The entry is removed only if this fraction of the capacity is available.
constexpr std::uint64_t kCapacityDivisor = 8;

}  // namespace

Status FullNodeMarker::update_marker(bool lacks_space) {
  if (catalog_.get_snapshot()->placement->full_nodes.contains(node_id_) == lacks_space) {
    return {};
  }
  if (const DiskUsage usage = disks_.get_usage();
      !lacks_space && (Clock::now() < removal_time_ ||
                       usage.available_bytes < usage.capacity_bytes / kCapacityDivisor)) {
    return {};
  }
  NEARCUT_RETURN_IF_ERROR(update_placement(catalog_, membership_, [&](PlacementMap& map) {
    if (lacks_space) {
      map.full_nodes.insert(node_id_);
    } else {
      map.full_nodes.erase(node_id_);
    }
    return Status{};
  }));
  if (lacks_space) {
    removal_delay_ =
        std::clamp<Clock::duration>(2 * removal_delay_, kMinRemovalDelay, kMaxRemovalDelay);
    removal_time_ = Clock::now() + removal_delay_;
    log_warning("the disks are full, so other nodes get the placement groups that move");
  }
  return {};
}

}  // namespace nearcut
