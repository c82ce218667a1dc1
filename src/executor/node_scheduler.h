#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <set>

#include "base/background_pacer.h"
#include "executor/job_channel.h"
#include "executor/job_retention.h"
#include "executor/plan_service.h"
#include "executor/scan_prefetcher.h"
#include "executor/scheduler_loop.h"
#include "executor/storage_connections.h"
#include "executor/stored_checkpoints.h"
#include "executor/work_executor.h"
#include "service/context.h"

namespace nearcut {

/// Connects this node's Scheduler to the transport, the clock, plans and threads. The public
/// methods are thread-safe.
class NodeScheduler final : private SchedulerHost {
 public:
  NodeScheduler(NodeContext& context, DataService& data, PlanService& plans);

  void start_ticks();
  /// Cancels all work and joins its threads.
  void stop_work();

  /// Sends the job's frames and then its outcome to `channel`.
  void start_job(JobRequest request, std::shared_ptr<JobChannel> channel);
  /// Reports that the oldest unreleased frame has been freed.
  void release_result_frame(CoordinatorId coordinator_id);
  [[nodiscard]] JobStatistics get_job_statistics(CoordinatorId coordinator_id);
  /// Must follow each start_job(). Frees the frames that are still in the channel.
  void stop_job(CoordinatorId coordinator_id, StopMode mode);
  /// Makes every node free the work that it keeps for a reconnection of the job.
  void broadcast_discard(const JobKey& key);
  [[nodiscard]] JobRetention& get_retention() { return retention_; }

  /// Returns the values of the last tick.
  [[nodiscard]] SchedulerMetrics get_metrics() const;
  /// Returns the most memory that Blocks held while the node had a job.
  [[nodiscard]] std::size_t get_peak_block_bytes() const { return peak_block_bytes_; }

 private:
  void handle_tick();
  void update_metrics(const SchedulerMetrics& metrics, std::chrono::nanoseconds network_cpu_time);
  void handle_discard(const IncomingMessage& message);

  std::chrono::nanoseconds get_time() override;
  bool is_cpu_saturated() override;
  std::size_t get_disk_waiter_count() override;
  bool has_stalled_disk() override;
  std::optional<LinkSample> sample_link() override;
  std::size_t lend_memory(std::size_t idle_bytes) override;
  schedule::CheckpointArchive* find_checkpoint_archive() override { return &checkpoints_; }
  void send_message(const std::string& node_id, std::string message) override;
  void send_payload(const std::string& node_id, std::string message,
                    std::shared_ptr<const Block> payload, SendToken token) override;
  void prepare_job(std::shared_ptr<const JobIdentity> identity,
                   const std::string& coordinator_node_id) override;
  void start_work(WorkRequest request) override { executor_.start_work(std::move(request)); }
  void start_shared_scan(std::vector<WorkRequest> requests) override {
    executor_.start_shared_scan(std::move(requests));
  }
  void prefetch_scan(const ScanKey& key, const std::vector<WorkRequest>& requests) override {
    prefetcher_.prefetch_scan(key, requests);
  }
  void check_cached_work(const WorkRequest& request) override {
    prefetcher_.check_cached_work(request);
  }
  void cancel_work(WorkId work_id) override;
  void push_input_frame(WorkId work_id, Block frame) override;
  void resume_work(WorkId work_id) override;
  void start_merge(MergeRequest request) override { executor_.start_merge(std::move(request)); }
  void deliver_result_frame(CoordinatorId coordinator_id, Block frame) override;
  void finish_job(CoordinatorId coordinator_id, JobOutcome outcome) override;
  void log_event(const std::string& message) override;

  NodeContext& context_;
  const DataService& data_;
  PlanService& plans_;
  PeerStatusTable& peer_statuses_;
  SchedulerLoop scheduler_;
  WorkExecutor executor_;
  ScanPrefetcher prefetcher_;
  StoredCheckpoints checkpoints_;
  StorageConnections storage_connections_{context_};
  JobRetention retention_{context_, scheduler_};
  std::map<CoordinatorId, std::shared_ptr<JobChannel>> channels_;
  std::set<CoordinatorId> large_coordinator_ids_;
  BackgroundPacer::QueryWork query_work_;
  std::atomic<bool> is_tick_pending_ = false;
  mutable std::mutex metrics_mutex_;
  SchedulerMetrics metrics_;
  std::atomic<std::size_t> peak_block_bytes_ = 0;
  Timer tick_timer_;
};

}  // namespace nearcut
