#pragma once

#include <map>
#include <set>
#include <vector>

#include "ingest/cell_messages.pb.h"
#include "job/detached/result_target.h"

namespace nearcut {

enum class SegmentState : std::uint8_t {
  /// Each of its cells is in a shard, or on the replica that has the most cells of that shard.
  stored,
  missing,
  /// It is missing, and cannot be read or stored until a storage node returns.
  blocked,
};

/// The cursor of a detached job, which follows from what the storage nodes have.
struct StoredProgress {
  /// By tile index.
  std::vector<SegmentState> segment_states;
  /// The shards of which no holder has a file.
  std::int64_t unwritten_shard_count = 0;
  /// True if a node without an error has all cells of a shard, but not yet its file.
  bool is_assembling = false;
  /// The replicas of the unwritten shards of which no replica has answered.
  std::set<NodeId> awaited_node_ids;
  /// The first CellListing::error_message, with its node.
  std::string error_message;

  [[nodiscard]] std::int64_t count_segments(SegmentState state) const;
};

/// `listings` has the nodes that have answered. Performs no I/O.
[[nodiscard]] StoredProgress compute_stored_progress(const ResultTarget& target,
                                                     const Tiling& result_tiling,
                                                     const PlacementMap& map,
                                                     const std::map<NodeId, CellListing>& listings);

}  // namespace nearcut
