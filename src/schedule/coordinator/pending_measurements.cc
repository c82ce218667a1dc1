#include "schedule/coordinator/pending_measurements.h"

namespace nearcut::schedule {

void PendingMeasurements::add_task(TaskId task, Stages stages, Time deadline) {
  if (!stages.is_first_measured || !stages.is_last_measured) {
    entries_[task] = {stages, deadline};
  }
}

void PendingMeasurements::add_measurement(const wire::Measurement& measurement) {
  const auto input = static_cast<WorkInput>(measurement.input());
  const auto entry = entries_.find({measurement.segment_id(), measurement.task_index()});
  // Failed work has no stages, and a root has the id of its first task.
  if (entry == entries_.end() || measurement.stages().empty() || input == WorkInput::root_partial) {
    return;
  }
  Stages& stages = entry->second.stages;
  stages.is_first_measured |= input == WorkInput::segments;
  stages.is_last_measured |=
      static_cast<WorkOutput>(measurement.output()) != WorkOutput::cut_stream;
  if (stages.is_first_measured && stages.is_last_measured) {
    entries_.erase(entry);
  }
}

void PendingMeasurements::remove_expired_tasks(Time now) {
  std::erase_if(entries_, [&](const auto& entry) { return entry.second.deadline <= now; });
}

}  // namespace nearcut::schedule
