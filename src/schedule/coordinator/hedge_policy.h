#pragma once

#include <optional>

#include "schedule/coordinator/job_context.h"

namespace nearcut::schedule {

/// The only execution of an unfinished task.
struct HedgeCandidate {
  const Execution& execution;
  Router::Replicas replicas;
  /// The start of the task's previous hedge, or 0.
  Time hedge_time{};
  /// True if no task of the job waits for a node.
  bool is_in_tail = false;
  /// True if other jobs determine the execution's duration, through a shared scan or link.
  bool depends_on_other_jobs = false;
};

/// Decides from measured durations when a task gets a second execution, and limits the added load.
class HedgePolicy {
 public:
  explicit HedgePolicy(JobContext& job);

  /// `execution` is the oldest execution of a task that has succeeded.
  void record_finished_task(const Execution& execution, bool is_hedged);

  /// Returns the route of a second execution if one is due. `has_demand` tells whether a node would
  /// accept one more task of the job.
  [[nodiscard]] std::optional<Route> find_hedge_route(const HedgeCandidate& candidate,
                                                      const Router::NodePredicate& has_demand);
  void record_hedge();

 private:
  [[nodiscard]] std::optional<Route> find_small_task_route(const HedgeCandidate& candidate);
  [[nodiscard]] std::optional<Route> find_large_task_route(const HedgeCandidate& candidate,
                                                           const Router::NodePredicate& has_demand);
  void record_latency(const Execution& execution, bool is_hedged);
  void record_duration(const Execution& execution);
  /// Returns the CPU time that the filters declare for the task.
  [[nodiscard]] Time get_declared_duration(const Execution& execution) const;
  /// Returns the time for which `node` would run the task, judging by the job's finished tasks.
  [[nodiscard]] Time get_expected_duration(const Execution& execution, const Session& node) const;

  JobContext& job_;
  const SchedulerTuning& tuning_;
  HedgeBudget& gateway_budget_;
  double declared_nanoseconds_per_byte_;
  /// Session::nanoseconds_per_byte over all nodes.
  double nanoseconds_per_byte_ = 0;
  /// That of the fastest finished task of a small job.
  std::optional<Time> min_latency_;
  std::int64_t finished_count_ = 0;
};

}  // namespace nearcut::schedule
