#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>

#include "ingest/ingest_attempt.h"
#include "replica/shard_copier.h"

namespace nearcut {

/// Runs a storage node's long jobs for ingest attempts. A job may take hours, so it is polled: a
/// request is answered when its job ends, or soon with the job's progress. Gateways therefore keep
/// no state, and any of them can continue to poll.
class AttemptJobs {
 public:
  /// Returns the number of the attempt's shards that are missing.
  using Runner = std::function<Result<std::int64_t>(const IngestAttempt&, WriteMeter&,
                                                    const std::stop_token&)>;

  AttemptJobs(EventLoop& loop, Rpc& rpc, DataCatalog& catalog, VersionResolver& resolver,
              const DiskSet& disks);

  /// Answers the CommitJobRequests of `type`.
  void add_job_type(MessageType type, Runner runner);

  void stop();

 private:
  struct Job;

  [[nodiscard]] Result<std::int64_t> run_job(const Runner& runner, Job& job);

  /// These three and `jobs_` belong to the event loop.
  void poll_job(const Runner& runner, const IncomingMessage& message, Rpc::Responder respond);
  void answer_polls(Job& job);
  void remove_obsolete_jobs();

  EventLoop& loop_;
  Rpc& rpc_;
  DataCatalog& catalog_;
  VersionResolver& resolver_;
  const DiskSet& disks_;
  std::list<Runner> runners_;
  /// Keyed by the runner and the serialized request.
  std::map<std::pair<const Runner*, std::string>, std::shared_ptr<Job>> jobs_;
  Timer timer_;
  ThreadPool pool_{"commit", 16};
};

}  // namespace nearcut
