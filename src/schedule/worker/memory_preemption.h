#pragma once

#include <map>
#include <string>
#include <vector>

#include "schedule/worker/worker_execution.h"

namespace nearcut::schedule {

/// Keeps one user's long-running work from holding a node's whole work pool. A user's only work
/// yields too, but only once it is twice as old as the time that its job has lost in this way, so
/// every user advances.
class MemoryPreemption {
 public:
  explicit MemoryPreemption(const SchedulerContext& context) : context_(context) {}

  void update_usage(WorkerExecution& execution, const ExecutionUsage& previous,
                    const ExecutionUsage& current);

  /// Is called at each tick at which `blocked` is next and has only `available_bytes`. Returns the
  /// execution that must be evicted for it, or nullptr.
  [[nodiscard]] WorkerExecution* select_victim(const WorkerExecution& blocked,
                                               std::size_t available_bytes);

  /// Returns true if `execution` would take back memory that its user has just lost.
  [[nodiscard]] bool exceeds_user_limit(const WorkerExecution& execution) const;

 private:
  struct RunningExecution {
    WorkerExecution* execution = nullptr;
    Time start_time{};
  };

  struct User {
    /// Omits work that has been cancelled.
    [[nodiscard]] std::size_t count_held_bytes() const;

    /// The oldest is first.
    std::vector<RunningExecution> running_executions;
    /// Applies until `limit_end_time`.
    std::size_t limit_bytes = 0;
    Time limit_end_time{};
  };

  const SchedulerContext& context_;
  /// The users that have running work.
  std::map<std::string, User> users_;
};

}  // namespace nearcut::schedule
