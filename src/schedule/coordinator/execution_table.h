#pragma once

#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "schedule/coordinator/link_queue.h"
#include "schedule/coordinator/result_receiver.h"
#include "schedule/coordinator/session_table.h"

namespace nearcut::schedule {

/// The nodes of an execution.
struct Route {
  /// The node that writes the execution's output. It is started first.
  Session* node = nullptr;
  /// The node that sends to `node` once that has reserved its memory, or nullptr.
  Session* source = nullptr;
  std::size_t cut_index = 0;
  /// As in wire::StartExecution.
  std::uint32_t placement_rank = 0;
};

/// Where a partial goes. Without a combiner, a task writes result frames.
struct PartialDestination {
  Session* combiner = nullptr;
  std::uint64_t segment_epoch = 0;
};

enum class ExecutionKind : std::uint8_t {
  task,
  /// Looks for the unreadable input of a task.
  probe,
  /// Turns the root of a merge tree into result frames.
  finalization,
  /// Copies a combiner's partial to a second node.
  checkpoint,
  /// Copies a saved partial to the combiner.
  restoration,
};

struct Execution {
  ExecutionId execution_id = 0;
  ExecutionKind kind = ExecutionKind::task;
  Subtree subtree;
  Route route;
  std::uint64_t input_bytes = 0;
  /// The estimated payload between storage and compute nodes.
  std::int64_t link_bytes = 0;
  bool writes_result = false;
  Time dispatch_time{};
  /// The time of dispatch, then of the start.
  Time start_time{};
  bool is_started = false;
  /// True if a move to another node would repeat the read of its input.
  bool is_prefetched = false;
  /// True once a result frame exists: its speed may then be the client's.
  bool has_output = false;
  bool is_source_finished = false;
  /// Set when the work on `route.node` has finished.
  std::optional<std::int64_t> frame_count;
  std::unique_ptr<wire::StartExecution> source_command;
};

/// Starts and ends the executions of one coordinator, and counts them for each node.
class ExecutionTable {
 public:
  ExecutionTable(SchedulerContext& context, SessionTable& sessions, ResultReceiver& results,
                 LinkAccount& link)
      : context_(context), sessions_(sessions), results_(results), link_(link) {}

  /// `execution` needs its kind, subtree, route and byte counts. `first_frame_index` applies if it
  /// writes result frames.
  ExecutionId start_execution(Execution execution, const PartialDestination& destination = {},
                              std::int64_t first_frame_index = 0);
  /// Records that the work on `execution.route.node` runs, and starts the source.
  void mark_started(Execution& execution);
  /// Charges the link for the result frames, chunks or cut stream that have really crossed it.
  void charge_sent_bytes(const wire::Measurement& measurement, const Session& sender);
  /// Cancels and frees the execution on its nodes. Ignores an unknown `execution_id`.
  void release_execution(ExecutionId execution_id, Urgency urgency = Urgency::immediate);
  /// Ends a task's execution. Returns the node on which it continues as an orphan, or nullptr.
  [[nodiscard]] Session* detach_execution(ExecutionId execution_id);

  [[nodiscard]] Execution* find_execution(ExecutionId execution_id);
  [[nodiscard]] std::vector<ExecutionId> list_executions(const Session& session) const;
  /// Returns the sum of Session::queued_count.
  [[nodiscard]] std::int64_t get_queued_count() const { return queued_count_; }

 private:
  void count_queued(const Execution& execution, int change);
  void erase_execution(const Execution& execution);

  SchedulerContext& context_;
  SessionTable& sessions_;
  ResultReceiver& results_;
  LinkAccount& link_;
  std::unordered_map<ExecutionId, Execution> executions_;
  ExecutionId last_execution_id_ = 0;
  std::int64_t queued_count_ = 0;
};

}  // namespace nearcut::schedule
