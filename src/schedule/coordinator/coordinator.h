#pragma once

#include <optional>
#include <string>

#include "schedule/coordinator/readability_check.h"
#include "schedule/coordinator/segment_table.h"
#include "schedule/coordinator/speed_comparison.h"

namespace nearcut::schedule {

/// Runs one job from its gateway: passes the workers' events to the job's components, drops nodes
/// that fail, and ends the job.
class Coordinator {
 public:
  Coordinator(SchedulerContext& context, JobRequest request, ResultPool& result_pool,
              LinkQueue& link_queue);

  void handle_report(const std::string& node_id, const wire::Report& report);
  void handle_result_frame(const std::string& node_id, const wire::Frame& header, Block frame);
  void handle_result_frame_released();
  void handle_disconnect(const std::string& node_id);
  void handle_tick();
  /// Returns the job's unstarted executions to the LinkQueue.
  void handle_link_contention();
  /// Follows LinkQueue::take_next_job().
  void handle_link_available();
  /// Acts on the inputs since the last call. The commands wait for SessionTable::flush().
  void advance_job();
  void close_sessions(StopMode mode);

  [[nodiscard]] JobContext& get_context() { return job_; }
  [[nodiscard]] bool is_failed() const { return phase_ == Phase::failed; }
  [[nodiscard]] JobStatistics get_statistics() const;

 private:
  enum class Phase : std::uint8_t {
    /// A resumed job waits until each node has listed its partials or is suspected.
    discovering,
    running,
    checking_readability,
    /// The last partials stay until the host stops the job, since the client may still lack them.
    delivered,
    failed,
  };

  void handle_event(Session& session, const wire::Event& event);
  void handle_execution_finished(const Session& session, const wire::ExecutionFinished& event);
  void handle_execution_failed(Session& session, const wire::ExecutionFailed& event);
  void fail_execution(const Execution& execution, const Session* failed_node, const Error& cause);
  /// Excludes one end of a broken link between two nodes that both answer the coordinator.
  void handle_link_failure(Session& reporter, Session& unreachable);
  void drop_session(Session& session, std::string_view reason);
  void replace_lagging_combiner();
  /// Returns true if so many nodes are unreachable that the fault is probably this node's.
  [[nodiscard]] bool check_isolation();
  /// Moves the job to another gateway if one reaches a storage node that this one has lost.
  void probe_suspected_nodes();
  void send_relayed_ping(const std::string& target_node_id);
  [[nodiscard]] Dispatcher& get_dispatcher();
  void finish_job(JobOutcome outcome);

  JobContext job_;
  SegmentTable segments_;
  SpeedComparison speeds_{job_.node};
  std::optional<ReadabilityCheck> readability_check_;
  Phase phase_ = Phase::running;
  bool has_input_ = true;
  Session* excluded_session_ = nullptr;
  Time probe_time_{};
  std::size_t relay_index_ = 0;
};

}  // namespace nearcut::schedule
