#pragma once

#include "executor/activity_log.h"
#include "net/rpc.h"

namespace nearcut {

/// The header is a query_wire::ProfileRequest, and that of the response a query_wire::NodeProfile.
inline constexpr MessageType kGetNodeProfile{Channel::query, 20};

/// Samples what a node's worker threads do, and answers the requests of `nearcut job profile`.
/// Scheduler thread only.
class ActivityMonitor {
 public:
  struct WorkerState {
    /// The share of the CPU permits that are held.
    double computing_fraction = 0;
    /// What the other permits wait for.
    Activity wait_cause = Activity::idle;
    /// The total of Activity::scheduler_cpu.
    std::chrono::nanoseconds scheduler_cpu_time{};
  };

  /// Attributes the time since the previous call to `state`.
  void record_state(const WorkerState& state);

  [[nodiscard]] ActivityLog& get_log() { return log_; }

  [[nodiscard]] Result<RpcResponse> serve_profile(const IncomingMessage& message);

 private:
  void add_sample();

  ActivityLog log_;
  ActivitySeconds totals_{};
  ActivityLog::Time state_time_ = std::chrono::steady_clock::now();
  ActivityLog::Time sample_time_;
};

}  // namespace nearcut
