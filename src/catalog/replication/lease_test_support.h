#pragma once

#include <algorithm>
#include <map>

#include "catalog/replication/lease_protocol.h"

namespace nearcut {

/// One state of the catalog.
struct FakeCatalog {
  std::int64_t revision = 0;
  /// The ids of its transactions, in ascending order. The protocol does not see them.
  std::vector<int> write_ids;
  std::map<std::string, std::shared_ptr<const KeyValue>> entries;
  std::shared_ptr<const LeaseView> view = std::make_shared<LeaseView>();

  [[nodiscard]] bool includes_writes(const auto& sorted_ids) const {
    return std::ranges::includes(write_ids, sorted_ids);
  }
};

struct FakeEtcd {
  FakeCatalog catalog;
  RangeResult completions;
};

class FakeLeaseNode;

/// Nodes reach each other, and etcd, only within one side of a partition. There is no watch, so a
/// cache stays outdated until the protocol updates it.
struct FakeLeaseCluster {
  std::chrono::nanoseconds time{};
  FakeEtcd etcd;
  /// No node has the side -1.
  int etcd_side = 0;
  std::uint64_t etcd_session_id = 1;
  /// Whether a refresh can succeed without noticing a rollback, as with a half-open watch.
  bool is_rollback_hidden = false;
  int write_count = 0;
  std::set<int> acknowledged_ids;
  LeaseConfiguration selected_configuration;
  std::set<NodeId> removed_ids;
  std::map<NodeId, std::unique_ptr<FakeLeaseNode>> nodes;
  std::function<void(const NodeId&)> on_stored = [](const NodeId&) {};
  /// Runs while a request or a response is in transit.
  std::function<void()> on_message = [] {};

  void roll_back_etcd(const FakeEtcd& snapshot) {
    etcd = snapshot;
    ++etcd_session_id;
  }
};

/// Its cache makes only the checks that the protocol relies on.
class FakeLeaseNode final : public LeaseEnvironment {
 public:
  FakeLeaseNode(FakeLeaseCluster& cluster, NodeId id) : cluster_(cluster), id_(std::move(id)) {
    restart();
  }

  void restart() {
    cache = disk;
    has_conflict = false;
    protocol.emplace(*this, id_, std::to_string(++start_count_));
  }

  /// Returns whether the answer has every write that was acknowledged before the call.
  Result<bool> read_catalog() {
    const std::set<int> expected_ids = cluster_.acknowledged_ids;
    if (!protocol->is_confirmed_at(get_time())) {
      NEARCUT_RETURN_IF_ERROR(protocol->renew_lease());
    }
    return cache.includes_writes(expected_ids);
  }

  /// Returns whether the write is acknowledged.
  bool write_catalog() {
    if (!refresh_catalog(/*is_quick=*/false) || !apply_transaction({.puts = {{"dataset", ""}}})) {
      return false;
    }
    const std::array ids{cluster_.write_count};
    if (!refresh_catalog(/*is_quick=*/false) || !protocol->publish_writes() ||
        !cache.includes_writes(ids)) {
      return false;
    }
    cluster_.acknowledged_ids.insert(ids.front());
    return true;
  }

  std::chrono::nanoseconds get_time() override { return ++cluster_.time; }
  void sleep_for(std::chrono::nanoseconds duration) override { cluster_.time += duration; }
  std::shared_ptr<const LeaseView> get_view() override { return cache.view; }
  bool refuses_etcd() override { return has_conflict; }
  bool is_member(const NodeId& id) override { return !cluster_.removed_ids.contains(id); }
  LeaseConfiguration select_configuration(const LeaseConfiguration& /*current*/) override {
    return cluster_.selected_configuration;
  }

  std::uint64_t get_etcd_session_id() override {
    return has_session ? cluster_.etcd_session_id : 0;
  }
  bool is_etcd_session_alive(std::uint64_t id) override { return id == cluster_.etcd_session_id; }

  Status refresh_catalog(bool /*is_quick*/) override {
    return send_request(cluster_.etcd_side, [this]() -> Status {
      if (cluster_.etcd.catalog.includes_writes(cache.write_ids)) {
        cache = cluster_.etcd.catalog;
      } else if (!cluster_.is_rollback_hidden) {
        has_conflict = true;
      }
      return has_conflict ? make_error(ErrorCode::unavailable, "rolled back") : Status{};
    });
  }

