#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>

#include "job/detached/job_context.h"
#include "job/detached/job_messages.pb.h"

namespace nearcut {

/// Has the gateways run each incomplete partition of a cursor once, while the job holds its slot.
/// A partition that fails is left to the job's next try, which knows how much of it is stored.
/// Thread-safe.
class PartitionDispatcher : public std::enable_shared_from_this<PartitionDispatcher> {
 public:
  /// `request` lacks the run id, the partition and the cursor. Completes the job's slot when all
  /// partitions have succeeded. `context` must outlive the event loop's callbacks.
  PartitionDispatcher(DetachedContext& context, RunPartitionRequest request,
                      const std::string& query_text, const Cursor& cursor);

  /// Starts the partitions for which gateways have room. Call it periodically. Returns the error
  /// with which the slot must end.
  [[nodiscard]] Status dispatch_partitions();
  /// Starts and polls no further partition, so that those that run are abandoned.
  void stop_partitions();

  [[nodiscard]] double get_completed_fraction() const;
  /// Returns the gravest failure of a partition.
  [[nodiscard]] std::optional<QueryFailure> get_failure() const;

 private:
  using Clock = std::chrono::steady_clock;

  struct GatewayState {
    std::int64_t running_count = 0;
    Clock::time_point retry_time;
  };

  struct Assignment {
    std::int64_t partition_index = 0;
    NodeId gateway_id;
    std::string run_id;
  };

  /// Requires the mutex.
  [[nodiscard]] std::optional<Assignment> assign_partition();
  void send_request(const Assignment& assignment, bool is_start);
  void handle_response(const Assignment& assignment, const Result<IncomingMessage>& message);

  DetachedContext& context_;
  RunPartitionRequest request_;
  const std::shared_ptr<const Block> query_text_;
  const PartitionLayout layout_;
  mutable std::mutex mutex_;
  std::deque<std::int64_t> waiting_indices_;
  std::vector<double> completed_fractions_;
  std::map<NodeId, GatewayState> gateways_;
  std::int64_t running_count_ = 0;
  std::optional<QueryFailure> failure_;
  bool is_stopped_ = false;
};

/// Returns whether a job continues after `error`, once its cause has passed.
[[nodiscard]] bool is_transient_error(const Error& error);

}  // namespace nearcut
