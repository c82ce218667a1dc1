#include "service/node_catalog_lease.h"

#include <algorithm>
#include <cmath>
#include <ctime>
#include <future>
#include <random>

#include "catalog/records/data_catalog.h"
#include "catalog/replication/backup.h"
#include "catalog/replication/catalog_changes.h"
#include "catalog/replication/lease_configuration.h"
#include "etcd/backoff.h"
#include "service/blocking_handler.h"

namespace nearcut {
namespace {

using std::chrono::milliseconds;
using std::chrono::nanoseconds;

// Earlier releases use the codes 1 and 2.
constexpr MessageType kLeaseRequest{Channel::node, 10};
/// A CatalogChangesRequest. The response's payload is a CatalogChanges.
constexpr MessageType kGetCatalog{Channel::node, 11};

constexpr milliseconds kRenewalInterval = kLeaseDuration / 4;
/// A storage node that is no witness has no lease, and polls the witnesses only to recover. Those
/// polls are spread, so that their TLS handshakes do not delay the gateways' polls after a restart.
constexpr milliseconds kPollSpreadPerNode{20};
constexpr milliseconds kMaintenanceInterval{250};
constexpr milliseconds kMaintenanceRetryDelay{5000};
constexpr milliseconds kFetchTimeout{2000};
constexpr milliseconds kQuickReadTimeout{1000};
/// A change usually arrives through etcd's watch, which costs the witnesses nothing.
constexpr milliseconds kWatchTimeout{50};
constexpr milliseconds kWatchPollInterval{1};
/// Bounds the queue of a witness whose disk is blocked.
constexpr int kMaxPendingStoreCount = 1024;
constexpr int kMinFounderCount = 2;
/// A publisher connects to every gateway, so a node that collects garbage first waits for the
/// publication of another node (journal/design/catalog-relays.md).
constexpr milliseconds kPublicationDelayPerNode{10};
constexpr milliseconds kMaxPublicationDelay{4000};
constexpr int kPollCountPerPublicationDelay = 8;

/// The density grows exponentially up to `max_delay`, so that the first of `node_count` nodes that
/// wait together is usually well ahead of most others.
nanoseconds draw_suppression_delay(nanoseconds max_delay, std::size_t node_count) {
  const auto count = static_cast<double>(node_count + 1);
  std::random_device device;
  const double rank = std::uniform_real_distribution(1.0, count)(device);
  return std::chrono::duration_cast<nanoseconds>(max_delay * (std::log(rank) / std::log(count)));
}

tl::unexpected<Error> make_diverged_error(const std::string& write_id) {
  return make_error(ErrorCode::unavailable, "etcd does not confirm the catalog write '{}'",
                    write_id);
}

/// Fails only if etcd shows that it lacks `write_id`, because readers must work without etcd.
Status check_history(CatalogCache& catalog, const std::string& write_id) {
  return catalog.shares_history(write_id).value_or(true) ? Status{} : make_diverged_error(write_id);
}

/// One storage node with an empty disk also creates a catalog in an emptied etcd.
Status check_founders(const LeaseView& view, const Membership& membership) {
  if (view.record_revision == 0 && std::ranges::count(*membership.get_members(), NodeRole::storage,
                                                      &Member::role) < kMinFounderCount) {
    return make_error(ErrorCode::unavailable,
                      "the catalog is new, and fewer than {} storage nodes have joined it; start "
                      "the others, which report it if etcd has lost an earlier catalog",
                      kMinFounderCount);
  }
  return {};
}

}  // namespace

NodeCatalogLease::NodeCatalogLease(const NodeRecord& self, Rpc& rpc, EtcdClient& etcd,
                                   CatalogCache& catalog, const Membership& membership)
    : node_id_(self.id),
      role_(self.role),
      rpc_(rpc),
      etcd_(etcd),
      catalog_(catalog),
      membership_(membership),
      protocol_(*this, self.id, self.incarnation) {
  rpc.set_handler(kLeaseRequest, std::bind_front(&NodeCatalogLease::serve_request, this));
  set_blocking_handler(rpc, kGetCatalog, serving_thread_,
                       [this](const IncomingMessage& request) { return serve_catalog(request); });
}

void NodeCatalogLease::start() {
  // Other nodes do not poll the witnesses regularly, which a session needs to be approved.
  if (role_ == NodeRole::compute) {
    etcd_session_.start([this] { return catalog_.is_synchronized(); });
  }
  renewal_task_.start("catalog-lease", kRenewalInterval,
                      [this](const std::stop_token&) { return renew_in_background(); });
  maintenance_task_.start("witnesses", kMaintenanceInterval,
                          [this](const std::stop_token&) { return maintain_configuration(); });
}

void NodeCatalogLease::stop() {
  etcd_session_.stop();
  renewal_task_.stop();
  maintenance_task_.stop();
  store_thread_.stop();
  serving_thread_.stop();
}

Status NodeCatalogLease::confirm_catalog() {
  NEARCUT_RETURN_IF_ERROR(renew_expired_lease());
  save_first_configuration();
  return {};
}

/// A saved catalog from before a cluster's first publication names no witness, so only etcd could
/// confirm it after a restart. Any later one leads to the current witnesses.
void NodeCatalogLease::save_first_configuration() {
  if (!has_saved_configuration_ && get_view()->record_revision != 0) {
    // A node with a failed disk must keep serving. The cache retries and logs the error.
    std::ignore = catalog_.save_snapshot();
    has_saved_configuration_ = true;
  }
}

Status NodeCatalogLease::renew_expired_lease() {
  const nanoseconds arrival_time = get_time();
  if (protocol_.is_confirmed_at(arrival_time)) {
    return {};
  }
  const std::lock_guard lock(renewal_mutex_);
  if (protocol_.is_confirmed_at(arrival_time)) {
    return {};
  }
  if (renewal_status_ || renewal_end_time_ < arrival_time) {
    // A catalog without witnesses may be a rolled-back one. A publication names and consults them.
    renewal_status_ =
        get_view()->record_revision == 0
            ? refresh_catalog(/*is_quick=*/true).and_then([this] { return publish_writes(); })
            : protocol_.renew_lease();
    renewal_end_time_ = get_time();
  }
  failure_count_ += renewal_status_ ? 0 : 1;
  return renewal_status_;
}

Status NodeCatalogLease::publish_writes() {
  NEARCUT_RETURN_IF_ERROR(check_founders(*get_view(), membership_));
  const std::string write_id = catalog_.get_label().write_id;
  NEARCUT_RETURN_IF_ERROR(protocol_.publish_writes());
  save_first_configuration();
  return check_write_retained(write_id);
}

/// After a rollback, a copy from another node may have replaced the cache's unpublished writes.
Status NodeCatalogLease::check_write_retained(const std::string& write_id) {
  if (write_id.empty()) {
    return {};
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto entry,
                           etcd_.get_key(std::string(kCatalogHistoryPrefix) + write_id));
  return entry ? Status{} : make_diverged_error(write_id);
}

Status NodeCatalogLease::publish_cache() {
  const CatalogLabel label = catalog_.get_label();
  const std::size_t node_count = membership_.get_members()->size();
  const nanoseconds max_delay =
      std::min<nanoseconds>(kMaxPublicationDelay, kPublicationDelayPerNode * node_count);
  const nanoseconds start_time = get_time();
  const nanoseconds own_delay = draw_suppression_delay(max_delay, node_count);
  // The first known publication that follows the write.
  std::optional<Publication> publication;
  for (bool has_waited = false;; has_waited = true) {
    const auto view = get_view();
    if (!publication || !view->publications.lists_publication(*publication)) {
      publication = view->publications.get_revision() >= label.revision
                        ? std::optional(view->publications.get_last())
                        : std::nullopt;
    }
    if (publication) {
      NEARCUT_ASSIGN_OR_RETURN(const auto completions,
                               etcd_.get_prefix(kCompletionPrefix).and_then(parse_completions));
      if (view->publications.is_complete(*publication, completions)) {
        NEARCUT_RETURN_IF_ERROR(has_waited ? check_write_retained(label.write_id) : Status{});
        // etcd may have been rolled back to that publication.
        return confirm_catalog();
      }
    }
    const nanoseconds remaining_time =
        start_time + own_delay + (publication ? max_delay : nanoseconds()) - get_time();
    if (remaining_time <= nanoseconds()) {
      break;
    }
    sleep_for(std::min(remaining_time, max_delay / kPollCountPerPublicationDelay));
  }
  return publish_writes().and_then([&] { return check_write_retained(label.write_id); });
}

Status NodeCatalogLease::announce_cache() {
  NEARCUT_RETURN_IF_ERROR(publish_cache());
  // A publication is complete before its publisher has notified the holders.
  protocol_.notify_holders(*get_view());
  return {};
}

nanoseconds NodeCatalogLease::get_time() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + nanoseconds(time.tv_nsec);
}

