#pragma once

#include <string>

#include "ingest/job_poller.h"
#include "net/user.h"
#include "service/catalog_lease.h"

namespace nearcut {

struct CommitRequest {
  std::string generation;
  std::string commit_id;
  /// If it is set, a commit is recognized even after its version has expired or was purged.
  std::string dataset_name;
  User user;
};

/// Thread-safe and without state, so any gateway can continue a commit.
class IngestCommitter {
 public:
  IngestCommitter(DataCatalog& catalog, CatalogLease& lease, JobPoller poller)
      : catalog_(catalog), lease_(lease), poller_(poller) {}

  /// Polls the commit jobs of all storage nodes once, and publishes the version if every replica is
  /// complete. Idempotent.
  [[nodiscard]] Result<CommitProgress> advance_commit(const CommitRequest& request) const;

 private:
  [[nodiscard]] Result<CommitProgress> advance_open_attempt(const CommitRequest& request) const;
  /// Returns 0 unless an earlier request has committed the attempt.
  [[nodiscard]] Result<std::int64_t> find_earlier_commit(const CommitRequest& request) const;

  DataCatalog& catalog_;
  CatalogLease& lease_;
  JobPoller poller_;
};

}  // namespace nearcut
