#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "schedule/scheduler_context.h"

namespace nearcut::schedule {

/// A coordinator's view of one node.
struct Session {
  std::string node_id;
  bool is_compute_node = false;
  std::shared_ptr<const Peer> peer;

  /// 0 while closed.
  std::uint64_t session_id = 0;
  bool was_opened = false;
  /// True once the first report, which lists the node's partials, has arrived.
  bool is_confirmed = false;
  bool was_confirmed = false;
  /// The node gets no commands before this time, although it may answer pings.
  Time excluded_until{};
  int link_failure_count = 0;
  MessageBatch<wire::Commands> commands;
  Time send_time{};
  double sent_completed_fraction = 0;
  /// The tasks that `commands` starts.
  std::size_t unsent_task_count = 0;

  // The state of the ExecutionTable.
  /// The executions that use the node, and those among them that wait for one of its slots.
  std::size_t execution_count = 0;
  std::size_t queued_count = 0;
  std::uint64_t queued_input_bytes = 0;

  // The state of the Dispatcher.
  /// The undispatched tasks of which this node holds a replica.
  std::set<TaskId> waiting_tasks;
  /// The storage nodes whose first waiting task lacks a copy that this node could host.
  std::vector<Session*> waiting_sources;
  bool may_dispatch = false;
  /// The recent elapsed time of tasks per byte of input; 0 if unknown.
  double nanoseconds_per_byte = 0;

  // The state of the Router.
  std::vector<Session*> copy_hosts;
  std::size_t combined_segment_count = 0;
  /// A merge has exceeded SchedulerTuning::merge_timeout on this node.
  bool has_stalled_merge = false;

  [[nodiscard]] bool is_idle() const { return queued_count == 0 && peer->has_free_slot; }
};

/// The sessions of one coordinator. A session opens with its first command.
class SessionTable {
 public:
  SessionTable(SchedulerContext& context, const JobRequest& request)
      : context_(context), request_(request) {}

  /// The result stays valid. Its node is monitored from now on.
  [[nodiscard]] Session& get_session(const std::string& node_id);
  [[nodiscard]] Session* find_session(const std::string& node_id);
  [[nodiscard]] std::map<std::string, Session>& get_sessions() { return sessions_; }

  [[nodiscard]] bool is_batched() const;
  [[nodiscard]] bool is_usable(const Session& session) const {
    return !session.peer->suspected_since && session.excluded_until <= context_.now;
  }

  /// Returns the first usable node of `node_ids`, cyclically from `first_index`, other than
  /// `avoided`; or nullptr.
  [[nodiscard]] Session* find_usable(const std::vector<std::string>& node_ids,
                                     std::size_t first_index, const Session* avoided = nullptr);
  /// Like find_usable(), but returns a slow or late node only if there is no other.
  [[nodiscard]] Session* find_responsive(const std::vector<std::string>& node_ids,
                                         std::size_t first_index, const Session* avoided = nullptr);

  void open_session(Session& session);
  /// If the job has tasks for every storage node, lets them derive the plan while the combiners do.
  void prepare_storage_nodes();
  [[nodiscard]] wire::Command& add_command(Session& session, Urgency urgency = Urgency::immediate);
  /// Makes the next flush() send the deferred commands.
  void request_flush(Session& session);
  /// Drops the unsent commands.
  void close_session(Session& session, StopMode mode);

  /// Keeps open sessions alive, and reopens closed ones to learn what their nodes still hold.
  void handle_tick();
  /// See wire::Commands::completed_fraction.
  [[nodiscard]] double get_completed_fraction() const { return completed_fraction_; }
  void set_completed_fraction(double fraction) { completed_fraction_ = fraction; }
  void flush();

 private:
  void send_commands(Session& session);

  SchedulerContext& context_;
  const JobRequest& request_;
  Time start_time_ = context_.now;
  std::map<std::string, Session> sessions_;
  std::vector<Session*> unflushed_sessions_;
  std::uint64_t last_session_id_ = 0;
  double completed_fraction_ = 0;
};

}  // namespace nearcut::schedule
