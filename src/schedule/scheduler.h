#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/peer_status.h"
#include "base/result.h"
#include "memory/block_pool.h"
#include "schedule/job_description.h"
#include "schedule/link_estimator.h"
#include "schedule/tuning.h"
#include "stream/result_compression.h"

namespace nearcut {

namespace schedule {
class CheckpointArchive;
}

/// Identifies one run of a job's coordinator in the whole cluster. Random and nonzero.
using CoordinatorId = std::uint64_t;
/// Identifies a unit of work or a merge on one node.
using WorkId = std::uint64_t;

struct SchedulerOptions {
  std::string node_id;
  std::size_t cpu_permit_count = 2;
  /// The units of work of large queries that run at once, not counting those blocked on output. A
  /// few more than the CPU permits, so that input overlaps computation. Small queries have as many
  /// slots again.
  std::size_t work_slot_count = 4;
  /// Large queries get fewer slots if more than a few units of work would wait for each disk.
  std::size_t disk_count = 1;

  // The memory pools. They cover every Block that the scheduler or running work holds, including
  // frames in the transport's queues and result frames that the host has not yet released.

  /// Running work and its frames: the read pool of a storage node, the copy pool of a compute node.
  std::size_t work_pool_bytes = 0;
  /// The partials of the result segments that this node combines.
  std::size_t combine_pool_bytes = 0;
  /// Second copies of other combiners' partials.
  std::size_t checkpoint_pool_bytes = 0;
  /// Result frames on their way to clients. Only a gateway needs it; at least 4 MiB.
  std::size_t result_pool_bytes = 0;
  /// The most large jobs that the node coordinates. The result pool keeps a frame for each.
  std::size_t max_large_job_count = 0;
  /// A large job on at least this many storage nodes batches the messages that nothing waits for.
  std::size_t min_batching_node_count = 32;

