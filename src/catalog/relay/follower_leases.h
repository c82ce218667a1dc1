#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>

#include "base/periodic_task.h"
#include "catalog/records/membership.h"
#include "catalog/relay/relay.pb.h"

namespace nearcut {

/// Stores the records of a relay's followers, and keeps their liveness keys while they send
/// heartbeats. All those keys share one etcd lease, and one transaction changes many of them.
class FollowerLeases {
 public:
  /// The references must outlive this object.
  FollowerLeases(EtcdOptions etcd_options, CatalogCache& catalog, const Membership& membership)
      : etcd_(std::move(etcd_options)), catalog_(catalog), membership_(membership) {}

  void start();
  /// Does not revoke the lease, so that the followers stay live while they move to another relay.
  void stop();

  /// Thread-safe; never blocks.
  void record_heartbeat(const RelayHeartbeat& heartbeat);

 private:
  using Clock = std::chrono::steady_clock;

  struct Follower {
    FollowerRegistration registration;
    Clock::time_point heartbeat_time;
    /// When the heartbeat was first found to be overdue.
    std::optional<Clock::time_point> overdue_time;
    /// True from a heartbeat until its keys are found to be stored. A relay that the follower has
    /// left therefore does not take its key back.
    bool needs_check = true;
  };

  [[nodiscard]] Status maintain_keys(const std::stop_token& stop_token);
  /// Returns whether any follower remains.
  bool remove_silent_followers();
  [[nodiscard]] Status maintain_lease();
  [[nodiscard]] Transaction build_transaction();

  EtcdClient etcd_;
  CatalogCache& catalog_;
  const Membership& membership_;

  std::mutex mutex_;
  std::map<NodeId, Follower> followers_;

  /// These belong to the thread of `task_`.
  std::int64_t lease_id_ = 0;
  Clock::time_point renewal_time_;
  /// The revisions of the liveness keys that have this relay's lease in `indexed_state_`.
  std::map<NodeId, std::int64_t> key_revisions_;
  CatalogState indexed_state_;
  PeriodicTask task_;
};

}  // namespace nearcut
