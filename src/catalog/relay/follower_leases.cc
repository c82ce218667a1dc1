#include "catalog/relay/follower_leases.h"

#include "base/thread.h"
#include "catalog/records/catalog_format.h"
#include "catalog/replication/catalog_changes.h"

namespace nearcut {
namespace {

using std::chrono::milliseconds;

/// Outlasts the move of the followers of a paused relay to another one.
constexpr std::chrono::seconds kLeaseTimeToLive{7};
constexpr milliseconds kRenewalInterval{1500};
constexpr milliseconds kInterval{250};
/// Collects further changes for the next transaction, which every node must receive.
constexpr milliseconds kBatchDelay{100};
constexpr milliseconds kHeartbeatTimeout{4500};
/// Lets a relay that was paused read the heartbeats that wait in its sockets.
constexpr milliseconds kOverdueGracePeriod{500};
/// Below etcd's limit of 128, with room for the write fence.
constexpr std::size_t kMaxWriteCount = 120;

}  // namespace

void FollowerLeases::start() {
  task_.start("relay-leases", kInterval, std::bind_front(&FollowerLeases::maintain_keys, this));
}

void FollowerLeases::stop() {
  etcd_.stop();
  task_.stop();
}

void FollowerLeases::record_heartbeat(const RelayHeartbeat& heartbeat) {
  if (!heartbeat.has_registration()) {
    return;
  }
  const FollowerRegistration& registration = heartbeat.registration();
  const std::lock_guard lock(mutex_);
  if (heartbeat.is_leaving()) {
    followers_.erase(registration.node_id());
    task_.request_run();
  } else if (followers_
                 .insert_or_assign(registration.node_id(), Follower{registration, Clock::now()})
                 .second) {
    task_.request_run();
  }
}

Status FollowerLeases::maintain_keys(const std::stop_token& stop_token) {
  const bool has_followers = remove_silent_followers();
  // The lease in a rolled-back etcd must expire, because a restore waits for that.
  if (!catalog_.check_conflict() || (!has_followers && key_revisions_.empty())) {
    lease_id_ = 0;
    key_revisions_.clear();
    return {};
  }
  NEARCUT_RETURN_IF_ERROR(maintain_lease());
  if (!catalog_.is_synchronized()) {
    return {};
  }
  Transaction transaction = build_transaction();
  if (transaction.conditions.empty()) {
    return {};
  }
  NEARCUT_RETURN_IF_ERROR(catalog_.fence_transaction(transaction));
  const Result<TransactionResult> result = etcd_.commit_transaction(std::move(transaction));
  if (!result && result.error().code == ErrorCode::not_found) {
    // A former leader whose disk blocks acknowledges the renewals of an expired lease.
    lease_id_ = 0;
  }
  NEARCUT_RETURN_IF_ERROR(result);
  sleep_unless_stopped(stop_token, kBatchDelay);
  task_.request_run();
  return result->is_committed && catalog_.get_revision() >= result->revision ? Status{}
                                                                             : catalog_.refresh();
}

bool FollowerLeases::remove_silent_followers() {
  const Clock::time_point now = Clock::now();
  const std::lock_guard lock(mutex_);
  for (auto& [id, follower] : followers_) {
    if (!follower.overdue_time && now - follower.heartbeat_time > kHeartbeatTimeout) {
      follower.overdue_time = now;
    }
  }
  std::erase_if(followers_, [&](const auto& entry) {
    return now - entry.second.overdue_time.value_or(now) >= kOverdueGracePeriod;
  });
  return !followers_.empty();
}

Status FollowerLeases::maintain_lease() {
  const Clock::time_point now = Clock::now();
  if (lease_id_ != 0 && now >= renewal_time_) {
    const Status status = etcd_.renew_lease(lease_id_);
    if (!status && status.error().code != ErrorCode::not_found) {
      return status;
    }
    lease_id_ = status ? lease_id_ : 0;
    renewal_time_ = now + kRenewalInterval;
  }
  if (lease_id_ == 0) {
    key_revisions_.clear();
    NEARCUT_ASSIGN_OR_RETURN(lease_id_, etcd_.grant_lease(kLeaseTimeToLive));
    renewal_time_ = now + kRenewalInterval;
  }
  return {};
}

Transaction FollowerLeases::build_transaction() {
  const CatalogState state = catalog_.get_state();
  state.visit_changes(std::exchange(indexed_state_, state), kLivenessPrefix,
                      [this](const KeyValue* before, const KeyValue* after) {
                        const NodeId id =
                            (after != nullptr ? after : before)->key.substr(kLivenessPrefix.size());
                        if (after != nullptr && after->lease_id == lease_id_) {
                          key_revisions_[id] = after->mod_revision;
                        } else {
                          key_revisions_.erase(id);
                        }
                        return true;
                      });
  Transaction transaction;
  const auto has_room = [&] {
    return transaction.puts.size() + transaction.deleted_keys.size() < kMaxWriteCount;
  };
  const std::lock_guard lock(mutex_);
  for (auto& [id, follower] : followers_) {
    if (!follower.needs_check || !has_room()) {
      continue;
    }
    const auto member = membership_.find_member(id);
    const std::int64_t record_revision = member ? member->revision : 0;
    const bool has_record = member && member->incarnation == follower.registration.incarnation();
    // The follower decides whether it may replace the record of another process.
    if (has_record ? key_revisions_.contains(id)
                   : record_revision != follower.registration.replaced_revision()) {
      follower.needs_check = false;
      continue;
    }
    // The condition keeps a transaction that arrives late from replacing a newer record.
    transaction.conditions.push_back({get_node_record_key(id), record_revision});
    if (!has_record) {
      transaction.puts.push_back({get_node_record_key(id), follower.registration.record()});
    }
    transaction.puts.push_back({get_node_liveness_key(id), format_liveness_value(), lease_id_});
  }
  for (const auto& [id, revision] : key_revisions_) {
    if (!followers_.contains(id) && has_room()) {
      transaction.conditions.push_back({get_node_liveness_key(id), revision});
      transaction.deleted_keys.push_back(get_node_liveness_key(id));
    }
  }
  return transaction;
}

}  // namespace nearcut