void NodeCatalogLease::sleep_for(nanoseconds duration) { std::this_thread::sleep_for(duration); }

std::shared_ptr<const LeaseView> NodeCatalogLease::get_view() {
  const std::lock_guard lock(view_mutex_);
  // The loop ends when no change has arrived while the keys were read.
  for (std::int64_t revision = catalog_.get_revision(); revision != view_revision_;
       revision = catalog_.get_revision()) {
    view_ = std::make_shared<LeaseView>(
        read_lease_view(std::bind_front(&CatalogCache::find_entry, &catalog_)));
    view_revision_ = revision;
  }
  return view_;
}

LeaseConfiguration NodeCatalogLease::select_configuration(const LeaseConfiguration& current) {
  PlacementMap map;
  if (const CatalogCache::Entry entry = catalog_.find_entry(get_placement_key())) {
    map = parse_placement_map(entry->value).value_or(PlacementMap{});
  }
  return select_lease_configuration(current, *membership_.get_members(), map.draining_nodes,
                                    /*has_three_replicas=*/!map.three_replica_datasets.empty());
}

Status NodeCatalogLease::refresh_catalog(bool is_quick) {
  return is_quick ? catalog_.refresh_quickly() : catalog_.refresh();
}

Result<PublicationChain> NodeCatalogLease::read_publications(bool is_quick) {
  const RangeOptions options{.timeout = is_quick ? std::optional(kQuickReadTimeout) : std::nullopt};
  NEARCUT_ASSIGN_OR_RETURN(const RangeResult range, etcd_.get_prefix(kPublicationKey, options));
  return PublicationChain::find_in_entries(range.entries);
}

