#include "simulation/tuning.h"

#include <algorithm>
#include <functional>

namespace nearcut::simulation {
namespace {

SchedulerTuning scale_each_timeout(const std::function<double()>& get_factor) {
  SchedulerTuning tuning;
  for (SchedulerTuning::Milliseconds* duration :
       {&tuning.heartbeat_timeout, &tuning.speed_averaging_time, &tuning.latency_averaging_time,
        &tuning.link_exclusion_time, &tuning.min_hedge_delay, &tuning.initial_hedge_delay,
        &tuning.task_move_delay, &tuning.task_overdue_timeout, &tuning.slow_combiner_timeout,
        &tuning.merge_timeout, &tuning.min_result_stall_timeout, &tuning.max_result_stall_timeout,
        &tuning.oldest_result_stall_timeout, &tuning.cut_stream_stall_timeout,
        &tuning.orphan_stall_timeout, &tuning.coordinator_timeout,
        &tuning.session_keep_alive_interval, &tuning.session_timeout,
        &tuning.plan_retention_time}) {
    *duration = std::chrono::ceil<SchedulerTuning::Milliseconds>(*duration * get_factor());
  }
  return tuning;
}

}  // namespace

SchedulerTuning scale_timeouts(double factor) {
  return scale_each_timeout([factor] { return factor; });
}

SchedulerTuning draw_tuning(RandomSource& random) {
  SchedulerTuning tuning = scale_each_timeout([&] { return random.draw_choice({0.25, 1.0, 2.0}); });
  tuning.min_result_stall_timeout =
      std::min(tuning.min_result_stall_timeout, tuning.max_result_stall_timeout);
  tuning.session_keep_alive_interval =
      std::min(tuning.session_keep_alive_interval, tuning.session_timeout / 3);
  // These make most nodes slow and replace combiners often, which the defaults seldom do.
  tuning.slow_node_factor = random.draw_choice({1.05, 2.5});
  tuning.slow_combiner_timeout /= random.draw_choice({1, 20});
  tuning.merge_timeout /= random.draw_choice({1, 2000});
  tuning.late_response_factor = random.draw_choice({0.5, 2.0, 8.0});
  tuning.hedge_duration_factor = random.draw_choice({0.5, 2.5});
  tuning.small_hedge_fraction = random.draw_choice({0.0, 1.0});
  tuning.large_hedge_fraction = random.draw_choice({0.0, 1.0});
  tuning.gateway_hedge_burst_count = random.draw_choice({0.0, 32.0});
  tuning.job_hedge_burst_count = random.draw_choice({0.0, 20.0});
  tuning.task_overdue_factor = random.draw_choice({2, 10});
  tuning.max_gateway_partial_bytes *= random.draw_choice({0, 1, 16});
  return tuning;
}

}  // namespace nearcut::simulation
