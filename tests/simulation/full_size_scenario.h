#pragma once

#include <cstdint>

#include "simulation/performance_scenarios.h"

namespace nearcut::simulation {

/// The 40 uneven main jobs of the full-size measurement, on one-core storage nodes of unequal
/// speed, with the real placement map. The archive has 4.5 tiles per storage node.
struct UnevenLoad {
  std::uint64_t seed = 1;
  std::size_t storage_node_count = 400;
  std::int64_t day_count = 10'304;
  int timer_factor = 1;
  /// The processors are then the limit.
  bool has_fast_disks = false;
  /// A job that would cover fewer runs at full size has a task per segment, as in the planner.
  std::int64_t min_run_count = 1024;
};

/// docs/internals/simulation.md describes the figures. Returns a violation as ErrorCode::internal.
[[nodiscard]] Result<Figures> measure_uneven_load(const UnevenLoad& load);

}  // namespace nearcut::simulation
