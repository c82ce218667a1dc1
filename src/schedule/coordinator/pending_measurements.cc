#include "schedule/coordinator/pending_measurements.h"

#include <algorithm>

namespace nearcut::schedule {

void PendingMeasurements::add_task(TaskId task, std::span<const Execution* const> executions,
                                   Time deadline) {
  auto retained = entries_.extract(task);
  Entry entry = retained ? std::move(retained.mapped()) : Entry();
  entry.is_awaited = true;
  entry.deadline = deadline;
  for (const Execution* execution : executions) {
    const Route& route = execution->route;
    const bool is_finished = execution->frame_count.has_value();
    entry.is_first_measured |=
        route.source == nullptr ? is_finished : execution->is_source_finished;
    entry.is_last_measured |= is_finished;
    if (!is_finished) {
      entry.peers.push_back(route.node->peer.get());
    }
    if (route.source != nullptr && !execution->is_source_finished) {
      entry.peers.push_back(route.source->peer.get());
    }
  }
  if (!entry.is_first_measured || !entry.is_last_measured) {
    entries_[task] = std::move(entry);
  }
}

void PendingMeasurements::add_measurement(const wire::Measurement& measurement,
                                          std::optional<Time> retention_deadline) {
  const auto input = static_cast<WorkInput>(measurement.input());
  // Failed work has no stages, and a root has the id of its first task.
  if (measurement.stages().empty() || input == WorkInput::root_partial) {
    return;
  }
  const TaskId task_id{measurement.segment_id(), measurement.task_index()};
  const auto entry =
      retention_deadline
          ? entries_.try_emplace(task_id, Entry{.deadline = *retention_deadline}).first
          : entries_.find(task_id);
  if (entry == entries_.end()) {
    return;
  }
  Entry& task = entry->second;
  task.is_first_measured |= input == WorkInput::segments;
  task.is_last_measured |= static_cast<WorkOutput>(measurement.output()) != WorkOutput::cut_stream;
  if (task.is_awaited && task.is_first_measured && task.is_last_measured) {
    entries_.erase(entry);
  }
}

void PendingMeasurements::remove_expired_tasks(Time now) {
  std::erase_if(entries_, [&](const auto& entry) { return entry.second.deadline <= now; });
}

bool PendingMeasurements::has_tasks() const {
  return std::ranges::any_of(entries_, [](const auto& entry) {
    return entry.second.is_awaited && std::ranges::none_of(entry.second.peers, &Peer::is_silent);
  });
}

}  // namespace nearcut::schedule
