#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "schedule/coordinator/execution_table.h"

namespace nearcut::schedule {

/// The finished tasks of a job whose measurements have not arrived. A combiner's report of a
/// partial can overtake the report of the node that computed it.
class PendingMeasurements {
 public:
  /// Awaits the stages that none of the task's `executions` has measured, until `deadline`.
  void add_task(TaskId task, std::span<const Execution* const> executions, Time deadline);
  /// A task that has moved can still finish on its earlier node, whose execution is released. Such
  /// a measurement is kept until `retention_deadline`, because the task's partial may follow.
  void add_measurement(const wire::Measurement& measurement,
                       std::optional<Time> retention_deadline);
  void remove_expired_tasks(Time now);
  /// Ignores the tasks of silent nodes.
  [[nodiscard]] bool has_tasks() const;

 private:
  struct Entry {
    /// Two nodes measure the stages of a task that is cut.
    bool is_first_measured = false;
    bool is_last_measured = false;
    /// False for a retained measurement.
    bool is_awaited = false;
    std::vector<const Peer*> peers;
    Time deadline{};
  };

  std::map<TaskId, Entry> entries_;
};

}  // namespace nearcut::schedule
