#pragma once

#include "schedule/tuning.h"
#include "simulation/event_queue.h"

namespace nearcut::simulation {

/// Returns the default tuning with every duration multiplied by `factor`.
[[nodiscard]] SchedulerTuning scale_timeouts(double factor);

/// Draws every value, the durations between a quarter and twice their defaults.
[[nodiscard]] SchedulerTuning draw_tuning(RandomSource& random);

}  // namespace nearcut::simulation
