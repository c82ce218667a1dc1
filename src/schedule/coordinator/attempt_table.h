#pragma once

#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "schedule/coordinator/link_queue.h"
#include "schedule/coordinator/result_receiver.h"
#include "schedule/coordinator/session_table.h"

namespace nearcut::schedule {

/// The nodes of an attempt.
struct Route {
  /// The node that writes the attempt's output. It is started first.
  Session* node = nullptr;
  /// The node that sends to `node` once that has reserved its memory, or nullptr.
  Session* source = nullptr;
  std::size_t cut_index = 0;
  /// As in wire::StartAttempt.
  std::uint32_t placement_rank = 0;
};

/// Where a partial goes. Without a combiner, a task writes result frames.
struct PartialDestination {
  Session* combiner = nullptr;
  std::uint64_t segment_epoch = 0;
};

enum class AttemptKind : std::uint8_t {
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

struct Attempt {
  AttemptId attempt_id = 0;
  AttemptKind kind = AttemptKind::task;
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
  /// True once a result frame exists: its speed may then be the client's.
  bool has_output = false;
  bool is_source_finished = false;
  /// Set when the work on `route.node` has finished.
  std::optional<std::int64_t> frame_count;
  std::unique_ptr<wire::StartAttempt> source_command;
};

/// Starts and ends the attempts of one coordinator, and counts them for each node.
class AttemptTable {
 public:
  AttemptTable(NodeContext& context, SessionTable& sessions, ResultReceiver& results,
               LinkAccount& link)
      : context_(context), sessions_(sessions), results_(results), link_(link) {}

  /// `attempt` needs its kind, subtree, route and byte counts. `first_frame_index` applies if it
  /// writes result frames.
  AttemptId start_attempt(Attempt attempt, const PartialDestination& destination = {},
                          std::int64_t first_frame_index = 0);
  /// Records that the work on `attempt.route.node` runs, and starts the source.
  void mark_started(Attempt& attempt);
  /// Charges the link for the result frames that a storage node has really produced.
  void charge_result_frames(const wire::Measurement& measurement, const Session& sender);
  /// Cancels and frees the attempt on its nodes. Ignores an unknown `attempt_id`.
  void release_attempt(AttemptId attempt_id, Urgency urgency = Urgency::immediate);
  /// Ends a task's attempt. Returns the node on which it continues as an orphan, or nullptr.
  [[nodiscard]] Session* detach_attempt(AttemptId attempt_id);

  [[nodiscard]] Attempt* find_attempt(AttemptId attempt_id);
  [[nodiscard]] std::vector<AttemptId> list_attempts(const Session& session) const;
  /// Returns the sum of Session::queued_count.
  [[nodiscard]] std::int64_t get_queued_count() const { return queued_count_; }

 private:
  void count_queued(const Attempt& attempt, int change);
  void erase_attempt(const Attempt& attempt);

  NodeContext& context_;
  SessionTable& sessions_;
  ResultReceiver& results_;
  LinkAccount& link_;
  std::unordered_map<AttemptId, Attempt> attempts_;
  AttemptId last_attempt_id_ = 0;
  std::int64_t queued_count_ = 0;
};

}  // namespace nearcut::schedule
