#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

#include "base/result.h"

namespace nearcut::simulation {

using Figures = std::map<std::string, double>;

struct ScenarioSize {
  /// Two thirds are storage nodes.
  std::size_t node_count = 600;
  /// Scales the number of tasks.
  double work_fraction = 1;
  /// Lengthens the tick interval and the silence timeout, since ticks and pings are most of the
  /// events of a long run.
  int timer_factor = 1;
  /// Applies to the scenarios that draw their load.
  std::uint64_t seed = 1;
};

/// Returns a violation as ErrorCode::internal.
using PerformanceScenario = Result<Figures> (*)(const ScenarioSize&);

/// docs/internals/simulation.md describes the scenarios.
[[nodiscard]] const std::map<std::string, PerformanceScenario>& get_performance_scenarios();

}  // namespace nearcut::simulation
