#pragma once

// The view of a job that the reports of all gateways give together.

#include <string>
#include <vector>

#include "base/json.h"
#include "job/job_services.h"

namespace nearcut {

struct ClusterJob {
  JobKey key;
  /// See JobReport.
  std::string user_id;
  bool is_active = false;
  /// A JSON object (docs/reference/jobs.md). It has `query`, `statistics` and `error` only if one
  /// job id was selected.
  std::string text;
  /// From the first connection's start to the latest one's end, or to now.
  std::chrono::system_clock::time_point start_time;
  std::chrono::duration<double> duration{};
};

struct ClusterJobs {
  /// Active jobs first, then the newest.
  std::vector<ClusterJob> jobs;
  std::vector<NodeId> unreachable_gateway_ids;
};

inline constexpr std::chrono::milliseconds kGatewayTimeout{700};

/// Answers the requests of collect_jobs().
void serve_job_records(JobServices& services);

/// Merges the connections and partitions of each job. An empty member of `selector` matches all.
/// Each gateway contributes up to `max_finished_count` finished jobs. Blocks for at most
/// kGatewayTimeout.
[[nodiscard]] ClusterJobs collect_jobs(JobServices& services, const JobKey& selector,
                                       std::size_t max_finished_count);

}  // namespace nearcut
