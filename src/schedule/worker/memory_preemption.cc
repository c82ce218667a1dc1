#include "schedule/worker/memory_preemption.h"

#include <algorithm>

namespace nearcut::schedule {
namespace {

/// Work that ends sooner than this frees its memory without a loss.
constexpr Time kMinVictimAge = std::chrono::seconds(2);
/// The same for a user's only work, whose preemption leaves that user without progress.
constexpr Time kMinOnlyVictimAge = std::chrono::seconds(5);
/// Outlasts the gaps between the tasks of the user who received the memory.
constexpr Time kUserLimitDuration = std::chrono::seconds(10);

bool is_cancelled(const WorkerExecution* execution) {
  return execution->get_owner() == WorkerExecution::Owner::none;
}

const std::string& get_user_name(const WorkerExecution& execution) {
  return execution.get_job().identity->user;
}

}  // namespace

std::size_t MemoryPreemption::User::count_held_bytes() const {
  std::size_t byte_count = 0;
  for (const auto& [execution, start_time] : running_executions) {
    byte_count += is_cancelled(execution) ? 0 : execution->get_required_bytes();
  }
  return byte_count;
}

void MemoryPreemption::update_usage(WorkerExecution& execution, const ExecutionUsage& previous,
                                    const ExecutionUsage& current) {
  if (previous.is_running == current.is_running) {
    return;
  }
  auto& running = users_[get_user_name(execution)].running_executions;
  if (current.is_running) {
    running.push_back({&execution, context_.now});
    return;
  }
  running.erase(std::ranges::find(running, &execution, &RunningExecution::execution));
  if (running.empty()) {
    users_.erase(get_user_name(execution));
  }
}

WorkerExecution* MemoryPreemption::select_victim(const WorkerExecution& blocked,
                                                 std::size_t available_bytes) {
  User* largest_user = nullptr;
  std::size_t largest_user_bytes = 0;
  std::size_t blocked_user_bytes = 0;
  for (auto& [name, user] : users_) {
    for (const auto& [execution, start_time] : user.running_executions) {
      if (is_cancelled(execution) || context_.now - start_time < kMinVictimAge) {
        available_bytes += execution->get_required_bytes();
      }
    }
    if (const std::size_t held_bytes = user.count_held_bytes(); name == get_user_name(blocked)) {
      blocked_user_bytes = held_bytes;
    } else if (held_bytes > largest_user_bytes) {
      largest_user = &user;
      largest_user_bytes = held_bytes;
    }
  }
  if (largest_user == nullptr || blocked.get_required_bytes() <= available_bytes) {
    return nullptr;
  }
  const auto& running = largest_user->running_executions;
  const auto [youngest, start_time] = *std::ranges::find_if_not(
      running.rbegin(), running.rend(), is_cancelled, &RunningExecution::execution);
  const std::size_t remaining_bytes = largest_user_bytes - youngest->get_required_bytes();
  if (remaining_bytes == 0 && blocked_user_bytes == 0) {
    const Time age = context_.now - start_time;
    Time& preempted_time = youngest->get_job().preempted_time;
    // A blocked job that has lost as much is not the shorter one.
    if (age < std::max({kMinOnlyVictimAge, 2 * preempted_time, blocked.get_job().preempted_time}) ||
        blocked.get_required_bytes() > available_bytes + largest_user_bytes) {
      return nullptr;
    }
    preempted_time += age;
    return youngest;
  }
  // A user who already has work does not end up with more than the victim's, who could reverse
  // that.
  if (blocked_user_bytes > 0 &&
      remaining_bytes <= blocked_user_bytes + blocked.get_required_bytes()) {
    return nullptr;
  }
  largest_user->limit_bytes = remaining_bytes;
  largest_user->limit_end_time = context_.now + kUserLimitDuration;
  return youngest;
}

bool MemoryPreemption::exceeds_user_limit(const WorkerExecution& execution) const {
  const auto entry = users_.find(get_user_name(execution));
  return entry != users_.end() && context_.now < entry->second.limit_end_time &&
         !execution.get_job().is_small() &&
         entry->second.count_held_bytes() + execution.get_required_bytes() >
             entry->second.limit_bytes;
}

}  // namespace nearcut::schedule
