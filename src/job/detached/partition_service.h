#pragma once

#include <map>
#include <memory>

#include "job/detached/job_context.h"
#include "job/detached/job_messages.pb.h"

namespace nearcut {

/// RunPartitionRequest, RunPartitionResponse. It is answered when the run ends, or within
/// kPartitionPollInterval.
inline constexpr MessageType kRunPartition{Channel::query, 40};
inline constexpr std::chrono::milliseconds kPartitionPollInterval{500};

/// Runs the partitions that the owners of detached jobs assign to this gateway. A run ends with
/// the lease of its job's slot.
class PartitionService {
 public:
  /// `context` must outlive the service.
  explicit PartitionService(DetachedContext& context);

  /// The gateway's jobs must have been interrupted.
  void stop();

 private:
  struct Run;

  [[nodiscard]] std::optional<QueryFailure> run_partition(const RunPartitionRequest& request,
                                                          std::string query_text, Run& run);

  /// These three and `runs_` belong to the event loop.
  void serve_request(IncomingMessage message, Rpc::Responder respond);
  static void answer_poll(Run& run);
  void answer_all_polls();

  DetachedContext& context_;
  /// Keyed by run id.
  std::map<std::string, std::shared_ptr<Run>> runs_;
  Timer timer_;
  ThreadPool pool_{"partition", 64};
};

}  // namespace nearcut
