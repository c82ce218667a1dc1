#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "catalog/records/data_catalog.h"
#include "catalog/records/membership.h"
#include "net/rpc.h"

namespace nearcut {

/// A gateway's side of AttemptJobs. Thread-safe; copies share their state.
class JobPoller {
 public:
  JobPoller(DataCatalog& catalog, const Membership& membership, Rpc& rpc)
      : catalog_(catalog), membership_(membership), rpc_(rpc) {}

  /// Starts or polls job `job_id` of attempt `generation` on all replica nodes of `map`, for about
  /// a second unless a node is unreachable. Writes around failed nodes by changing the map, in
  /// which case the job counts as running.
  [[nodiscard]] Result<CommitProgress> poll_jobs(MessageType type, const PlacementMap& map,
                                                 const std::string& generation,
                                                 const std::string& job_id) const;

 private:
  struct JobFailures {
    std::mutex mutex;
    /// When each node last reported that it could not reach etcd or a peer.
    std::map<NodeId, std::chrono::steady_clock::time_point> times;
  };

  /// Returns whether the job of node `id` has also failed shortly before, while etcd is not slow.
  [[nodiscard]] bool confirm_isolation(const NodeId& id) const;

  DataCatalog& catalog_;
  const Membership& membership_;
  Rpc& rpc_;
  std::shared_ptr<JobFailures> failures_ = std::make_shared<JobFailures>();
};

}  // namespace nearcut
