#pragma once

#include <cstdint>

namespace nearcut::cluster_simulation {

/// Runs the cluster, the workload and the faults of `seed`, prints the report and ends the process.
/// `should_fork_catalog` selects the fault fork_catalog(), which only some seeds draw.
[[noreturn]] void run_seed(std::uint64_t seed, bool is_verbose, bool should_fork_catalog);

}  // namespace nearcut::cluster_simulation
