#pragma once

#include <cstdint>

namespace nearcut::cluster_simulation {

/// Runs the cluster, the workload and the faults of `seed`, prints the report and ends the process.
[[noreturn]] void run_seed(std::uint64_t seed, bool is_verbose);

}  // namespace nearcut::cluster_simulation
