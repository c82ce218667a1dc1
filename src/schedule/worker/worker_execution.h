#pragma once

#include <deque>
#include <memory>

#include "schedule/worker/sibling_merger.h"
#include "schedule/worker/worker_job.h"

namespace nearcut::schedule {

/// Returns what `work` and its streams reserve of a node's work pool.
[[nodiscard]] std::size_t compute_required_bytes(const JobDescription& job, const Work& work);

/// What an execution holds of its node.
struct ExecutionUsage {
  std::size_t memory_bytes = 0;
  std::size_t backlog_bytes = 0;
  bool has_slot = false;
  bool is_running = false;
  /// True while a cut stream is being computed, or its last frames are in the transport's queue.
  bool is_producing = false;
};

/// One node's part of an execution: a unit of work with the streams that enter and leave it.
class WorkerExecution {
 public:
  enum class Phase : std::uint8_t { queued, running, finished };
  enum class Owner : std::uint8_t {
    coordinator,
    /// The work continues, and its output waits for a later execution of the same task.
    orphan,
    /// The execution exists only until the host has freed its memory.
    none,
  };

  WorkerExecution(SchedulerContext& context, SiblingMerger& merger, std::shared_ptr<WorkerJob> job,
                  WorkId work_id, const wire::StartExecution& command);

  [[nodiscard]] WorkerJob& get_job() const { return *job_; }
  [[nodiscard]] WorkId get_work_id() const { return work_id_; }
  [[nodiscard]] ExecutionId get_execution_id() const { return command_.execution_id(); }
  [[nodiscard]] Subtree get_subtree() const { return decode_subtree(command_.subtree()); }
  [[nodiscard]] const Work& get_work() const { return work_; }
  [[nodiscard]] Phase get_phase() const { return phase_; }
  [[nodiscard]] Owner get_owner() const { return owner_; }
  [[nodiscard]] bool is_transfer() const {
    return command_.action() == wire::StartExecution::SEND_PARTIAL;
  }
  /// Returns nothing if the work cannot share a scan.
  [[nodiscard]] const std::optional<ScanKey>& get_scan_key() const { return scan_key_; }
  /// Requires that no queue has the execution.
  void remove_scan_key() { scan_key_.reset(); }
  /// Requires a scan key.
  [[nodiscard]] IndexRange get_scan_steps() const { return scan_steps_; }
  [[nodiscard]] std::uint32_t get_placement_rank() const { return command_.placement_rank(); }
  [[nodiscard]] WorkId get_scan_id() const { return scan_id_; }
  /// Returns the slots that its user is charged while the work runs. Reading is about 2/3 of the
  /// work, so with this weight a byte costs the same in a shared scan of any size.
  [[nodiscard]] double get_slot_charge() const {
    return 3 / static_cast<double>(member_count_ + 2);
  }
  /// Returns the memory that the execution needs to start.
  [[nodiscard]] std::size_t get_required_bytes() const { return required_bytes_; }
  /// Returns how long the execution has held output without sending any.
  [[nodiscard]] Time get_stall_time() const;
  /// Returns how long the work has run without being blocked on output, which an eviction wastes.
  [[nodiscard]] Time get_busy_time() const { return busy_time_; }
  /// Returns the worker with which frames are being exchanged, or nullptr.
  [[nodiscard]] const Peer* get_peer() const { return peer_.get(); }
  [[nodiscard]] const std::string& get_peer_node_id() const;

  /// Returns the previous result and the current usage.
  [[nodiscard]] std::pair<ExecutionUsage, ExecutionUsage> update_usage();
  [[nodiscard]] bool is_ended() const;

  /// `scan_id` identifies the slot that `member_count` executions, this one included, share.
  [[nodiscard]] WorkRequest start_work(WorkId scan_id, std::size_t member_count);
  void start_transfer(SharedBlock partial);
  /// Reports the outcome. Returns false if the work failed.
  [[nodiscard]] bool finish_work(const WorkOutcome& outcome);

  [[nodiscard]] bool can_become_orphan() const;
  /// `available_bytes` is the free memory of the pool.
  [[nodiscard]] bool can_adopt(const wire::StartExecution& command,
                               std::size_t available_bytes) const;
  void adopt_command(const wire::StartExecution& command);
  /// Cancels running work if `owner` is Owner::none.
  void set_owner(Owner owner);

  void receive_frame(std::int64_t frame_index, Block frame);
  void consume_frame();
  void write_frame(Block frame);
  void add_credit(const wire::Credit& credit);
  void finish_send(std::size_t memory_bytes);
  /// Sends the frames that have credit, and resumes the work if its window has room.
  void send_frames();
  /// Returns the partial of finished work, or an empty block. The execution must be abandoned next.
  [[nodiscard]] SharedBlock take_partial();
  /// Like take_partial(), but the execution keeps it.
  [[nodiscard]] SharedBlock find_partial() const {
    return retains_partial() && phase_ == Phase::finished && !outbox_.empty() ? outbox_.front()
                                                                              : nullptr;
  }

 private:
  [[nodiscard]] bool retains_partial() const;
  [[nodiscard]] bool is_probe() const {
    return command_.action() == wire::StartExecution::PROBE_INPUT;
  }
  void request_credit(std::uint64_t total_bytes);
  void report_started();
  [[nodiscard]] Urgency get_outcome_urgency() const;
  void report_finished(const std::vector<std::int64_t>& unreadable_segment_ids = {});
  void report_measurement(const WorkOutcome& outcome);
  void send_frame(SharedBlock frame);
  void watch_peer();

  SchedulerContext& context_;
  SiblingMerger& merger_;
  std::shared_ptr<WorkerJob> job_;
  WorkId work_id_;
  wire::StartExecution command_;
  Work work_;
  std::size_t required_bytes_;
  /// What the partial counts while it is being sent, if the SiblingMerger may unpack it; otherwise
  /// 0.
  std::size_t mergeable_bytes_ = 0;
  /// Set together with `mergeable_bytes_`.
  std::optional<MergeTree> merge_tree_;
  std::optional<ScanKey> scan_key_;
  IndexRange scan_steps_;
  WorkId scan_id_ = 0;
  std::size_t member_count_ = 1;
  Phase phase_ = Phase::queued;
  Owner owner_ = Owner::coordinator;
  ExecutionUsage usage_;
  Time usage_time_{};
  Time busy_time_{};
  std::shared_ptr<const Peer> peer_;
  /// The outcome of work that finished while its job had no session.
  std::optional<WorkOutcome> unreported_outcome_;

  std::int64_t received_count_ = 0;
  /// The credit of each input frame that the work has not read yet.
  std::deque<std::size_t> unread_frame_bytes_;
  std::uint64_t consumed_bytes_ = 0;
  std::uint64_t granted_bytes_ = kStreamWindowBytes;

  /// Shared with the running work. Null unless the client accepts compressed frames.
  std::shared_ptr<std::atomic<ResultCompression>> compression_;
  std::int64_t written_count_ = 0;
  /// Element i is the checksum of the first i result frames. Empty unless the job needs them.
  std::vector<std::uint32_t> frame_checksums_;
  std::deque<SharedBlock> outbox_;
  std::size_t outbox_bytes_ = 0;
  std::size_t transport_bytes_ = 0;
  std::int64_t sent_count_ = 0;
  std::uint64_t sent_bytes_ = 0;
  /// True while the work has no permit to write a frame.
  bool is_blocked_ = false;
  Time progress_time_{};
};

}  // namespace nearcut::schedule
