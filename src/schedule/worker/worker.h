#pragma once

#include <map>
#include <memory>
#include <string>

#include "schedule/worker/checkpoint_store.h"
#include "schedule/worker/combiner.h"
#include "schedule/worker/execution_runner.h"
#include "schedule/worker/worker_job.h"

namespace nearcut::schedule {

/// The worker's end of the sessions with all coordinators.
///
/// A session ends if any of its messages may be lost. Its finished and running work then becomes
/// saved partials and orphans, which the job's next session lists in its first report. This is the
/// only recovery path, for a broken connection as for a new coordinator.
class Worker {
 public:
  explicit Worker(SchedulerContext& context);

  /// `local_description` is the job's description if this node coordinates it.
  void handle_commands(const std::string& node_id, CoordinatorId coordinator_id,
                       const wire::Commands& commands,
                       std::shared_ptr<const JobDescription> local_description);
  void handle_frame(const std::string& node_id, CoordinatorId coordinator_id,
                    const wire::Frame& header, Block frame);
  void handle_credit(CoordinatorId coordinator_id, const wire::Credit& credit);
  void handle_job_prepared(const std::string& job_id,
                           Result<std::shared_ptr<const JobDescription>> description);
  void handle_merge_finished(WorkId work_id, Result<Block> parent);
  void handle_disconnect(const std::string& node_id);
  void handle_ping(const std::string& node_id, Time ping_interval);
  void handle_tick();
  void discard_jobs(const std::function<bool(const JobIdentity&)>& is_selected);
  void retain_jobs(const std::function<bool(const JobIdentity&)>& is_selected);

  /// Starts what has memory, and sends the reports.
  void flush();

  [[nodiscard]] ExecutionRunner& get_runner() { return runner_; }
  [[nodiscard]] wire::NodeLoad get_load() const;
  void add_metrics(SchedulerMetrics& metrics) const;

 private:
  using JobPointer = std::shared_ptr<WorkerJob>;

  /// Returns the job whose open session belongs to `coordinator_id`, or nullptr.
  [[nodiscard]] JobPointer find_open_job(CoordinatorId coordinator_id) const;
  [[nodiscard]] JobPointer find_or_add_job(const wire::OpenSession& request);
  void open_session(const std::string& node_id, CoordinatorId coordinator_id,
                    const wire::Commands& commands,
                    std::shared_ptr<const JobDescription> local_description);
  void close_session(WorkerJob& job, StopMode mode);
  /// Closes the session and tells the coordinator.
  void abort_session(WorkerJob& job);
  /// Keeps the segment's root in the checkpoint store.
  void close_segment(WorkerJob& job, std::int64_t segment_id);
  /// Frees all of the job except the roots of its closed segments.
  void discard_open_work(WorkerJob& job);
  /// Applies StopMode::keep_roots.
  void complete_job(const JobPointer& job);
  /// With `keeps_archive`, the job's partials on disk stay for its next coordinator.
  void erase_job(const JobPointer& job, bool keeps_archive = false);
  /// Like close_session(), but first archives the partials, of which memory may keep only some.
  void suspend_session(WorkerJob& job);
  void save_snapshot(const WorkerJob& job);
  void report_partials(WorkerJob& job);
  void start_execution(const JobPointer& job, const wire::StartExecution& command);
  /// Defers the command while the job has no plan.
  void submit_command(const JobPointer& job, const wire::Command& command);
  void run_command(const JobPointer& job, const wire::Command& command);
  void send_session_state(const std::string& node_id, CoordinatorId coordinator_id,
                          std::uint64_t session_id, wire::Report::SessionState state);
  void lend_idle_memory();
  void sample_link();
  void send_report(WorkerJob& job);

  SchedulerContext& context_;
  CheckpointStore checkpoints_;
  CheckpointWriter checkpoint_writer_{context_};
  Combiner combiner_;
  ExecutionRunner runner_;
  std::map<std::string, JobPointer> jobs_;
  /// Includes superseded coordinators.
  std::map<CoordinatorId, JobPointer> jobs_by_coordinator_;
  std::vector<CoordinatorId> reporting_coordinator_ids_;
  std::map<std::string, std::shared_ptr<ResourceUsage>> usage_by_user_;
  /// By user and JobIdentity::group_id.
  std::map<std::pair<std::string, std::string>, std::shared_ptr<JobGroup>> groups_;
  std::map<std::string, Time> ping_deadlines_by_node_;
  /// The recent fraction of ticks at which every CPU permit was taken.
  double saturated_fraction_ = 0;
  bool has_stalled_disk_ = false;
  /// Absent on a compute node.
  std::optional<LinkLoad> link_load_;
  Time link_sample_time_{};
  Time expiry_check_time_{};
};

}  // namespace nearcut::schedule
