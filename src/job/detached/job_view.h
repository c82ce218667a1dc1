#pragma once

// Detached jobs as users see them (docs/reference/jobs.md).

#include "job/detached/job_supervisor.h"

namespace nearcut {

/// These return ErrorCode::not_found unless the job is one of `user`, or that is an administrator.
/// An unfinished job needs no etcd unless `has_details`, which adds the query and the statistics.
[[nodiscard]] Result<Json> describe_detached_job(DetachedContext& context,
                                                 JobSupervisor& supervisor, const User& user,
                                                 const std::string& job_id, bool has_details);
/// Has no effect on a finished job.
[[nodiscard]] Status cancel_detached_job(DetachedContext& context, const User& user,
                                         const std::string& job_id);

struct DetachedJobList {
  /// The newest first.
  std::vector<Json> active_jobs;
  std::vector<Json> finished_jobs;
  /// False if etcd did not answer, so that `finished_jobs` is empty.
  bool has_history = true;
};

/// Returns the jobs that `user` may see, without details.
[[nodiscard]] DetachedJobList list_detached_jobs(DetachedContext& context,
                                                 JobSupervisor& supervisor, const User& user,
                                                 std::size_t max_finished_count);

}  // namespace nearcut
