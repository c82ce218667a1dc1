#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "schedule/job_description.h"
#include "schedule/link_estimator.h"

namespace nearcut {

/// The capacity on which a prediction is based.
struct ClusterCapacity {
  /// The storage nodes that hold input of the query, and their CPU permits in total.
  std::size_t storage_node_count = 1;
  std::size_t storage_thread_count = 1;
  std::size_t compute_thread_count = 1;
  LinkEstimate link;
  /// Absent if it has not been measured.
  std::optional<double> client_link_bytes_per_second;
};

struct ResourceTime {
  /// "disk", "storage_cpu", "link", "compute_cpu" or "client_link".
  std::string resource;
  double seconds = 0;
  /// Absent if `seconds` follows from an assumed rate or from declared costs.
  std::optional<double> measured_bytes_per_second;
};

struct PlacementPrediction {
  /// Where each stage of the first tasks runs; never Placement::automatic.
  std::vector<Placement> stage_placements;
  /// The bytes between storage and compute nodes.
  std::uint64_t link_bytes = 0;
  /// Sorted by descending time: the first is the bottleneck.
  std::vector<ResourceTime> resource_times;
};

/// Returns the placement with which a job starts, from its declared sizes and costs.
[[nodiscard]] PlacementPrediction predict_placement(const JobDescription& description,
                                                    const ClusterCapacity& capacity,
                                                    const StoredRatios& stored_ratios = {});

/// Returns the tasks whose stored size should be known before the job starts: all of them if the
/// best cut depends on it and the job is too short to learn it from finished tasks, or else none.
/// `chunk_bytes` is the uncompressed size of the job's chunks.
[[nodiscard]] std::vector<TaskId> list_tasks_to_measure(const JobDescription& description,
                                                        double chunk_bytes);

}  // namespace nearcut