  Result<PublicationChain> read_publications(bool /*is_quick*/) override {
    return send_request(cluster_.etcd_side, [this]() -> Result<PublicationChain> {
      return cluster_.etcd.catalog.view->publications;
    });
  }

  Status fetch_catalog(const NodeId& peer_id, const CatalogVersion& version) override {
    const FakeCatalog& offered = cluster_.nodes.at(peer_id)->cache;
    if (!includes_version(*cache.view, version) && offered.revision > cache.revision &&
        offered.view->publications.covers_publication(cache.view->publications.get_last())) {
      cache = offered;
    }
    return includes_version(*cache.view, version) ? Status{}
                                                  : make_error(ErrorCode::unavailable, "forked");
  }

  Status save_catalog() override {
    disk = cache;
    return {};
  }

  Result<TransactionResult> commit_transaction(const Transaction& transaction) override {
    return send_request(cluster_.etcd_side, [&] { return apply_transaction(transaction); });
  }

  void call_peers(const std::set<NodeId>& peer_ids, const LeaseRequest& request,
                  std::chrono::milliseconds /*timeout*/,
                  const ResponseHandler& on_response) override {
    for (const NodeId& id : peer_ids) {
      FakeLeaseNode& peer = *cluster_.nodes.at(id);
      const Result<LeaseResponse> response =
          send_request(peer.side, [&] { return peer.protocol->handle_request(id_, request); });
      if (response && request.kind() == LeaseRequest::STORE_VERSION) {
        cluster_.on_stored(id);
      }
      if (on_response(id, response)) {
        return;
      }
    }
  }

  int side = 0;
  bool has_session = false;
  bool has_conflict = false;
  FakeCatalog cache;
  FakeCatalog disk;
  std::optional<LeaseProtocol> protocol;

 private:
  auto send_request(const int& other_side, const auto& handle) -> decltype(handle()) {
    cluster_.on_message();
    if (side != other_side) {
      return make_error(ErrorCode::unavailable, "partitioned");
    }
    auto response = handle();
    cluster_.on_message();
    return response;
  }

  Result<TransactionResult> apply_transaction(const Transaction& transaction) {
    FakeCatalog& catalog = cluster_.etcd.catalog;
    if (!catalog.includes_writes(cache.write_ids)) {
      return make_error(ErrorCode::unavailable, "fenced");
    }
    const auto find_entry = [&](std::string_view key) { return catalog.entries[std::string(key)]; };
    for (const auto& [key, revision] : transaction.conditions) {
      if (const auto entry = find_entry(key); revision != (entry ? entry->mod_revision : 0)) {
        return TransactionResult{};
      }
    }
    ++catalog.revision;
    for (const auto& [key, value, lease_id] : transaction.puts) {
      if (key.starts_with(kCompletionPrefix)) {
        cluster_.etcd.completions.entries.push_back({key, value});
      } else {
        catalog.entries[key] = std::make_shared<KeyValue>(KeyValue{key, value, catalog.revision});
        catalog.write_ids.push_back(++cluster_.write_count);
      }
    }
    catalog.view = std::make_shared<LeaseView>(read_lease_view(find_entry));
    return TransactionResult{.is_committed = true};
  }

  FakeLeaseCluster& cluster_;
  const NodeId id_;
  int start_count_ = 0;
};

inline constexpr int kFakeStorageCount = 7;

/// Adds the storage nodes "s0" to "s6" and the holders "reader" and "writer", and returns whether
/// all have recovered. The first `witness_count` storage nodes are the witnesses.
inline bool start_fake_cluster(FakeLeaseCluster& cluster, int witness_count) {
  for (int index = 0; index < kFakeStorageCount; ++index) {
    const NodeId id = fmt::format("s{}", index);
    cluster.nodes[id] = std::make_unique<FakeLeaseNode>(cluster, id);
    if (index < witness_count) {
      cluster.selected_configuration.add_witness_ids(id);
    }
  }
  for (const char* id : {"reader", "writer"}) {
    cluster.nodes[id] = std::make_unique<FakeLeaseNode>(cluster, id);
    cluster.nodes[id]->has_session = true;
    cluster.selected_configuration.add_holder_ids(id);
  }
  return cluster.nodes.at("writer")->write_catalog() &&
         std::ranges::all_of(cluster.nodes, [](const auto& entry) {
           FakeLeaseNode& node = *entry.second;
           return node.refresh_catalog(/*is_quick=*/false) &&
                  node.protocol->renew_in_background() && node.read_catalog() &&
                  node.save_catalog();
         });
}

}  // namespace nearcut
