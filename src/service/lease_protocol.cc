#include "service/lease_protocol.h"

#include <algorithm>
#include <map>

#include "base/text.h"
#include "service/lease_configuration.h"

namespace nearcut {
namespace {

using std::chrono::milliseconds;
using std::chrono::nanoseconds;
using NodeIds = std::set<NodeId>;

constexpr milliseconds kPollTimeout{1000};
/// Includes a sync of the witness's disk.
constexpr milliseconds kStoreTimeout{4000};
/// Allows the rates of two clocks to differ by 5%.
constexpr milliseconds kLeaseExpiryDelay = kLeaseDuration * 105 / 100;
/// Each further attempt follows a concurrent publication.
constexpr int kMaxAttemptCount = 16;

template <typename... Lists>
NodeIds merge_ids(const Lists&... lists) {
  NodeIds ids;
  (ids.insert(lists.begin(), lists.end()), ...);
  return ids;
}

std::string format_ids(const NodeIds& ids) {
  return join_names(std::vector(ids.begin(), ids.end()));
}

LeaseRequest make_request(LeaseRequest::Kind kind, const CatalogVersion& version) {
  LeaseRequest request;
  request.set_kind(kind);
  *request.mutable_version() = version;
  return request;
}

std::size_t count_common_ids(const NodeIds& ids, const NodeIds& other_ids) {
  return std::ranges::count_if(ids, [&](const NodeId& id) { return other_ids.contains(id); });
}

/// Returns whether the witnesses of `view` confirm the cache, which first obtains their versions.
/// If `has_read_etcd`, they only have to rule out that etcd was rolled back. One that refuses etcd
/// resets `approved_session_id`.
bool poll_witnesses(LeaseEnvironment& environment, const LeaseView& view, bool has_read_etcd,
                    std::atomic<std::uint64_t>& approved_session_id) {
  const NodeIds current_ids = merge_ids(view.record.current().witness_ids());
  const NodeIds former_ids = merge_ids(view.record.former().witness_ids());
  NodeIds approving_ids;
  NodeIds recovered_ids;
  NodeIds pending_ids = current_ids;
  for (const NodeId& id : former_ids) {
    if (!current_ids.contains(id)) {
      (environment.is_member(id) ? pending_ids : approving_ids).insert(id);
    }
  }
  bool has_refusal = false;
  const auto is_read_quorum = [&](const NodeIds& approving, const NodeIds& recovered) {
    const std::size_t approval_count = count_common_ids(current_ids, approving);
    // A rolled-back etcd may have replaced the witnesses that have the writes that it lacks.
    return 2 * count_common_ids(former_ids, approving) >= former_ids.size() &&
           (2 * count_common_ids(current_ids, recovered) > current_ids.size() ||
            approval_count == current_ids.size() ||
            (has_read_etcd && !has_refusal && 2 * approval_count >= current_ids.size()));
  };
  const auto count_response = [&](const NodeId& id, const Result<LeaseResponse>& response) {
    pending_ids.erase(id);
    if (response && response->refuses_etcd() && !environment.refuses_etcd()) {
      // The two caches may have different histories, whose revisions are not comparable.
      has_refusal = true;
      approved_session_id = 0;
    } else if (response && environment.fetch_catalog(id, response->version())) {
      approving_ids.insert(id);
      if (response->has_recovered()) {
        recovered_ids.insert(id);
      }
    }
    return is_read_quorum(approving_ids, recovered_ids) ||
           !is_read_quorum(merge_ids(approving_ids, pending_ids),
                           merge_ids(recovered_ids, pending_ids));
  };
  if (current_ids.empty()) {
    return has_read_etcd;
  }
  environment.call_peers(NodeIds(pending_ids), {}, kPollTimeout, count_response);
  return is_read_quorum(approving_ids, recovered_ids);
}

}  // namespace

bool is_write_quorum(std::size_t stored_count, std::size_t witness_count) {
  // With two witnesses, a majority would not tolerate a failure.
  return witness_count < kMinFaultTolerantWitnessCount ? 2 * stored_count >= witness_count
                                                       : 2 * stored_count > witness_count;
}

bool includes_version(const CatalogVersion& version, const CatalogVersion& other) {
  return version.history_id() == other.history_id() && version.revision() >= other.revision();
}

bool LeaseProtocol::is_confirmed_at(nanoseconds time) {
  const std::lock_guard lock(mutex_);
  if (time < confirmation_time_) {
    return true;
  }
  const auto view = environment_.get_view();
  return time < confirmation_time_ + kLeaseDuration && is_holder(*view) &&
         view->version.revision() >= required_revision_;
}

Status LeaseProtocol::renew_lease() {
  const bool prefers_etcd = have_witnesses_failed_;
  if (prefers_etcd && try_confirm_with_etcd()) {
    return {};
  }
  Status status = confirm_with_witnesses();
  if (!status && !prefers_etcd && try_confirm_with_etcd()) {
    return {};
  }
  return status;
}

Status LeaseProtocol::renew_in_background() {
  const auto view = environment_.get_view();
  const bool is_needed = !has_recovered() || is_holder(*view) || have_witnesses_failed_;
  return is_needed && view->record_revision != 0 ? confirm_with_witnesses() : Status{};
}

Status LeaseProtocol::publish_writes() {
  NEARCUT_RETURN_IF_ERROR(commit_publication());
  const auto view = environment_.get_view();
  NEARCUT_RETURN_IF_ERROR(store_on_witnesses(*view));
  notify_holders(*view);
  if (view->record.has_former()) {
    LeaseRecord record = view->record;
    record.clear_former();
    const std::string key(kLeaseRecordKey);
    // After a failure, the next publication ends the former configuration.
    std::ignore = environment_.commit_transaction({.conditions = {{key, view->record_revision}},
                                                   .puts = {{key, record.SerializeAsString()}}});
  }
  return {};
}

bool LeaseProtocol::needs_reconfiguration() {
  const auto view = environment_.get_view();
  return view->record.has_former() || propose_record(*view);
}

Result<LeaseResponse> LeaseProtocol::handle_request(const NodeId& sender_id,
                                                    const LeaseRequest& request) {
  if (request.kind() == LeaseRequest::STORE_VERSION) {
    if (environment_.refuses_etcd()) {
      return make_error(ErrorCode::unavailable, "node '{}' refuses the catalog in etcd", node_id_);
    }
    NEARCUT_RETURN_IF_ERROR(environment_.fetch_catalog(sender_id, request.version()));
    NEARCUT_RETURN_IF_ERROR(environment_.save_catalog());
  } else if (request.kind() == LeaseRequest::REQUIRE_VERSION) {
    const std::lock_guard lock(mutex_);
    if (request.version().history_id() != environment_.get_view()->version.history_id()) {
      return make_error(ErrorCode::unavailable, "nodes '{}' and '{}' have different catalogs",
                        node_id_, sender_id);
    }
    required_revision_ = std::max(required_revision_, request.version().revision());
  }
  LeaseResponse response;
  response.set_incarnation(incarnation_);
  response.set_refuses_etcd(environment_.refuses_etcd());
  // In this order, the version is not older than the recovery.
  response.set_has_recovered(has_recovered());
  *response.mutable_version() = environment_.get_view()->version;
  return response;
}

bool LeaseProtocol::is_holder(const LeaseView& view) const {
  const auto& ids = view.record.current().holder_ids();
  return std::binary_search(ids.begin(), ids.end(), node_id_);
}

bool LeaseProtocol::has_recovered() {
  if (environment_.is_synchronized()) {
    has_recovered_ = true;
  }
  return has_recovered_;
}

void LeaseProtocol::record_confirmation(nanoseconds start_time) {
  const std::lock_guard lock(mutex_);
  confirmation_time_ = std::max(confirmation_time_, start_time);
  has_recovered_ = true;
}

bool LeaseProtocol::try_confirm_cache(nanoseconds start_time, bool has_read_etcd) {
  const std::uint64_t session_id = environment_.get_etcd_session_id();
  auto view = environment_.get_view();
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const bool is_confirmed =
        poll_witnesses(environment_, *view, has_read_etcd, approved_session_id_);
    const auto polled_view = std::exchange(view, environment_.get_view());
    // Witnesses that have been replaced do not know the later writes.
    if (view->record_revision == polled_view->record_revision) {
      if (is_confirmed && !has_read_etcd) {
        approved_session_id_ = session_id;
      }
      if (is_confirmed) {
        record_confirmation(start_time);
      }
      return is_confirmed;
    }
  }
  return false;
}

