#include "schedule/coordinator/readability_check.h"

#include <algorithm>

namespace nearcut::schedule {
namespace {

/// Keeps one call of advance_check() short.
constexpr int kMaxTasksPerCall = 2048;
/// Probes read as much as the job would, which can take hours, so the check needs a deadline. A
/// short unreadable_timeout must not shorten it, since it does not make probes faster.
constexpr Time kMinCheckTimeout = std::chrono::seconds(25);
/// The interval at which the dispatcher's tasks are passed to resolve_without_probe() again.
constexpr Time kSweepInterval = std::chrono::milliseconds(100);

}  // namespace

ReadabilityCheck::ReadabilityCheck(JobContext& job,
                                   const std::vector<std::int64_t>& open_segment_ids,
                                   std::int64_t next_segment_id, Error cause)
    : job_(job),
      dispatcher_(job, *this),
      cause_(std::move(cause)),
      start_time_(job.node.now),
      open_segment_ids_(open_segment_ids.begin(), open_segment_ids.end()),
      next_segment_id_(next_segment_id) {}

void ReadabilityCheck::finish_probe(const Execution& execution,
                                    const wire::ExecutionFinished& event) {
  unreadable_ids_.insert(event.unreadable_segment_ids().begin(),
                         event.unreadable_segment_ids().end());
  --probe_count_;
  dispatcher_.finish_task(execution.subtree.get_first_task());
}

void ReadabilityCheck::fail_probe(const Execution& execution, const Session* failed_node) {
  // Probes are retried until the check's deadline.
  std::ignore = dispatcher_.fail_execution(execution, failed_node);
}

std::optional<JobOutcome> ReadabilityCheck::advance_check() {
  if (job_.node.now >= next_sweep_time_) {
    next_sweep_time_ = job_.node.now + kSweepInterval;
    for (const TaskId task : dispatcher_.list_tasks()) {
      if (resolve_without_probe(task)) {
        --probe_count_;
        dispatcher_.finish_task(task);
      }
    }
  }
  int task_count = 0;
  do {
    std::optional<TaskId> task;
    while (task_count < kMaxTasksPerCall && dispatcher_.get_free_capacity() > 0 &&
           (task = take_next_task())) {
      ++task_count;
      if (!resolve_without_probe(*task)) {
        ++probe_count_;
        dispatcher_.add_task(*task);
      }
    }
  } while (dispatcher_.dispatch_tasks());
  const bool is_finished = probe_count_ == 0 && task_count < kMaxTasksPerCall;
  return is_finished ? std::optional(build_outcome()) : std::nullopt;
}

ExecutionId ReadabilityCheck::start_task(TaskId task, const Route& route,
                                         std::uint64_t input_bytes) {
  return job_.executions.start_execution({.kind = ExecutionKind::probe,
                                          .subtree = make_leaf(task),
                                          .route = {route.node},
                                          .input_bytes = input_bytes});
}

std::optional<std::int64_t> ReadabilityCheck::take_next_segment() {
  const std::int64_t segment_count = job_.description.get_segment_count();
  while (!open_segment_ids_.empty() || next_segment_id_ < segment_count) {
    std::int64_t segment_id = 0;
    if (open_segment_ids_.empty()) {
      segment_id = next_segment_id_++;
    } else {
      segment_id = open_segment_ids_.front();
      open_segment_ids_.pop_front();
    }
    if (job_.find_first_missing_frame(segment_id)) {
      return segment_id;
    }
  }
  const auto& is_missing = job_.request.is_missing_in_other_partition;
  while (is_missing && next_other_segment_id_ < segment_count) {
    const std::int64_t segment_id = next_other_segment_id_++;
    if (is_missing(job_.description.get_tile_index(segment_id))) {
      return segment_id;
    }
  }
  return std::nullopt;
}

std::optional<TaskId> ReadabilityCheck::take_next_task() {
  while (remaining_.get_task_count() == 0) {
    const std::optional<std::int64_t> segment_id = take_next_segment();
    if (!segment_id) {
      return std::nullopt;
    }
    remaining_ = {*segment_id, 0, job_.description.get_task_count(*segment_id)};
  }
  return TaskId{remaining_.segment_id, remaining_.begin++};
}

bool ReadabilityCheck::resolve_without_probe(TaskId task) {
  const Time now = job_.node.now;
  const Time unreachable_timeout = job_.node.options.unreadable_timeout / 2;
  if (now - start_time_ < std::max(kMinCheckTimeout, unreachable_timeout)) {
    return false;
  }
  const auto is_unreachable = [&](const std::string& node_id) {
    const std::optional<Time> since = job_.sessions.get_session(node_id).peer->suspected_since;
    return since && now - *since >= unreachable_timeout;
  };
  if (std::ranges::all_of(job_.description.locate_task(task).replica_node_ids, is_unreachable)) {
    const std::vector<std::int64_t> segment_ids = job_.description.list_run_segment_ids(task);
    unreadable_ids_.insert(segment_ids.begin(), segment_ids.end());
  }
  // A task can also read other runs and datasets, which only a probe checks.
  ++unchecked_task_count_;
  return true;
}

JobOutcome ReadabilityCheck::build_outcome() const {
  const std::string limitation =
      unchecked_task_count_ == 0
          ? ""
          : fmt::format("; more segments may be unreadable: the input of {} tasks was not checked",
                        unchecked_task_count_);
  if (unreadable_ids_.empty()) {
    return {.status = make_error(cause_.code, "{}{}", cause_.message, limitation),
            .unchecked_task_count = unchecked_task_count_};
  }
  return {.status = make_error(
              ErrorCode::unreadable_segments,
              "no replica of {} input segment(s) could be read within {:g} s (last error: {}){}",
              unreadable_ids_.size(),
              std::chrono::duration<double>(job_.node.options.unreadable_timeout).count(),
              cause_.message, limitation),
          .unreadable_segment_ids = {unreadable_ids_.begin(), unreadable_ids_.end()},
          .unchecked_task_count = unchecked_task_count_};
}

}  // namespace nearcut::schedule
