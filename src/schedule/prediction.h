#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "schedule/job_description.h"

namespace nearcut {

/// The capacity that a prediction assumes. Placement itself uses none of these rates.
struct ClusterCapacity {
  /// The storage nodes that hold input of the query, and their CPU permits in total.
  std::size_t storage_node_count = 1;
  std::size_t storage_thread_count = 1;
  std::size_t compute_thread_count = 1;
  double disk_bytes_per_second_per_node = 1e9;
  /// Between all storage nodes and all compute nodes.
  double link_bytes_per_second = 1.25e9;
  double client_link_bytes_per_second = 1.25e9;
};

struct ResourceTime {
  /// "disk", "storage_cpu", "link", "compute_cpu" or "client_link".
  std::string resource;
  double seconds = 0;
};

struct PlacementPrediction {
  /// Where each stage of the first tasks runs; never Placement::automatic.
  std::vector<Placement> stage_placements;
  /// The cut index (see ChainProfile) of tasks whose preferred nodes have no CPU to spare.
  std::optional<std::size_t> overflow_cut_index;
  /// The bytes between storage and compute nodes.
  std::uint64_t link_bytes = 0;
  /// The smallest SchedulerOptions::combine_pool_bytes that the first result segment needs.
  std::size_t combine_memory_bytes = 0;
  /// Sorted by descending time: the first is the bottleneck.
  std::vector<ResourceTime> resource_times;
};

/// Returns the placement with which a job starts, from its declared sizes and costs.
[[nodiscard]] PlacementPrediction predict_placement(const JobDescription& description,
                                                    const ClusterCapacity& capacity);

}  // namespace nearcut
