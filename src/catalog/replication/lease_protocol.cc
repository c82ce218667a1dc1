#include "catalog/replication/lease_protocol.h"

#include <algorithm>
#include <map>

#include "base/text.h"
#include "catalog/records/data_catalog.h"
#include "catalog/replication/lease_configuration.h"
#include "etcd/catalog_label.h"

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
/// Each further try follows a concurrent publication.
constexpr int kMaxTryCount = 16;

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

Publication get_publication(const CatalogVersion& version) {
  return {version.publication_index(), version.publication_id()};
}

/// A rollback may undo a configuration until its publication is complete, so a new holder waits.
bool is_holder(const LeaseRecord& record, const NodeId& id) {
  const auto lists_holder = [&](const LeaseConfiguration& configuration) {
    return std::binary_search(configuration.holder_ids().begin(), configuration.holder_ids().end(),
                              id);
  };
  return lists_holder(record.current()) && (!record.has_former() || lists_holder(record.former()));
}

}  // namespace

bool is_write_quorum(std::size_t stored_count, std::size_t witness_count) {
  // With two witnesses, a majority would not tolerate a failure.
  return witness_count < kMinFaultTolerantWitnessCount ? 2 * stored_count >= witness_count
                                                       : 2 * stored_count > witness_count;
}

LeaseView read_lease_view(
    const std::function<std::shared_ptr<const KeyValue>(std::string_view)>& find_entry) {
  const auto publication = find_entry(kPublicationKey);
  LeaseView view{.publications = PublicationChain::parse_entry(publication.get())};
  view.version.set_publication_index(view.publications.get_last().index);
  view.version.set_publication_id(view.publications.get_last().id);
  for (const std::string_view key : {kCatalogIdentityKey, kCatalogEpochKey}) {
    if (const auto entry = find_entry(key)) {
      *view.version.mutable_history_id() += entry->value;
    }
  }
  const auto record = find_entry(kLeaseRecordKey);
  for (const auto& entry : {record, publication, find_entry(get_placement_key())}) {
    if (entry) {
      view.version.set_revision(std::max(view.version.revision(), entry->mod_revision));
    }
  }
  if (record) {
    view.record_revision = record->mod_revision;
    if (!view.record.ParseFromString(record->value)) {
      view.record.Clear();
    }
  }
  return view;
}

bool includes_version(const LeaseView& view, const CatalogVersion& version) {
  return view.version.history_id() == version.history_id() &&
         view.version.revision() >= version.revision() &&
         view.publications.covers_publication(get_publication(version));
}

bool LeaseProtocol::is_confirmed_at(nanoseconds time) {
  const std::lock_guard lock(mutex_);
  if (time < confirmation_time_) {
    return true;
  }
  const auto view = environment_.get_view();
  return time < confirmation_time_ + kLeaseDuration && is_holder(view->record, node_id_) &&
         view->publications.covers_publication(required_publication_);
}

Status LeaseProtocol::renew_lease() {
  // A witness must recover before a further failure, so it does not wait for two polls in turn.
  const bool is_recovering = !has_recovered_ && is_witness();
  if (!have_witnesses_failed_ && !is_recovering && try_confirm_with_witnesses()) {
    return {};
  }
  const nanoseconds start_time = environment_.get_time();
  // A session that is approved later may have begun after etcd was read.
  const std::uint64_t session_id = approved_session_id_;
  const bool has_read_etcd = try_catch_up_with_etcd();
  if (has_read_etcd && environment_.is_etcd_session_alive(session_id)) {
    record_confirmation(start_time);
    return {};
  }
  const PollKind kind = has_read_etcd ? PollKind::all_nodes_after_etcd : PollKind::all_nodes;
  return try_confirm_cache(start_time, kind) ? Status{} : make_unconfirmed_error();
}

Status LeaseProtocol::renew_in_background() {
  const auto view = environment_.get_view();
  if (view->record_revision == 0) {
    return {};
  }
  if (!has_recovered_) {
    // A failure is normal while the cluster starts. Only the witnesses poll all nodes for it.
    std::ignore = is_witness() ? renew_lease().has_value() : try_confirm_with_witnesses();
    return {};
  }
  const bool is_needed = is_holder(view->record, node_id_) || have_witnesses_failed_;
  return !is_needed || try_confirm_with_witnesses() ? Status{} : make_unconfirmed_error();
}

