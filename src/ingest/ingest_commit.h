#pragma once

#include <string>

#include "catalog/replication/catalog_lease.h"
#include "ingest/job_poller.h"
#include "net/user.h"

namespace nearcut {

struct CommitRequest {
  std::string generation;
  std::string commit_id;
  /// If it is set, a commit is recognized even after its version has expired or was purged.
  std::string dataset_name;
  User user;
  /// Proves that the client was waiting after the dataset's last write. Its `write_id` is unused.
  WriteToken token;
  /// Is required for the attempt of a detached job, and adds its end to the commit.
  std::function<Status(const DataSnapshot&, Transaction&)> end_job;
};

/// Thread-safe and without state, so any gateway can continue a commit.
class IngestCommitter {
 public:
  IngestCommitter(EtcdClient& etcd, DataCatalog& catalog, CatalogLease& lease, JobPoller poller)
      : etcd_(etcd), catalog_(catalog), lease_(lease), poller_(poller) {}

  /// Polls the commit jobs of all storage nodes once, and publishes the version if every replica is
  /// complete. Idempotent. Returns ErrorCode::failed_precondition if the attempt has ended or
  /// `request.token` is outdated.
  [[nodiscard]] Result<CommitProgress> advance_commit(const CommitRequest& request) const;

  /// Returns the revision of the dataset's last write if it has outdated `request.token`, and 0
  /// otherwise. A client that is still waiting may continue with a token of that revision. Returns
  /// ErrorCode::failed_precondition if the attempt has ended.
  [[nodiscard]] Result<std::int64_t> find_newer_write_revision(const CommitRequest& request) const;

  /// Commits a write that found nothing to change in `version`: it outdates the tokens of earlier
  /// requests, and publishes `version`. Open attempts stay open. Returns
  /// ErrorCode::failed_precondition unless `version` is the latest.
  [[nodiscard]] Status commit_empty_change(const std::string& dataset_name, std::int64_t version,
                                           const User& user) const;

 private:
  [[nodiscard]] Result<CommitProgress> advance_open_attempt(const CommitRequest& request) const;
  /// Returns 0 unless an earlier request has committed the attempt.
  [[nodiscard]] Result<std::int64_t> find_earlier_commit(const CommitRequest& request) const;

  EtcdClient& etcd_;
  DataCatalog& catalog_;
  CatalogLease& lease_;
  JobPoller poller_;
};

}  // namespace nearcut
