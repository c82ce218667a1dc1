#include "schedule/coordinator/input_survey.h"

#include <algorithm>

namespace nearcut::schedule {
namespace {

/// Keeps one call of advance_survey() short.
constexpr int kMaxReplicaChecksPerCall = 2048;

}  // namespace

InputSurvey::InputSurvey(JobContext& job, const std::vector<std::int64_t>& open_segment_ids,
                         std::int64_t next_segment_id, Error cause)
    : job_(job),
      dispatcher_(job, *this),
      cause_(std::move(cause)),
      deadline_(job.node.now + job.node.options.unreadable_timeout / 2),
      open_segment_ids_(open_segment_ids.begin(), open_segment_ids.end()),
      next_segment_id_(next_segment_id) {}

void InputSurvey::finish_probe(const Attempt& attempt, const wire::AttemptFinished& event) {
  unreadable_ids_.insert(event.unreadable_segment_ids().begin(),
                         event.unreadable_segment_ids().end());
  --probe_count_;
  dispatcher_.finish_task(attempt.subtree.get_first_task());
}

void InputSurvey::fail_probe(const Attempt& attempt, const Session* failed_node) {
  // The survey's deadline precedes the task's timeout.
  std::ignore = dispatcher_.fail_attempt(attempt, failed_node);
}

std::optional<JobOutcome> InputSurvey::advance_survey() {
  if (job_.node.now < deadline_) {
    do {
      std::optional<TaskId> task;
      while (dispatcher_.get_free_capacity() > 0 && (task = take_next_task())) {
        ++probe_count_;
        dispatcher_.add_task(*task);
      }
    } while (dispatcher_.dispatch_tasks());
    return probe_count_ == 0 ? std::optional(build_outcome()) : std::nullopt;
  }
  for (const TaskId task : dispatcher_.list_tasks()) {
    dispatcher_.finish_task(task);
    check_replicas(task);
  }
  for (int count = 0; count < kMaxReplicaChecksPerCall; ++count) {
    const std::optional<TaskId> task = take_next_task();
    if (!task) {
      return build_outcome();
    }
    check_replicas(*task);
  }
  return std::nullopt;
}

AttemptId InputSurvey::start_task(TaskId task, const Route& route, std::uint64_t input_bytes) {
  return job_.attempts.start_attempt({.kind = AttemptKind::probe,
                                      .subtree = make_leaf(task),
                                      .route = {route.node},
                                      .input_bytes = input_bytes});
}

std::optional<TaskId> InputSurvey::take_next_task() {
  while (remaining_.get_task_count() == 0) {
    std::int64_t segment_id = 0;
    if (!open_segment_ids_.empty()) {
      segment_id = open_segment_ids_.front();
      open_segment_ids_.pop_front();
    } else if (next_segment_id_ < job_.description.get_segment_count()) {
      segment_id = next_segment_id_++;
    } else {
      return std::nullopt;
    }
    if (job_.find_first_missing_frame(segment_id)) {
      remaining_ = {segment_id, 0, job_.description.get_task_count(segment_id)};
    }
  }
  return TaskId{remaining_.segment_id, remaining_.begin++};
}

void InputSurvey::check_replicas(TaskId task) {
  const auto is_suspected = [&](const std::string& node_id) {
    return job_.sessions.get_session(node_id).peer->suspected_since.has_value();
  };
  if (std::ranges::all_of(job_.description.locate_task(task).replica_node_ids, is_suspected)) {
    const std::vector<std::int64_t> segment_ids = job_.description.list_run_segment_ids(task);
    unreadable_ids_.insert(segment_ids.begin(), segment_ids.end());
  } else {
    ++unprobed_count_;
  }
}

JobOutcome InputSurvey::build_outcome() const {
  if (unreadable_ids_.empty()) {
    return {tl::make_unexpected(cause_)};
  }
  const std::string limitation =
      unprobed_count_ == 0
          ? ""
          : fmt::format("; the input of {} more tasks, whose nodes are reachable, was not checked",
                        unprobed_count_);
  return {
      make_error(ErrorCode::unreadable_segments,
                 "no replica of {} input segment(s) could be read within {:g} s{} (last error: {})",
                 unreadable_ids_.size(),
                 std::chrono::duration<double>(job_.node.options.unreadable_timeout).count(),
                 limitation, cause_.message),
      {unreadable_ids_.begin(), unreadable_ids_.end()}};
}

}  // namespace nearcut::schedule
