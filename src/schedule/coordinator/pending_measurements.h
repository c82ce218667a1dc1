#pragma once

#include <map>

#include "schedule/scheduler_context.h"

namespace nearcut::schedule {

/// The finished tasks of a job whose measurements have not arrived. A combiner's report of a
/// partial can overtake the report of the node that computed it.
class PendingMeasurements {
 public:
  /// Two nodes measure the stages of a task that is cut.
  struct Stages {
    bool is_first_measured = false;
    bool is_last_measured = false;
  };

  /// Awaits the unmeasured `stages` until `deadline`, since their node may have failed.
  void add_task(TaskId task, Stages stages, Time deadline);
  void add_measurement(const wire::Measurement& measurement);
  void remove_expired_tasks(Time now);
  [[nodiscard]] bool has_tasks() const { return !entries_.empty(); }

 private:
  struct Entry {
    Stages stages;
    Time deadline{};
  };

  std::map<TaskId, Entry> entries_;
};

}  // namespace nearcut::schedule
