#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <string>

#include "executor/job_key.h"
#include "executor/scheduler_loop.h"
#include "service/context.h"

namespace nearcut {

/// Returns a serialized query_wire::JobSelector.
[[nodiscard]] std::string encode_job_selector(const JobKey& key);
/// Returns the predicate of the JobSelector in `message`. A malformed one selects no job.
[[nodiscard]] std::function<bool(const JobIdentity&)> decode_job_selector(
    const IncomingMessage& message);

/// Keeps the work of a resumed job from expiring while the job waits for its next coordinator.
class JobRetention {
 public:
  /// The arguments must outlive the object.
  JobRetention(NodeContext& context, SchedulerLoop& scheduler);

  /// Makes every node keep the job's work for as long as calls follow each other within a few
  /// seconds. Thread-safe.
  void retain_job(const JobKey& key);

 private:
  NodeContext& context_;
  /// When kRetainJob was last sent, by its header. Only recent entries are kept. Loop thread only.
  std::map<std::string, std::chrono::steady_clock::time_point> send_times_;
};

}  // namespace nearcut
