#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "catalog/replication/lease.pb.h"
#include "catalog/replication/publication.h"
#include "etcd/etcd_client.h"
#include "net/message.h"

namespace nearcut {

inline constexpr std::chrono::milliseconds kLeaseDuration{1000};
/// Holds a LeaseRecord.
inline constexpr std::string_view kLeaseRecordKey = "catalog/lease/v1/configuration";

/// What the protocol needs of a node's cached catalog, at one revision.
struct LeaseView {
  /// Its `history_id` is constant in a process.
  CatalogVersion version;
  PublicationChain publications;
  LeaseRecord record;
  /// 0 until the first publication.
  std::int64_t record_revision = 0;
};

/// `find_entry` returns null for an absent key.
[[nodiscard]] LeaseView read_lease_view(
    const std::function<std::shared_ptr<const KeyValue>(std::string_view)>& find_entry);

/// Returns whether `view` has every acknowledged write of a catalog with `version`.
[[nodiscard]] bool includes_version(const LeaseView& view, const CatalogVersion& version);

/// Returns whether a write that `stored_count` witnesses have stored may be acknowledged.
[[nodiscard]] bool is_write_quorum(std::size_t stored_count, std::size_t witness_count);

/// A node's clock, cached catalog, etcd and peers. Thread-safe.
class LeaseEnvironment {
 public:
  /// Returns true to ignore the remaining responses.
  using ResponseHandler = std::function<bool(const NodeId&, const Result<LeaseResponse>&)>;

  virtual ~LeaseEnvironment() = default;

  /// Monotonic, and advances while the process or the machine is suspended.
  [[nodiscard]] virtual std::chrono::nanoseconds get_time() = 0;
  virtual void sleep_for(std::chrono::nanoseconds duration) = 0;

  /// These five never block.
  [[nodiscard]] virtual std::shared_ptr<const LeaseView> get_view() = 0;
  /// See CatalogCache::check_conflict().
  [[nodiscard]] virtual bool refuses_etcd() = 0;
  [[nodiscard]] virtual bool is_member(const NodeId& id) = 0;
  /// See EtcdSession.
  [[nodiscard]] virtual std::uint64_t get_etcd_session_id() = 0;
  /// Applies select_lease_configuration() to the cached catalog.
  [[nodiscard]] virtual LeaseConfiguration select_configuration(
      const LeaseConfiguration& current) = 0;

  /// Loads every committed write from etcd. If `is_quick`, it does not wait for an election.
  [[nodiscard]] virtual Status refresh_catalog(bool is_quick) = 0;
  /// Reads etcd, not the cache.
  [[nodiscard]] virtual Result<PublicationChain> read_publications(bool is_quick) = 0;
  [[nodiscard]] virtual bool is_etcd_session_alive(std::uint64_t id) = 0;
  /// After success the cache includes `version`, which `peer_id` has.
  [[nodiscard]] virtual Status fetch_catalog(const NodeId& peer_id,
                                             const CatalogVersion& version) = 0;
  /// Makes the cache durable.
  [[nodiscard]] virtual Status save_catalog() = 0;
  [[nodiscard]] virtual Result<TransactionResult> commit_transaction(
      const Transaction& transaction) = 0;

  /// Sends `request` to the LeaseProtocol::handle_request() of all `peer_ids` concurrently. Passes
  /// each result to `on_response` in the calling thread, in order of arrival.
  virtual void call_peers(const std::set<NodeId>& peer_ids, const LeaseRequest& request,
                          std::chrono::milliseconds timeout,
                          const ResponseHandler& on_response) = 0;
};

/// The logic of CatalogLease, without I/O of its own. Thread-safe. The safety argument is in
/// journal/design/catalog-freshness.md.
///
/// A publication is complete once a write quorum of the witnesses has stored it, the writer has
/// been confirmed like a reader, and etcd still has it. The writer then notifies each holder, or
/// waits until that holder's lease has expired. A reader is confirmed by one of:
/// - recovered witnesses that intersect every write quorum;
/// - etcd, in a session that began before an earlier confirmation;
/// - a poll of all witnesses and holders, if too few witnesses have recovered.
/// A node has recovered once it has been confirmed.
class LeaseProtocol {
 public:
  /// `environment` must outlive the protocol. `incarnation` differs for each start of the process.
  LeaseProtocol(LeaseEnvironment& environment, NodeId node_id, std::string incarnation)
      : environment_(environment),
        node_id_(std::move(node_id)),
        incarnation_(std::move(incarnation)) {}

  /// Returns whether the cache is known to have every write that was acknowledged before `time`,
  /// which is not in the future. Never blocks.
  [[nodiscard]] bool is_confirmed_at(std::chrono::nanoseconds time);

  /// Call this before the first request if the node has started without a saved catalog.
  void record_empty_start() { has_lost_catalog_ = is_witness(); }

  /// After success, the cache has every write that was acknowledged before the call.
  [[nodiscard]] Status renew_lease();

  /// Call this several times per kLeaseDuration. Only a recovering witness sends etcd requests.
  [[nodiscard]] Status renew_in_background();

  /// See CatalogLease::publish_writes(). Also adapts the configuration to the members.
  [[nodiscard]] Status publish_writes();

  /// Returns once each holder requires the last publication of `view`, or has lost the lease that
  /// it had before the call.
  void notify_holders(const LeaseView& view);

  /// Includes a former witness whose replacement is not complete.
  [[nodiscard]] bool is_witness();

  /// Returns whether publish_writes() would change the LeaseRecord.
  [[nodiscard]] bool needs_reconfiguration();

  /// Blocks only for LeaseRequest::STORE_VERSION.
  [[nodiscard]] Result<LeaseResponse> handle_request(const NodeId& sender_id,
                                                     const LeaseRequest& request);

 private:
  enum class PollKind : std::uint8_t { witnesses, all_nodes, all_nodes_after_etcd };

  void record_confirmation(std::chrono::nanoseconds start_time);
  [[nodiscard]] Status make_unconfirmed_error();
  [[nodiscard]] bool try_catch_up_with_etcd();
  [[nodiscard]] bool poll_nodes(const LeaseView& view, PollKind kind);
  [[nodiscard]] bool try_confirm_cache(std::chrono::nanoseconds start_time, PollKind kind);
  [[nodiscard]] bool try_confirm_with_witnesses();

  [[nodiscard]] std::optional<LeaseRecord> propose_record(const LeaseView& view);
  [[nodiscard]] Status commit_publication();
  [[nodiscard]] Status complete_publication(const LeaseView& view);
  [[nodiscard]] Status store_on_witnesses(const LeaseView& view);

  LeaseEnvironment& environment_;
  const NodeId node_id_;
  const std::string incarnation_;
  bool has_lost_catalog_ = false;
  std::atomic<bool> has_recovered_ = false;
  std::atomic<bool> have_witnesses_failed_ = false;
  /// The session that was open before a poll last confirmed the cache, or 0.
  std::atomic<std::uint64_t> approved_session_id_ = 0;

  std::mutex mutex_;
  /// When the last successful confirmation began, so that a pause cannot extend the lease.
  std::chrono::nanoseconds confirmation_time_ = std::chrono::nanoseconds::min();
  Publication required_publication_;
};

}  // namespace nearcut