Status LeaseProtocol::publish_writes() {
  NEARCUT_RETURN_IF_ERROR(commit_publication());
  const auto view = environment_.get_view();
  NEARCUT_RETURN_IF_ERROR(complete_publication(*view));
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

bool LeaseProtocol::is_witness() {
  const auto view = environment_.get_view();
  return merge_ids(view->record.current().witness_ids(), view->record.former().witness_ids())
      .contains(node_id_);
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
    required_publication_ = std::ranges::max(
        required_publication_, get_publication(request.version()), {}, &Publication::index);
  }
  LeaseResponse response;
  response.set_incarnation(incarnation_);
  response.set_refuses_etcd(environment_.refuses_etcd());
  // In this order, the version is not older than the recovery.
  response.set_has_recovered(has_recovered_);
  response.set_has_lost_catalog(has_lost_catalog_ && !response.has_recovered());
  *response.mutable_version() = environment_.get_view()->version;
  return response;
}

void LeaseProtocol::record_confirmation(nanoseconds start_time) {
  const std::lock_guard lock(mutex_);
  confirmation_time_ = std::max(confirmation_time_, start_time);
  has_recovered_ = true;
}

Status LeaseProtocol::make_unconfirmed_error() {
  const auto view = environment_.get_view();
  return make_error(ErrorCode::unavailable,
                    "too few of the storage nodes [{}] confirm that the catalog of node '{}' is "
                    "current; retry at another gateway, or start or remove the nodes that are down",
                    format_ids(merge_ids(view->record.current().witness_ids(),
                                         view->record.former().witness_ids())),
                    node_id_);
}

/// Returns whether the cache has the last publication that etcd had during the call.
bool LeaseProtocol::try_catch_up_with_etcd() {
  const auto refresh = [this] { return environment_.refresh_catalog(/*is_quick=*/true); };
  const Result<PublicationChain> chain =
      refresh().and_then([this] { return environment_.read_publications(/*is_quick=*/true); });
  const auto is_covered = [&] {
    return environment_.get_view()->publications.covers_publication(chain->get_last());
  };
  return chain && (is_covered() || (refresh() && is_covered()));
}

/// Returns whether the nodes of `view` confirm the cache, which first obtains their versions.
bool LeaseProtocol::poll_nodes(const LeaseView& view, PollKind kind) {
  const LeaseRecord& record = view.record;
  const NodeIds current_ids = merge_ids(record.current().witness_ids());
  const NodeIds former_ids = merge_ids(record.former().witness_ids());
  const bool has_read_etcd = kind == PollKind::all_nodes_after_etcd;
  if (current_ids.empty()) {
    return has_read_etcd;
  }
  NodeIds polled_ids = merge_ids(current_ids, former_ids);
  if (kind != PollKind::witnesses) {
    polled_ids.merge(merge_ids(record.current().holder_ids(), record.former().holder_ids()));
  }
  NodeIds pending_ids;
  NodeIds approving_ids;
  NodeIds recovered_ids;
  NodeIds emptied_ids;
  for (const NodeId& id : polled_ids) {
    (has_read_etcd && !environment_.is_member(id) ? approving_ids : pending_ids).insert(id);
  }
  bool needs_recovered_witnesses = kind == PollKind::witnesses;
  const auto is_read_quorum = [&](const NodeIds& approving, const NodeIds& recovered) {
    const auto has_quorum = [&](const NodeIds& ids) {
      if (ids.empty() ||
          !is_write_quorum(ids.size() - count_common_ids(ids, recovered), ids.size())) {
        return true;
      }
      // If emptied and missing witnesses form a majority, a write may survive on any single node.
      const std::size_t emptied_count = count_common_ids(ids, emptied_ids);
      if (emptied_count > 0 &&
          2 * count_common_ids(ids, approving) < ids.size() + 2 * emptied_count &&
          approving != polled_ids) {
        return false;
      }
      // A cluster must start although one node does not.
      const bool is_one_missing = has_read_etcd && approving.size() + 1 >= polled_ids.size();
      return !needs_recovered_witnesses && count_common_ids(ids, approving) >=
                                               (is_one_missing ? (ids.size() + 1) / 2 : ids.size());
    };
    // A rolled-back etcd may have replaced the witnesses that have the writes that it lacks.
    return has_quorum(current_ids) && has_quorum(former_ids);
  };
  const auto count_response = [&](const NodeId& id, const Result<LeaseResponse>& response) {
    pending_ids.erase(id);
    // A node that has not yet adopted a restored catalog counts as unreachable.
    if (response && response->version().history_id() >= view.version.history_id()) {
      const bool has_found_rollback = response->refuses_etcd() && !environment_.refuses_etcd();
      if (has_found_rollback) {
        approved_session_id_ = 0;
      }
      if (has_found_rollback || !environment_.fetch_catalog(id, response->version())) {
        needs_recovered_witnesses = true;
      } else {
        approving_ids.insert(id);
        if (response->has_recovered()) {
          recovered_ids.insert(id);
        } else if (response->has_lost_catalog()) {
          emptied_ids.insert(id);
        }
      }
    }
    return is_read_quorum(pending_ids.empty() ? approving_ids : NodeIds(), recovered_ids) ||
           !is_read_quorum(merge_ids(approving_ids, pending_ids),
                           merge_ids(recovered_ids, pending_ids));
  };
  environment_.call_peers(NodeIds(pending_ids), {}, kPollTimeout, count_response);
  return is_read_quorum(approving_ids, recovered_ids);
}

