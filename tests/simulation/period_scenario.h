#pragma once

#include "simulation/performance_scenarios.h"

namespace nearcut::simulation {

/// Runs means of the 20 TB archive in eight partitions, with each division into tasks in turn.
/// docs/internals/simulation.md describes the figures. Returns a violation as ErrorCode::internal.
[[nodiscard]] Result<Figures> measure_period_means(const ScenarioSize& size);

}  // namespace nearcut::simulation
