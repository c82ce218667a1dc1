#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

namespace nearcut {

/// The scheduler's timeouts and thresholds. They affect only speed: the simulation draws them at
/// random and expects the same results. journal/design/tail-latency.md and
/// journal/design/dispatch.md explain the defaults.
struct SchedulerTuning {
  using Milliseconds = std::chrono::milliseconds;

  // Failure detection.

  /// A peer that answers nothing for this long loses its tasks. Slow round trips extend it.
  Milliseconds heartbeat_timeout{250};
  /// A node is slow if its filters take this multiple of their time on the job's other nodes.
  double slow_node_factor = 2.5;
  /// The time in which the weight of a measurement of a peer falls to 1 / e.
  Milliseconds speed_averaging_time{500};
  Milliseconds latency_averaging_time{2000};
  /// How long a job avoids a node after its first broken link. Each further one doubles it.
  Milliseconds link_exclusion_time{4000};

  // Hedging.

  /// A response or a small query's task is late after this multiple of the 90th percentile of
  /// recent ones, and at least `min_hedge_delay`.
  double late_response_factor = 2;
  Milliseconds min_hedge_delay{20};
  /// Applies to the tasks of small queries until enough of them have been measured.
  Milliseconds initial_hedge_delay{1000};
  /// An idle node repeats a large query's task that has run this multiple of the time that it would
  /// need.
  double hedge_duration_factor = 2.5;
  /// A gateway hedges at most these fractions of its tasks, plus a burst. One large query has the
  /// smaller burst.
  double small_hedge_fraction = 0.05;
  double large_hedge_fraction = 0.02;
  double gateway_hedge_burst_count = 32;
  double job_hedge_burst_count = 2;
  /// A queued task can move after this time even if its node reports a free slot.
  Milliseconds task_move_delay{250};
  /// A task is hedged or moved, whatever the budget and load, after this time and this multiple of
  /// its expected duration.
  Milliseconds task_overdue_timeout{2500};
  int task_overdue_factor = 10;
  /// The segments of a combiner move if it is this far behind and slow, or if a merge takes
  /// `merge_timeout`. Each move of a job doubles both.
  Milliseconds slow_combiner_timeout{100};
  Milliseconds merge_timeout{10'000};
  /// A small query whose partials total at most this much combines them on its gateway.
  std::size_t max_gateway_partial_bytes = std::size_t{1} << 20U;

  // Eviction of work whose output is stalled, while other work lacks memory.

  /// Result work may stall for a multiple of its run time, within these limits.
  Milliseconds min_result_stall_timeout{125};
  Milliseconds max_result_stall_timeout{500};
  Milliseconds oldest_result_stall_timeout{2000};
  Milliseconds cut_stream_stall_timeout{5000};
  Milliseconds orphan_stall_timeout{1500};

  // Expiry.

  /// A node starts no large work of a coordinator that has been silent for this long.
  Milliseconds coordinator_timeout{500};
  /// A session without commands ends after `session_timeout`.
  Milliseconds session_keep_alive_interval{1500};
  Milliseconds session_timeout{5000};
  /// A job without a session keeps its plan, and the stalled work that uses it, for this long.
  Milliseconds plan_retention_time{2000};
};

}  // namespace nearcut
