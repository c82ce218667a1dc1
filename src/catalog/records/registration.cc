#include "catalog/records/registration.h"

#include <algorithm>

#include "base/log.h"
#include "base/thread.h"
#include "catalog/records/catalog_format.h"
#include "catalog/relay/relay_client.h"
#include "etcd/backoff.h"
#include "net/handshake.h"

namespace nearcut {
namespace {

constexpr std::chrono::seconds kLeaseTimeToLive{5};
constexpr std::chrono::milliseconds kRenewalInterval{1500};
constexpr std::chrono::milliseconds kMinRetryDelay{200};
constexpr std::chrono::milliseconds kMaxRetryDelay{1000};
constexpr std::chrono::milliseconds kRevocationTimeout{300};

/// Returns ErrorCode::not_found if the node is no longer live. A former leader whose disk blocks
/// still acknowledges the renewals of a lease that has expired (etcd issue 15247).
Status renew_liveness(EtcdClient& etcd, const CatalogCache& catalog, const NodeId& id,
                      std::int64_t lease_id) {
  NEARCUT_RETURN_IF_ERROR(etcd.renew_lease(lease_id));
  if (const std::string key = get_node_liveness_key(id); !catalog.find_entry(key)) {
    NEARCUT_ASSIGN_OR_RETURN(const std::optional<KeyValue> entry, etcd.get_key(key));
    if (!entry) {
      return make_error(ErrorCode::not_found, "the key '{}' has expired", key);
    }
  }
  return {};
}

}  // namespace

Status check_unique_id(const Membership& membership, const NodeRecord& record) {
  const auto existing = membership.find_member(record.id);
  if (existing && existing->is_live && existing->transport_address != record.transport_address) {
    return make_error(ErrorCode::already_exists, "a live node at {} already has the id '{}'",
                      format_address(existing->transport_address), record.id);
  }
  return {};
}

Status check_incarnation(const Membership& membership, const NodeId& id,
                         std::string_view incarnation) {
  const auto member = membership.find_member(id);
  if (member && member->incarnation != incarnation) {
    return make_error(ErrorCode::unavailable, "the id '{}' is registered by another process at {}",
                      id, format_address(member->transport_address));
  }
  return {};
}

Status check_live_releases(const CatalogCache& catalog, const Membership& membership) {
  // A node that has missed the upgrade counts as failed, and must not block the upgraded ones.
  if (catalog.find_entry(get_catalog_format_key(kProtocolVersion)) &&
      !catalog.find_entry(get_catalog_format_key(kProtocolVersion + 1))) {
    return {};
  }
  const auto members = membership.get_members();
  for (const Member& member : *members) {
    if (const auto entry = catalog.find_entry(get_node_liveness_key(member.id));
        entry && entry->value != format_liveness_value()) {
      return make_error(ErrorCode::unavailable,
                        "node '{}' runs {} release; stop all nodes to upgrade them", member.id,
                        entry->value.empty() ? "an earlier" : "another");
    }
  }
  return {};
}

NodeRegistration::NodeRegistration(EtcdOptions etcd_options, const CatalogCache& catalog,
                                   const Membership& membership, const NodeRecord& record,
                                   RelayClient* relay,
                                   std::function<void(const Error&)> on_superseded)
    : etcd_(std::move(etcd_options)),
      catalog_(catalog),
      membership_(membership),
      record_(record),
      relay_(relay),
      on_superseded_(std::move(on_superseded)),
      thread_(std::bind_front(&NodeRegistration::maintain_lease, this)) {}

NodeRegistration::~NodeRegistration() {
  thread_.request_stop();
  if (lease_id_ != 0) {
    std::ignore = etcd_.revoke_lease(lease_id_, kRevocationTimeout);
  }
  etcd_.stop();
  thread_.join();
  if (relay_ != nullptr) {
    relay_->end_registration(kRevocationTimeout);
  }
}

void NodeRegistration::maintain_lease(const std::stop_token& stop_token) {
  set_thread_name("lease");
  Status status;
  Backoff backoff(kMinRetryDelay, kMaxRetryDelay);
  do {
    const std::string previous_message = status ? "" : status.error().message;
    status = announce_node();
    if (status || !catalog_.is_synchronized()) {
      backoff.reset_delay();
    } else if (!previous_message.empty()) {
      backoff.increase_delay();
    }
    if (!status && status.error().code == ErrorCode::already_exists) {
      on_superseded_(status.error());
      return;
    }
    if (!status && status.error().code == ErrorCode::not_found) {
      lease_id_ = 0;
    }
    if (!status && status.error().message != previous_message && !stop_token.stop_requested()) {
      log_warning("cannot announce this node as live: {}", status.error().message);
    }
  } while (sleep_unless_stopped(stop_token, status ? kRenewalInterval : backoff.draw_delay()));
}

Status NodeRegistration::announce_node() {
  if (relay_ != nullptr && relay_->is_following()) {
    // The relay moves the liveness key to its own lease.
    lease_id_ = 0;
    return register_with_relay();
  }
  if (relay_ != nullptr) {
    relay_->set_registration(std::nullopt);
  }
  // The lease in a rolled-back etcd must expire, because a restore waits for that.
  NEARCUT_RETURN_IF_ERROR(catalog_.check_conflict());
  return lease_id_ != 0 ? renew_liveness(etcd_, catalog_, record_.id, lease_id_) : publish_record();
}

Status NodeRegistration::check_record_ownership() const {
  // A node that has started without etcd has not checked this yet.
  NEARCUT_RETURN_IF_ERROR(check_live_releases(catalog_, membership_));
  NEARCUT_RETURN_IF_ERROR(check_unique_id(membership_, record_));
  if (const auto member = membership_.find_member(record_.id);
      has_published_record_ && member && member->transport_address != record_.transport_address) {
    return make_error(ErrorCode::already_exists, "a node at {} has taken over the id '{}'",
                      format_address(member->transport_address), record_.id);
  }
  return {};
}

Status NodeRegistration::register_with_relay() {
  if (!catalog_.is_synchronized()) {
    return make_error(ErrorCode::unavailable, "the catalog (etcd) is unavailable");
  }
  // In this order, the checks cover the record that may be replaced.
  const auto member = membership_.find_member(record_.id);
  NEARCUT_RETURN_IF_ERROR(check_record_ownership());
  has_published_record_ |= member && member->incarnation == record_.incarnation;
  FollowerRegistration registration;
  registration.set_node_id(record_.id);
  registration.set_incarnation(record_.incarnation);
  registration.set_record(serialize_node_record(record_));
  registration.set_replaced_revision(member ? member->revision : 0);
  relay_->set_registration(std::move(registration));
  return {};
}

Status NodeRegistration::publish_record() {
  if (!catalog_.is_synchronized()) {
    return make_error(ErrorCode::unavailable, "the catalog (etcd) is unavailable");
  }
  const std::string key = get_node_record_key(record_.id);
  NEARCUT_ASSIGN_OR_RETURN(const std::optional<KeyValue> previous, etcd_.get_key(key));
  if (previous && previous->mod_revision > catalog_.get_revision()) {
    return make_error(ErrorCode::unavailable, "the cached catalog lacks the last write of '{}'",
                      key);
  }
  NEARCUT_RETURN_IF_ERROR(check_record_ownership());
  NEARCUT_ASSIGN_OR_RETURN(const std::int64_t lease_id, etcd_.grant_lease(kLeaseTimeToLive));
  // The condition keeps an attempt that arrives late from replacing a newer record or lease.
  Transaction transaction{
      .conditions = {{key, previous ? previous->mod_revision : 0}},
      .puts = {{key, serialize_node_record(record_)},
               {get_node_liveness_key(record_.id), format_liveness_value(), lease_id}}};
  if (const std::string format_key = get_catalog_format_key(kProtocolVersion);
      !catalog_.find_entry(format_key)) {
    transaction.puts.push_back({format_key, ""});
  }
  NEARCUT_RETURN_IF_ERROR(catalog_.fence_transaction(transaction));
  NEARCUT_ASSIGN_OR_RETURN(const auto result, etcd_.commit_transaction(std::move(transaction)));
  if (!result.is_committed) {
    return make_error(ErrorCode::unavailable, "an earlier attempt has changed the key '{}'", key);
  }
  lease_id_ = lease_id;
  has_published_record_ = true;
  return {};
}

}  // namespace nearcut
