#include "schedule/worker/scan_queue.h"

#include <algorithm>

namespace nearcut::schedule {

void ScanQueue::add_attempt(WorkerAttempt& attempt, Time now) {
  if (const auto key = attempt.get_scan_key()) {
    Group& group = groups_[*key];
    group.attempts.push_back(&attempt);
    group.enqueue_times.push_back(now);
  }
}

void ScanQueue::remove_attempt(const WorkerAttempt& attempt) {
  const auto key = attempt.get_scan_key();
  if (!key) {
    return;
  }
  auto& [attempts, enqueue_times] = groups_.at(*key);
  const auto index = std::ranges::find(attempts, &attempt) - attempts.begin();
  attempts.erase(attempts.begin() + index);
  enqueue_times.erase(enqueue_times.begin() + index);
  if (attempts.empty()) {
    groups_.erase(*key);
  }
}

WorkerAttempt* ScanQueue::find_longest_waiting(
    Time now, const std::function<bool(const WorkerAttempt&)>& is_eligible) const {
  WorkerAttempt* selected = nullptr;
  Time longest_time{};
  for (const auto& [key, group] : groups_) {
    Time waiting_time{};
    for (const Time enqueue_time : group.enqueue_times) {
      waiting_time += now - enqueue_time;
    }
    if (waiting_time <= longest_time) {
      continue;
    }
    const auto match = std::ranges::find_if(
        group.attempts, [&](const WorkerAttempt* attempt) { return is_eligible(*attempt); });
    if (match != group.attempts.end()) {
      selected = *match;
      longest_time = waiting_time;
    }
  }
  return selected;
}

}  // namespace nearcut::schedule
