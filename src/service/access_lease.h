#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/thread.h"
#include "catalog/membership.h"
#include "net/rpc.h"
#include "service/catalog_lease.h"

namespace nearcut {

/// Identifies the access rules in one node's catalog.
struct RuleVersion {
  /// Covers the rules and the list of witnesses.
  std::string digest;
  std::int64_t catalog_revision = -1;
  /// Empty until the catalog is first restored.
  std::string catalog_epoch;
};

/// Bounds the age of the access rules in a node's cached catalog: the users, and the datasets'
/// access lists. A node applies them only for kDuration after it has confirmed them as current.
///
/// The witnesses are up to five storage nodes. A change is acknowledged once half of them have it,
/// so rules at least as new as those of a majority include every acknowledged change. That
/// confirmation needs no quorum of etcd; etcd is asked only if it fails. Thread-safe.
class AccessLease final : public CatalogLease {
 public:
  static constexpr std::chrono::seconds kDuration{1};

  /// The arguments must outlive the lease, and `catalog` must have started.
  AccessLease(Rpc& rpc, CatalogCache& catalog, const Membership& membership);

  /// Requires a started transport.
  void start();
  /// Requires a stopped Rpc whose loop still runs.
  void stop();

  /// Renews the lease if it has expired, which may block for about 2 s. Returns
  /// ErrorCode::unavailable if the cached rules may be outdated.
  [[nodiscard]] Status confirm_catalog() override;

  /// Sends the committed changes to all members. After success, none of them
  /// applies the earlier rules to a new request.
  [[nodiscard]] Status publish_writes() override;

 private:
  struct RuleSummary {
    RuleVersion version;
    std::vector<NodeId> witness_ids;
  };

  RuleSummary summarize_rules();
  Status renew_lease();

  Rpc& rpc_;
  CatalogCache& catalog_;
  const Membership& membership_;
  /// A catalog that was loaded from disk may lack a change that this node has acknowledged, so the
  /// node is no witness until its rules have been confirmed once.
  std::atomic<bool> has_caught_up_;

  std::mutex summary_mutex_;
  RuleSummary summary_;

  /// Times count from the machine's boot, and include its suspension.
  std::atomic<std::chrono::nanoseconds> expiry_time_{};
  /// Concurrent requests share one renewal.
  std::mutex renewal_mutex_;
  std::chrono::nanoseconds failure_time_{};
  Status renewal_status_;

  ThreadPool digest_thread_{"access-digest", 1};
  ThreadPool refresh_thread_{"access-refresh", 1};
  std::jthread catch_up_thread_;
};

}  // namespace nearcut