Status NodeCatalogLease::fetch_catalog(const NodeId& peer_id, const CatalogVersion& version) {
  const auto has_version = [&] { return includes_version(*get_view(), version); };
  const nanoseconds watch_deadline = get_time() + kWatchTimeout;
  while (!has_version() && catalog_.is_synchronized() && get_time() < watch_deadline) {
    sleep_for(kWatchPollInterval);
  }
  if (!has_version() && version.history_id() == get_view()->version.history_id()) {
    const auto request_changes = [&](CatalogChangesRequest request) {
      request.set_write_id(catalog_.get_label().write_id);
      return rpc_.call_and_wait(peer_id, {kGetCatalog, request.SerializeAsString()}, kFetchTimeout)
          .and_then(parse_catalog_changes);
    };
    NEARCUT_ASSIGN_OR_RETURN(auto state,
                             fetch_catalog_state(catalog_.get_state(), request_changes));
    if (state) {
      // The watch must not apply the changes of a rolled-back etcd to a copy of the lost history.
      NEARCUT_RETURN_IF_ERROR(check_history(catalog_, state->get_label().write_id));
      NEARCUT_RETURN_IF_ERROR(catalog_.adopt_state(*std::move(state)));
    }
  }
  if (!has_version()) {
    return make_error(ErrorCode::unavailable, "node '{}' cannot adopt revision {} of node '{}'",
                      node_id_, version.revision(), peer_id);
  }
  return {};
}

Result<TransactionResult> NodeCatalogLease::commit_transaction(const Transaction& transaction) {
  return etcd_.commit_transaction(transaction);
}