bool LeaseProtocol::try_confirm_cache(nanoseconds start_time, PollKind kind) {
  const std::uint64_t session_id = environment_.get_etcd_session_id();
  auto view = environment_.get_view();
  for (int try_index = 0; try_index < kMaxTryCount; ++try_index) {
    const bool is_confirmed = poll_nodes(*view, kind);
    const auto polled_view = std::exchange(view, environment_.get_view());
    // Witnesses that have been replaced do not know the later writes.
    if (view->record_revision == polled_view->record_revision) {
      if (is_confirmed) {
        approved_session_id_ = session_id;
        record_confirmation(start_time);
      }
      return is_confirmed;
    }
  }
  return false;
}

bool LeaseProtocol::try_confirm_with_witnesses() {
  const bool is_confirmed = try_confirm_cache(environment_.get_time(), PollKind::witnesses);
  have_witnesses_failed_ = !is_confirmed;
  return is_confirmed;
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

/// After success, the cache has a further publication, of this writer or a concurrent one.
Status LeaseProtocol::commit_publication() {
  const std::int64_t known_index = environment_.get_view()->version.publication_index();
  for (int try_index = 0; try_index < kMaxTryCount; ++try_index) {
    const auto view = environment_.get_view();
    if (view->publications.is_full()) {
      NEARCUT_RETURN_IF_ERROR(complete_publication(*view));
    }
    Transaction transaction = view->publications.append_publication();
    if (const std::optional<LeaseRecord> record = propose_record(*view)) {
      const std::string key(kLeaseRecordKey);
      transaction.conditions.push_back({key, view->record_revision});
      transaction.puts.push_back({key, record->SerializeAsString()});
    }
    NEARCUT_ASSIGN_OR_RETURN(const auto result, environment_.commit_transaction(transaction));
    NEARCUT_RETURN_IF_ERROR(environment_.refresh_catalog(/*is_quick=*/false));
    // The next publication of another writer may be a late copy of one that a rollback has lost.
    if (environment_.get_view()->version.publication_index() >
        known_index + (result.is_committed ? 0 : 1)) {
      return {};
    }
  }
  return make_error(ErrorCode::unavailable, "'{}' changed during each of {} transactions",
                    kLeaseRecordKey, kMaxTryCount);
}

Status LeaseProtocol::complete_publication(const LeaseView& view) {
  NEARCUT_RETURN_IF_ERROR(store_on_witnesses(view));
  // Witnesses that have lost their disks also store a history that lacks acknowledged writes.
  NEARCUT_RETURN_IF_ERROR(renew_lease());
  // A rollback that loses the publication must follow its storage, or readers may not notice it.
  const Publication publication = view.publications.get_last();
  NEARCUT_ASSIGN_OR_RETURN(const PublicationChain chain,
                           environment_.read_publications(/*is_quick=*/false));
  if (!chain.lists_publication(publication)) {
    return make_error(ErrorCode::unavailable,
                      "etcd no longer lists the catalog's publication {}; repeat the command",
                      publication.index);
  }
  NEARCUT_RETURN_IF_ERROR(
      environment_.commit_transaction(make_completion_transaction(publication)));
  return {};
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
  for (int try_index = 0; try_index < kMaxTryCount; ++try_index) {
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
