#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "schedule/worker/worker_attempt.h"

namespace nearcut::schedule {

/// Groups the queued attempts that have a scan key by that key.
class ScanQueue {
 public:
  /// Both ignore an attempt without a scan key.
  void add_attempt(WorkerAttempt& attempt, Time now);
  void remove_attempt(const WorkerAttempt& attempt);

  /// Returns the attempts with the key of `attempt`, which must be in the queue, oldest first.
  [[nodiscard]] std::span<WorkerAttempt* const> get_group(const WorkerAttempt& attempt) const {
    return groups_.at(*attempt.get_scan_key()).attempts;
  }

  /// Returns an eligible attempt of the group with the largest sum of waiting times, or nullptr.
  /// Small and recent groups are the most likely to grow, so they stay in the queue longest.
  [[nodiscard]] WorkerAttempt* find_longest_waiting(
      Time now, const std::function<bool(const WorkerAttempt&)>& is_eligible) const;

 private:
  /// The vectors have the same length.
  struct Group {
    std::vector<WorkerAttempt*> attempts;
    std::vector<Time> enqueue_times;
  };

  std::map<std::uint64_t, Group> groups_;
};

}  // namespace nearcut::schedule