void NodeCatalogLease::call_peers(const std::set<NodeId>& peer_ids, const LeaseRequest& request,
                                  milliseconds timeout, const ResponseHandler& on_response) {
  using Arrival = std::pair<NodeId, Result<LeaseResponse>>;
  struct Arrivals {
    std::vector<std::promise<Arrival>> promises;
    /// For the loop's thread only.
    std::size_t count = 0;
  };
  const auto arrivals = std::make_shared<Arrivals>();
  arrivals->promises.resize(peer_ids.size());
  std::vector<std::future<Arrival>> futures;
  for (std::promise<Arrival>& promise : arrivals->promises) {
    futures.push_back(promise.get_future());
  }
  const std::string header = request.SerializeAsString();
  for (const NodeId& id : peer_ids) {
    rpc_.call(id, {kLeaseRequest, header}, timeout,
              [arrivals, id](const Result<IncomingMessage>& response) {
                arrivals->promises[arrivals->count++].set_value(
                    {id, response.and_then(parse_header<LeaseResponse>)});
              });
  }
  for (std::future<Arrival>& future : futures) {
    const auto [id, response] = future.get();
    if (on_response(id, response)) {
      return;
    }
  }
}

void NodeCatalogLease::serve_request(const IncomingMessage& message,
                                     const Rpc::Responder& respond) {
  const Result<LeaseRequest> request = parse_header<LeaseRequest>(message);
  if (!request) {
    respond(tl::make_unexpected(request.error()));
    return;
  }
  const auto send_response = [this, sender_id = message.sender, request = *request, respond] {
    respond(protocol_.handle_request(sender_id, request).map([&](const LeaseResponse& response) {
      // The first publication of a cluster names its witnesses, which can recover only now.
      if (request.kind() == LeaseRequest::STORE_VERSION && !response.has_recovered()) {
        renewal_task_.request_run();
      }
      return RpcResponse{response.SerializeAsString()};
    }));
  };
  if (request->kind() != LeaseRequest::STORE_VERSION) {
    send_response();
  } else if (pending_store_count_ >= kMaxPendingStoreCount) {
    respond(make_error(ErrorCode::unavailable, "node '{}' cannot save its catalog", node_id_));
  } else {
    ++pending_store_count_;
    store_thread_.post([this, send_response] {
      send_response();
      --pending_store_count_;
    });
  }
}

Result<RpcResponse> NodeCatalogLease::serve_catalog(const IncomingMessage& message) {
  NEARCUT_ASSIGN_OR_RETURN(const auto request, parse_header<CatalogChangesRequest>(message));
  NEARCUT_RETURN_IF_ERROR(check_history(catalog_, request.write_id()));
  const std::string changes = catalog_.list_changes(request).SerializeAsString();
  return RpcResponse{.payload = copy_to_block(as_byte_span(changes)), .lane = Lane::interactive};
}

Status NodeCatalogLease::renew_in_background() {
  if (role_ == NodeRole::storage && !protocol_.is_witness() && get_view()->record_revision != 0) {
    if (!poll_time_) {
      poll_time_ =
          get_time() + draw_jitter(kPollSpreadPerNode * std::ssize(*membership_.get_members()));
    }
    if (get_time() < *poll_time_) {
      return {};
    }
    poll_time_.reset();
  }
  return protocol_.renew_in_background();
}

/// Replaces failed witnesses and holders while no client writes. The live node with the lowest id
/// acts; the changes are conditional, so two nodes at once are harmless.
Status NodeCatalogLease::maintain_configuration() {
  // Otherwise a first request that comes much later would depend on the disk.
  save_first_configuration();
  const std::int64_t revision = catalog_.get_revision();
  if (revision == maintained_revision_ || !catalog_.is_synchronized() ||
      get_time() < maintenance_retry_time_) {
    return {};
  }
  const auto members = membership_.get_members();
  const auto maintainer = std::ranges::find_if(*members, &Member::is_live);
  // The first node of a new cluster must not become its only witness.
  const bool is_premature =
      get_view()->version.revision() == 0 &&
      std::cmp_less(std::ranges::count(*members, NodeRole::storage, &Member::role),
                    kMinFaultTolerantWitnessCount);
  if (maintainer == members->end() || maintainer->id != node_id_ || is_premature ||
      !protocol_.needs_reconfiguration()) {
    maintained_revision_ = revision;
    return {};
  }
  // The refresh detects an etcd that has lost the catalog, before anything is written to it.
  Status status = catalog_.refresh().and_then([this] { return protocol_.publish_writes(); });
  if (!status) {
    maintenance_retry_time_ = get_time() + kMaintenanceRetryDelay;
  }
  return status;
}

}  // namespace nearcut