  /// The period of Scheduler::handle_tick().
  std::chrono::milliseconds tick_interval{25};
  /// How long a task is retried before its job fails with ErrorCode::unreadable_segments.
  std::chrono::milliseconds unreadable_timeout{30'000};
  /// How long the partials of a job without a coordinator are kept for its next one.
  std::chrono::milliseconds orphan_timeout{30'000};
  SchedulerTuning tuning;
};

/// A job as every participating node sees it.
struct JobIdentity {
  /// Partials are shared between all coordinators that use this id, so equal ids must imply an
  /// equal user and QueryPlan::computation_id.
  std::string job_id;
  std::string user;
  bool is_small = false;
  /// Opaque input of SchedulerHost::prepare_job(), sent once to each participating node.
  std::string specification;
  /// The partitions of one query have equal values, and different `job_id`s. On every node they
  /// have one fair share, and are not concurrent jobs. Empty for a job without partitions.
  std::string group_id;
  /// Equal for the jobs, of any user, that may take each other's roots. Empty if the job takes
  /// none.
  std::string reuse_id;
};

/// An admitted job that this node is to coordinate.
struct JobRequest {
  CoordinatorId coordinator_id = 0;
  JobIdentity identity;
  std::shared_ptr<const JobDescription> description;
  /// The tasks whose size is known before they run. May be empty.
  StoredRatios stored_ratios;
  /// The cluster's nodes, sorted, this one included. They may be down.
  std::vector<std::string> storage_node_ids;
  std::vector<std::string> compute_node_ids;
  /// True if the job may have had a coordinator before: a large job asks all nodes for its
  /// partials. An earlier coordinator that still runs fails with ErrorCode::unavailable.
  bool is_resumed = false;
  /// False if the client would not resume at another gateway.
  bool can_reconnect = true;
  /// The smallest SchedulerOptions::combine_pool_bytes of the cluster's nodes.
  std::size_t min_combine_pool_bytes = SIZE_MAX;
  /// The client's cursor: returns the first sequence number of a result segment that the client
  /// lacks, or nothing if it has the whole segment. If empty, the client has no frame. The argument
  /// is a JobDescription::get_tile_index().
  std::function<std::optional<std::int64_t>(std::int64_t segment_id)> find_first_missing_frame;
  /// Returns true for the result segments that the client lacks and that other partitions of its
  /// query compute. The list of unreadable input covers them too. May be empty. Takes the same
  /// argument.
  std::function<bool(std::int64_t segment_id)> is_missing_in_other_partition;
  /// Returns the compression that the client's link needs at this moment. If empty, the client
  /// accepts only uncompressed frames. Must not block.
  std::function<ResultCompression()> select_compression;
};

struct WorkRequest {
  WorkId work_id = 0;
  std::shared_ptr<const JobIdentity> identity;
  /// The object given to start_job() or handle_job_prepared().
  std::shared_ptr<const JobDescription> description;
  Work work;
  /// If true, only find the unreadable input of `work.task`: read all of it, continue after
  /// errors, write no frame, and succeed with WorkOutcome::unreadable_segment_ids.
  bool is_probe = false;
  /// The compression of the next result frame, or null for none. A frame may be compressed only
  /// with a permit to write it, which covers the compressor's second block.
  std::shared_ptr<const std::atomic<ResultCompression>> compression;
  /// True if users compete for the storage link, on which the work needs more time than on a CPU.
  /// All such work of the cluster thus needs less than one CPU. It must not run at a lower
  /// priority, or a busy host would keep its user from using a share of the link.
  bool is_link_bound = false;
  /// The input of WorkInput::root_partial, which the combiner keeps as well.
  std::shared_ptr<const Block> root_partial;
};

/// The partial of one of JobDescription::list_edge_tasks(). May be packed.
struct EdgePartial {
  TaskId task;
  std::shared_ptr<Block> partial;
};

struct WorkOutcome {
  /// unavailable, data_loss, unreadable_segments, not_found, io_error and cancelled are retried on
  /// other nodes. Any other error fails the job.
  Result<WorkStatistics> statistics;
  /// Stored bytes that the work read, even if it failed, and the part that other nodes sent.
  std::uint64_t read_bytes = 0;
  std::uint64_t remote_read_bytes = 0;
  /// As in ReadStatistics.
  std::uint64_t decompressed_bytes = 0;
  std::uint64_t shared_bytes = 0;
  /// The CPU time of the work's thread and child processes, including any configured slowdown.
  std::uint64_t cpu_nanoseconds = 0;
  /// Input segments of which no replica could be read.
  std::vector<std::int64_t> unreadable_segment_ids;
  /// The part of WorkStatistics::output_bytes that compression removed.
  std::uint64_t saved_output_bytes = 0;
  /// Part of the work's memory, which the scheduler takes over.
  std::vector<EdgePartial> edge_partials;
};

struct MergeRequest {
  WorkId work_id = 0;
  std::shared_ptr<const JobIdentity> identity;
  std::shared_ptr<const JobDescription> description;
  std::int64_t segment_id = 0;
  Block left;
  Block right;
};

struct JobStageStatistics {
  /// The payload of the stream that enters the stage.
  std::uint64_t input_bytes = 0;
  std::uint64_t busy_nanoseconds = 0;
  /// The time spent on input as the first stage of a unit of work, and on output as the last.
  std::uint64_t input_blocked_nanoseconds = 0;
  std::uint64_t output_blocked_nanoseconds = 0;
  /// The units of work that ran the stage on each kind of node.
  std::int64_t storage_work_count = 0;
  std::int64_t compute_work_count = 0;
};

/// The finished tasks of one compute node.
struct JobCopyStatistics {
  std::int64_t task_count = 0;
  /// As in WorkOutcome.
  std::uint64_t cpu_nanoseconds = 0;
};

/// Totals over all executions that were reported to one coordinator.
struct JobStatistics {
  std::vector<JobStageStatistics> stages;
  /// Finished tasks by cut index (see ChainProfile).
  std::vector<std::int64_t> task_counts_by_cut;
  std::map<std::string, JobCopyStatistics> copies_by_node_id;
  std::uint64_t read_bytes = 0;
  std::uint64_t decompressed_bytes = 0;
  std::uint64_t shared_bytes = 0;
  /// The sum of WorkStatistics::cached_bytes.
  std::uint64_t cached_bytes = 0;
  /// Payload between nodes: remote reads, cut streams, partials, checkpoints and result frames.
  std::uint64_t network_bytes = 0;
  /// The size of the delivered frames, headers included.
  std::uint64_t result_bytes = 0;
  /// The finished part of ChainProfile::input_bytes, estimated, with that of earlier coordinators.
  std::uint64_t completed_input_bytes = 0;
  /// Result segments that are delivered or were in the cursor.
  std::int64_t completed_segment_count = 0;
  std::int64_t hedged_task_count = 0;
  std::int64_t retried_task_count = 0;
  std::int64_t checkpoint_count = 0;
  std::int64_t restored_partial_count = 0;
};

struct JobOutcome {
  /// ErrorCode::unavailable means that the client should resume at another gateway.
  Status status;
  /// Sorted ids of input segments, with ErrorCode::unreadable_segments.
  std::vector<std::int64_t> unreadable_segment_ids;
  /// The number of tasks whose input may include further unreadable segments.
  std::int64_t unchecked_task_count = 0;
  JobStatistics statistics;
};

/// Identifies a payload in the transport's queue.
struct SendToken {
  WorkId work_id = 0;
  std::size_t memory_bytes = 0;
  /// JobIdentity::is_small. Such a payload may overtake those of large queries.
  bool is_small = false;
};

/// The actions of a Scheduler. No method may block or call the Scheduler before it returns.
class SchedulerHost {
 public:
  virtual ~SchedulerHost() = default;

  /// Returns a monotonic time.
  [[nodiscard]] virtual std::chrono::nanoseconds get_time() = 0;
  /// Returns true if every CPU permit is taken at this moment.
  [[nodiscard]] virtual bool is_cpu_saturated() = 0;
  /// Returns the units of work that wait for a local disk at this moment.
  [[nodiscard]] virtual std::size_t get_disk_waiter_count() = 0;
  /// Returns true if local reads have stopped completing. Is called at every tick.
  [[nodiscard]] virtual bool has_stalled_disk() = 0;
  /// Is called at every tick. Returns nothing on a compute node.
  [[nodiscard]] virtual std::optional<LinkSample> sample_link() = 0;

  /// Offers the unreserved bytes of the work and combine pools to caches, until the next call.
  /// Returns the bytes of the checkpoint pool that the caches take besides.
  [[nodiscard]] virtual std::size_t lend_memory(std::size_t /*idle_bytes*/) { return 0; }

  /// Returns nullptr if the node keeps partials only in memory.
  [[nodiscard]] virtual schedule::CheckpointArchive* find_checkpoint_archive() { return nullptr; }

  /// Sends `message` to Scheduler::handle_message() of another node. Messages to one node arrive
  /// in order, and so do payloads; a message may overtake a payload. If either may have been lost,
  /// the host calls Scheduler::handle_disconnect() on the sending node.
  virtual void send_message(const std::string& node_id, std::string message) = 0;
  /// Also calls Scheduler::handle_payload_sent() once it has released `payload`, whether sent or
  /// not. The receiver has reserved memory for it.
  virtual void send_payload(const std::string& node_id, std::string message,
                            std::shared_ptr<const Block> payload, SendToken token) = 0;

  /// Derives the job's plan and calls Scheduler::handle_job_prepared(). ErrorCode::unavailable is
  /// retried; any other error fails the job. Not called on the coordinator's own node.
  virtual void prepare_job(std::shared_ptr<const JobIdentity> identity,
                           const std::string& coordinator_node_id) = 0;

  /// Runs the work, whose memory is reserved, and calls Scheduler::handle_work_finished() exactly
  /// once, after the work's memory and unread input frames are freed.
  virtual void start_work(WorkRequest request) = 0;
  /// Like start_work() for each of `requests`, which read the same local segment and together take
  /// one slot.
  virtual void start_shared_scan(std::vector<WorkRequest> requests) = 0;
  /// Reads what the queued `requests` need of the local segment `key` into the page cache, and
  /// calls Scheduler::handle_scan_prefetched(), even after an error.
  virtual void prefetch_scan(const ScanKey& key, const std::vector<WorkRequest>& requests) = 0;
  /// May call Scheduler::handle_work_cached() for the queued `request`.
  virtual void check_cached_work(const WorkRequest& /*request*/) {}
  /// Makes the work fail soon, even if it is blocked. Like the next two methods, this ignores work
  /// that has already ended.
  virtual void cancel_work(WorkId work_id) = 0;
  /// Queues a frame for read_frame(), which calls Scheduler::handle_input_consumed().
  virtual void push_input_frame(WorkId work_id, Block frame) = 0;
  /// Permits one more call of Scheduler::handle_output_frame(). Work starts with one permit, and
  /// write_frame() blocks while it has none.
  virtual void resume_work(WorkId work_id) = 0;
  /// Runs merge_partials(), frees `right` and calls Scheduler::handle_merge_finished().
  virtual void start_merge(MergeRequest request) = 0;

  /// Queues a frame for the client. Each frame that the cursor lacks is delivered once, in order
  /// within its result segment. The host calls Scheduler::handle_result_frame_released() for each,
  /// in the same order, which is the client's backpressure.
  virtual void deliver_result_frame(CoordinatorId coordinator_id, Block frame) = 0;
  /// Follows the job's last frame. Not called after Scheduler::stop_job().
  virtual void finish_job(CoordinatorId coordinator_id, JobOutcome outcome) = 0;
  /// Explains an event that repeats work, for the node's log.
  virtual void log_event(const std::string& /*message*/) {}
};

enum class StopMode : std::uint8_t {
  /// Every node frees the job's state at once.
  discard_partials,
  /// The client may reconnect: finished work stays in memory for SchedulerOptions::orphan_timeout,
  /// and then in the CheckpointArchive.
  keep_partials,
  /// The job is complete, but its last frames may not reach the client: only the latest roots stay
  /// for SchedulerOptions::orphan_timeout.
  keep_roots,
};

struct SchedulerMetrics {
  std::size_t work_pool_used_bytes = 0;
  std::size_t combine_pool_used_bytes = 0;
  std::size_t checkpoint_pool_used_bytes = 0;
  std::size_t result_pool_used_bytes = 0;
  std::size_t coordinated_job_count = 0;
  /// Jobs of any coordinator that have state on this node.
  std::size_t participating_job_count = 0;
  std::size_t queued_work_count = 0;
  std::size_t running_work_count = 0;
  std::size_t suspected_peer_count = 0;
  LinkEstimate link;
};

/// One node's part in the distributed execution of queries: coordinators, worker and combiner. A
/// deterministic state machine without I/O or threads (docs/internals/scheduling.md). Not
/// thread-safe.
///
/// After one or more inputs, and before it waits for more, the host calls flush().
class Scheduler {
 public:
  /// `host` must outlive the scheduler.
  Scheduler(SchedulerOptions options, SchedulerHost& host);
  ~Scheduler();

  void start_job(JobRequest request);
  /// Must follow each start_job() once, before or after SchedulerHost::finish_job(). Releases the
  /// memory of the job's result frames, so the host must hold none.
  void stop_job(CoordinatorId coordinator_id, StopMode mode);
  /// Frees this node's partials and orphans of the selected jobs, which need no coordinator for it.
  void discard_jobs(const std::function<bool(const JobIdentity&)>& is_selected);
  /// Restarts SchedulerOptions::orphan_timeout for the selected jobs on this node.
  void retain_jobs(const std::function<bool(const JobIdentity&)>& is_selected);
  void handle_result_frame_released(CoordinatorId coordinator_id);

  /// Ignores a malformed `message`. `payload` is empty unless it came from send_payload().
  void handle_message(const std::string& node_id, std::string_view message, Block payload);
  /// Reports that a connection to the node broke or could not be opened.
  void handle_disconnect(const std::string& node_id);
  /// Payload of any service is moving to or from `node_id`, so pings may be waiting behind it.
  void handle_transfer_progress(const std::string& node_id);
  void handle_payload_sent(SendToken token);
  void handle_tick();
  /// Shares the failure detector with the node's other users of peers. A peer with an overdue
  /// request is pinged until it answers.
  [[nodiscard]] PeerStatus observe_peer(const std::string& node_id,
                                        const PeerObservation& observation);

  void handle_job_prepared(const std::string& job_id,
                           Result<std::shared_ptr<const JobDescription>> description);
  void handle_output_frame(WorkId work_id, Block frame);
  void handle_input_consumed(WorkId work_id);
  void handle_work_finished(WorkId work_id, WorkOutcome outcome);
  /// `loaded_bytes` were not cached before.
  void handle_scan_prefetched(const ScanKey& key, std::size_t loaded_bytes);
  /// The partial store replaces nearly all input of the work, so it need not wait for a scan.
  void handle_work_cached(WorkId work_id);
  /// `partial` is absent if the CheckpointArchive has lost it.
  void handle_checkpoint_loaded(WorkId work_id, std::optional<Block> partial);
  /// `parent` is MergeRequest::left after the merge.
  void handle_merge_finished(WorkId work_id, Result<Block> parent);

  /// Dispatches tasks, starts work, grants credit and sends the batched messages.
  void flush();

  /// Returns the progress of a job between start_job() and stop_job().
  [[nodiscard]] std::optional<JobStatistics> get_job_statistics(CoordinatorId coordinator_id) const;
  [[nodiscard]] SchedulerMetrics get_metrics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace nearcut
