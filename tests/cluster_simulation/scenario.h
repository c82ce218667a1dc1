#pragma once

#include <cstdint>

namespace nearcut::cluster_simulation {

enum class ScenarioKind : std::uint8_t {
  /// Single or overlapping faults of all kinds.
  mixed,
  /// Overlapping faults, one of which forks the catalog.
  forked_catalog,
  /// As many machines fail together as the guarantees allow for the seed's racks and replicas.
  bursts,
};

/// Runs the cluster, the workload and the faults of `seed`, prints the report and ends the process.
[[noreturn]] void run_seed(std::uint64_t seed, bool is_verbose, ScenarioKind kind);

}  // namespace nearcut::cluster_simulation
