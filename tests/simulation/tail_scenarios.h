#pragma once

#include "simulation/performance_scenarios.h"
#include "simulation/world.h"

namespace nearcut::simulation {

/// Times a processor-bound scan while one storage node, fixed or changing, is five times slower.
[[nodiscard]] Result<Figures> run_slow_node(ClusterShape cluster);

/// Times 1,000 small queries during each kind of fault of a storage node, and on busy disks.
[[nodiscard]] Result<Figures> run_small_queries(const ClusterShape& cluster);

}  // namespace nearcut::simulation
