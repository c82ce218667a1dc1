#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "base/periodic_task.h"
#include "job/detached/job_driver.h"
#include "job/detached/partition_service.h"

namespace nearcut {

/// Runs the detached jobs that this gateway owns. A job's id ranks the gateways, and the first one
/// that can run jobs owns it. Nothing is claimed in etcd, because two owners only waste work.
/// Thread-safe.
class JobSupervisor {
 public:
  /// `context` must outlive the supervisor.
  explicit JobSupervisor(DetachedContext& context);

  void start();
  /// The gateway's jobs must have been interrupted.
  void stop();

  /// Asks the possible owners of `jobs`, and returns their reports by job id: of two, the one that
  /// runs the job. Blocks for at most
  /// kGatewayTimeout.
  [[nodiscard]] std::map<std::string, OwnedJobReport> collect_reports(
      const std::vector<ActiveJobRecord>& jobs);

 private:
  using Clock = std::chrono::steady_clock;

  struct OwnedJob {
    OwnedJob(DetachedContext& context, ActiveJobRecord job) : driver(context, std::move(job)) {}

    JobDriver driver;
    std::stop_source stop_source;
    /// These require the mutex.
    bool is_running = false;
    Clock::time_point next_try_time;
  };

  struct Probe {
    bool is_pending = false;
    Clock::time_point next_time;
    /// Absent while the gateway reports that it can run jobs.
    std::optional<Clock::time_point> failure_time;
    std::set<std::string> stalled_job_ids;
  };

  void supervise_jobs();
  [[nodiscard]] bool is_running_elsewhere(const ActiveJobRecord& job);
  [[nodiscard]] Status prune_records();
  [[nodiscard]] Result<RpcResponse> report_jobs(const IncomingMessage& message);

  // These require the mutex.
  [[nodiscard]] bool is_owner(const std::string& job_id);
  /// Returns whether another gateway has failed for kTakeoverDelay or is stalled in the job, and
  /// asks it again.
  [[nodiscard]] bool probe_gateway(const std::string& job_id, const NodeId& gateway_id);
  void start_try(const std::shared_ptr<OwnedJob>& job);

  DetachedContext& context_;
  PartitionService partitions_{context_};
  std::mutex mutex_;
  /// Keyed by job id.
  std::map<std::string, std::shared_ptr<OwnedJob>> jobs_;
  std::map<NodeId, Probe> probes_;
  /// These two belong to `pruning_`.
  Clock::time_point pruning_time_;
  std::int64_t pruned_revision_ = 0;
  PeriodicTask supervision_;
  PeriodicTask pruning_;
  ThreadPool pool_;
};

}  // namespace nearcut