Status LeaseProtocol::confirm_with_witnesses() {
  const bool is_confirmed = try_confirm_cache(environment_.get_time(), /*has_read_etcd=*/false);
  have_witnesses_failed_ = !is_confirmed;
  if (is_confirmed) {
    return {};
  }
  const auto view = environment_.get_view();
  return make_error(ErrorCode::unavailable,
                    "too few of the storage nodes [{}] confirm that the catalog of node '{}' is "
                    "current; retry at another gateway, or start them",
                    format_ids(merge_ids(view->record.current().witness_ids(),
                                         view->record.former().witness_ids())),
                    node_id_);
}

bool LeaseProtocol::try_confirm_with_etcd() {
  const nanoseconds start_time = environment_.get_time();
  if (!environment_.refresh_catalog(/*is_quick=*/true)) {
    return false;
  }
  if (environment_.is_etcd_session_alive(approved_session_id_)) {
    record_confirmation(start_time);
    return true;
  }
  return try_confirm_cache(start_time, /*has_read_etcd=*/true);
}

std::optional<LeaseRecord> LeaseProtocol::propose_record(const LeaseView& view) {
  if (view.record.has_former()) {
    return std::nullopt;
  }
  const LeaseConfiguration& current = view.record.current();
  LeaseRecord record;
  *record.mutable_current() = environment_.select_configuration(current);
  if (record.current().SerializeAsString() == current.SerializeAsString()) {
    return std::nullopt;
  }
  if (view.record.has_current()) {
    *record.mutable_former() = current;
  }
  return record;
}

