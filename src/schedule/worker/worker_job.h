#pragma once

#include <algorithm>
#include <bitset>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "schedule/fair_share.h"
#include "schedule/scheduler_context.h"

namespace nearcut::schedule {

class WorkerExecution;

/// What a user holds on one node.
struct ResourceUsage {
  SlotUsage slots;
  std::size_t combine_bytes = 0;
};

/// The partitions of one query, or a job without partitions.
struct JobGroup {
  SlotUsage slots;
  /// The members with WorkerJob::has_scans.
  std::size_t scanning_job_count = 0;
  /// When the first coordinator of any member started.
  Time start_time = Time::max();
};

/// A result segment that a node combines.
struct CombinedSegment {
  std::uint64_t epoch = 0;
  MergeTree tree;
  std::size_t slot_bytes = 0;
  /// The requested number, and then the granted one.
  std::int64_t slot_count = 0;
  /// 0 while the segment waits for memory.
  std::size_t reserved_bytes = 0;
  /// Disjoint. A subtree has no block while its children are being merged.
  std::map<Subtree, SharedBlock> partials;
  /// Restored subtrees that wait for a merge inside them, whose slots are not free until it ends.
  std::map<Subtree, Block> deferred_partials;
};

/// A job's state on one node. It outlives the sessions of the job's coordinators.
struct WorkerJob {
  /// Shared by all jobs of the node: the coordinators to which the next flush sends a report.
  std::vector<CoordinatorId>* reporting_coordinator_ids = nullptr;
  std::shared_ptr<const JobIdentity> identity;
  /// Null until the host has prepared the job.
  std::shared_ptr<const JobDescription> description;
  bool is_preparing = false;
  /// The specification has changed since `description` was prepared. It serves only running work.
  bool is_description_outdated = false;
  /// The specification has changed since the running preparation began.
  bool is_preparation_outdated = false;
  std::shared_ptr<ResourceUsage> user_usage;
  std::shared_ptr<JobGroup> group;
  /// Not shared in the group, since the client may read its partitions at different rates.
  struct {
    std::size_t combine_bytes = 0;
  } usage;

  CoordinatorId coordinator_id = 0;
  std::string coordinator_node_id;
  bool is_resumed = false;
  /// The current coordinator and those that it superseded.
  std::vector<CoordinatorId> coordinator_ids;
  std::uint64_t session_id = 0;
  bool is_session_open = false;
  Time contact_time{};
  /// When the next ping from the coordinator's node is overdue.
  const Time* ping_deadline = nullptr;
  /// Commands that wait for `description`.
  std::vector<wire::Command> deferred_commands;
  /// OpenSession::is_batched.
  bool is_batched = false;
  /// Batches the reports even without `is_batched`.
  bool defers_reports = false;
  MessageBatch<wire::Report> report;
  std::uint64_t unreported_received_bytes = 0;

  // The state of the ExecutionRunner.
  std::map<ExecutionId, WorkId> attached_work_ids;
  std::multimap<Subtree, WorkId> orphan_work_ids;
  std::size_t running_count = 0;
  /// The executions with ExecutionUsage::is_producing.
  std::size_t producer_count = 0;
  /// Result frames that wait for credit.
  std::size_t backlog_bytes = 0;
  /// The run time of the executions that were preempted as their user's only one.
  Time preempted_time{};

  // The state of the WorkQueue and its ScanQueue.
  std::deque<WorkerExecution*> queued_executions;
  /// The number of scans that the node had started when the job was last served.
  std::uint64_t last_scan_index = 0;
  /// Commands::completed_fraction.
  double completed_fraction = 0;
  bool may_start_scan = false;
  /// True once the session has had an execution with a scan key.
  bool has_scans = false;
  /// The hashes of the tiles in which the job has had such an execution.
  static constexpr std::size_t kTileBitCount = 8192;
  std::bitset<kTileBitCount> visited_tiles;
  /// True if the job has left an offer unanswered since it last joined a scan.
  bool joins_scans_late = false;
  /// True if the job's combiners cannot hold the partials of all its tasks at once.
  bool has_large_partials = false;

  // The state of the Combiner.
  std::map<std::int64_t, CombinedSegment> segments;

  [[nodiscard]] bool is_small() const { return identity->is_small; }
  [[nodiscard]] const ChainProfile& get_profile() const { return description->get_chain_profile(); }
  [[nodiscard]] double get_remaining_bytes() const {
    return compute_remaining_bytes(get_profile(), completed_fraction);
  }
  [[nodiscard]] wire::Event& add_event(Urgency urgency = Urgency::immediate) {
    if (urgency == Urgency::immediate || !(is_batched || defers_reports)) {
      request_flush();
    }
    return *report.open_message().add_events();
  }
  void request_flush() {
    if (report.mark_due()) {
      reporting_coordinator_ids->push_back(coordinator_id);
    }
  }
  void report_job_failure(const Error& error) {
    encode_error(error, *add_event().mutable_job_failed());
  }

  wire::ExecutionFailed& report_execution_failure(ExecutionId execution_id) {
    wire::ExecutionFailed& failure = *add_event().mutable_execution_failed();
    failure.set_execution_id(execution_id);
    return failure;
  }
};

}  // namespace nearcut::schedule
