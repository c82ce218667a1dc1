#pragma once

#include <deque>
#include <map>

#include "base/blocking_scope.h"
#include "base/periodic_task.h"
#include "base/thread.h"
#include "catalog/records/data_catalog.h"
#include "replica/hedged_caller.h"
#include "scan/local_partial_store.h"
#include "service/context.h"

namespace nearcut {

/// A node's PartialStore. It exchanges entries with the other replicas of their segments, so a task
/// finds them wherever it runs. It also maintains the local entries. Thread-safe.
class PartialService final : public LocalPartialStore, private BlockingObserver {
 public:
  PartialService(NodeContext& node, DataCatalog& catalog, PeerStatusTable& peer_statuses);

  void start();
  /// Writes the remaining entries.
  void stop();
  void describe_status(Json& status) const;

  void locate_entries(std::span<const PartialGroup> groups, const Dataset& dataset,
                      const SegmentPosition& segment) override;
  [[nodiscard]] std::vector<PartialKey> list_keys(const PartialGroup& group) override;
  [[nodiscard]] bool contains_entry(const PartialKey& key) override;
  [[nodiscard]] std::shared_ptr<const Block> read_entry(const PartialKey& key) override;

 private:
  using Clock = std::chrono::steady_clock;

  struct RemoteEntry {
    NodeId node_id;
    std::size_t byte_count = 0;
  };

  void begin_blocking(WaitCause /*cause*/) override {}
  void end_blocking() override {}
  /// Ends the waits of this service's threads.
  [[nodiscard]] bool is_cancelled() const override { return Clock::now() > stop_deadline_.load(); }

  [[nodiscard]] RpcResponse serve_listing(const IncomingMessage& request);
  void serve_entry(const IncomingMessage& request, const Rpc::Responder& respond);
  /// Returns the responses that arrive within `timeout`, and before their peers fall silent.
  [[nodiscard]] std::vector<IncomingMessage> call_peers(const std::vector<NodeId>& peers,
                                                        MessageType type, const std::string& header,
                                                        std::chrono::milliseconds timeout);
  /// Requires `mutex_`.
  void expire_locations(Clock::time_point now);
  [[nodiscard]] Status run_maintenance(bool should_flush);
  [[nodiscard]] Status remove_purged_datasets();
  void add_metrics();

  NodeContext& node_;
  DataCatalog& catalog_;
  PeerStatusTable& peer_statuses_;

  std::mutex mutex_;
  std::map<PartialKey, RemoteEntry> remote_entries_;
  /// When each group was last located, and the same in order of time.
  std::map<PartialGroup, Clock::time_point> location_times_;
  std::deque<std::pair<Clock::time_point, PartialGroup>> location_order_;
  std::atomic<std::uint64_t> fetched_bytes_ = 0;

  /// These belong to the maintenance thread.
  Reservation index_memory_;
  Clock::time_point next_purge_check_time_;
  std::weak_ptr<const DataSnapshot> checked_snapshot_;
  std::set<std::string> checked_uuids_;

  std::atomic<Clock::time_point> stop_deadline_ = Clock::time_point::max();
  ThreadPool server_threads_;
  PeriodicTask maintenance_;
};

}  // namespace nearcut