/// After success, the cache has the publication.
Status LeaseProtocol::commit_publication() {
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const auto view = environment_.get_view();
    Transaction transaction{.puts = {{std::string(kPublicationKey), ""}}};
    if (const std::optional<LeaseRecord> record = propose_record(*view)) {
      const std::string key(kLeaseRecordKey);
      transaction.conditions.push_back({key, view->record_revision});
      transaction.puts.push_back({key, record->SerializeAsString()});
    }
    NEARCUT_ASSIGN_OR_RETURN(const auto result, environment_.commit_transaction(transaction));
    NEARCUT_RETURN_IF_ERROR(environment_.refresh_catalog(/*is_quick=*/false));
    if (result.is_committed) {
      return {};
    }
  }
  return make_error(ErrorCode::unavailable, "'{}' changed during each of {} transactions",
                    kLeaseRecordKey, kMaxAttemptCount);
}

Status LeaseProtocol::store_on_witnesses(const LeaseView& view) {
  const auto& current_ids = view.record.current().witness_ids();
  const auto& former_ids = view.record.former().witness_ids();
  NodeIds witness_ids = merge_ids(current_ids, former_ids);
  // An operator stops a node before removing it, so it confirms no reader.
  std::erase_if(witness_ids, [this](const NodeId& id) { return !environment_.is_member(id); });

  NodeIds missing_ids;
  const auto has_write_quorum = [&] {
    const auto has_quorum = [&](const auto& ids) {
      return is_write_quorum(ids.size() - count_common_ids(merge_ids(ids), missing_ids),
                             ids.size());
    };
    return has_quorum(current_ids) && has_quorum(former_ids);
  };
  // A witness could store the version, lose its disk, and recover from others that store it only
  // later. So a quorum counts once a further round shows that none of its members has restarted.
  std::map<NodeId, std::string> incarnations;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    missing_ids = witness_ids;
    bool has_new_incarnation = false;
    environment_.call_peers(
        witness_ids, make_request(LeaseRequest::STORE_VERSION, view.version), kStoreTimeout,
        [&](const NodeId& id, const Result<LeaseResponse>& response) {
          if (response) {
            missing_ids.erase(id);
            has_new_incarnation |=
                std::exchange(incarnations[id], response->incarnation()) != response->incarnation();
          }
          return has_write_quorum();
        });
    if (!has_write_quorum()) {
      break;
    }
    if (!has_new_incarnation) {
      return {};
    }
  }
  return make_error(ErrorCode::unavailable,
                    "the change is stored, but nodes that cannot reach etcd may ignore it, because "
                    "the storage nodes [{}] did not confirm it; repeat the command when they run",
                    format_ids(missing_ids));
}

/// Requires that the witnesses have the version, so that no holder can renew its lease without it.
void LeaseProtocol::notify_holders(const LeaseView& view) {
  const nanoseconds expiry_time = environment_.get_time() + kLeaseExpiryDelay;
  bool has_failure = false;
  environment_.call_peers(
      merge_ids(view.record.current().holder_ids(), view.record.former().holder_ids()),
      make_request(LeaseRequest::REQUIRE_VERSION, view.version), kLeaseExpiryDelay,
      [&](const NodeId&, const Result<LeaseResponse>& response) {
        has_failure = !response;
        return has_failure;
      });
  if (has_failure) {
    environment_.sleep_for(std::max(expiry_time - environment_.get_time(), nanoseconds(0)));
  }
}

}  // namespace nearcut
