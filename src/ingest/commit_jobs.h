#pragma once

#include <map>
#include <memory>
#include <string>

#include "replica/data_context.h"
#include "storage/segment_store.h"

namespace nearcut {

/// Runs a storage node's part of commits and answers kRunCommitJob. A job may take hours, so it is
/// polled: a request is answered when its job ends, or soon with the job's progress. Gateways
/// therefore keep no state, and any of them can continue a commit.
class CommitJobs {
 public:
  CommitJobs(DataContext& data, SegmentStore& store);

  void stop();

 private:
  struct Job;

  [[nodiscard]] Result<std::int64_t> run_job(Job& job);

  /// These three and `jobs_` belong to the event loop.
  void poll_job(const IncomingMessage& message, Rpc::Responder respond);
  void answer_polls(Job& job);
  void remove_obsolete_jobs();

  DataContext& data_;
  SegmentStore& store_;
  /// Keyed by the serialized request.
  std::map<std::string, std::shared_ptr<Job>> jobs_;
  Timer timer_;
  ThreadPool pool_{"commit", 16};
};

}  // namespace nearcut
