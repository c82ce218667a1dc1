#pragma once

#include <chrono>
#include <map>
#include <set>

#include "base/periodic_task.h"
#include "catalog/records/placement_transactions.h"
#include "catalog/records/record_removal.h"
#include "net/rpc.h"
#include "replica/expiry_timers.h"
#include "service/config.h"

namespace nearcut {

/// Makes the changes of the catalog that no request triggers. It moves groups away from nodes that
/// stay down and to new or returned nodes, ends completed moves, and expires ingest attempts and
/// retired versions.
///
/// The live storage node with the lowest id acts. Every change is conditional, so two controllers
/// at once are harmless.
class CatalogController {
 public:
  struct Dependencies {
    const NodeConfig& config;
    EtcdClient& etcd;
    const CatalogCache& cache;
    DataCatalog& catalog;
    const Membership& membership;
    VersionLoader load_version;
    Rpc& rpc;
  };

  explicit CatalogController(Dependencies dependencies) : node_(std::move(dependencies)) {}

  void start();
  void stop() { task_.stop(); }

 private:
  using Clock = std::chrono::steady_clock;

  struct Transitions {
    std::set<NodeId> lost_nodes;
    std::set<NodeId> returned_nodes;
  };

  struct Readmission {
    Clock::time_point time;
    /// The placement epoch at which the node had been excluded.
    std::int64_t exclusion_epoch = 0;
  };

  [[nodiscard]] Status control_catalog();
  [[nodiscard]] Status expire_records();
  /// Resets the replica count of one name that has no files left.
  [[nodiscard]] Status expire_replica_count();
  [[nodiscard]] RemovalFilter make_expiry_filter(const DataSnapshot& snapshot);
  /// Returns whether only the tag of a catalog restore retains the extended `version`, and its
  /// blobs were collected before that restore. It is then readable only without its record.
  [[nodiscard]] bool is_restore_tag_obsolete(const DataSnapshot& snapshot,
                                             const VersionRecord& version);
  [[nodiscard]] Status control_placement();
  /// A group with a later epoch keeps its former replicas, because they may have received uploads
  /// since the check of its new ones.
  [[nodiscard]] std::int64_t get_max_finishable_epoch(const DataSnapshot& snapshot) const;
  /// Gives those groups a new epoch once all clients use the current map. Their replicas then copy
  /// the remaining uploads before they report again.
  [[nodiscard]] Status request_upload_checks();
  /// Returns the nodes whose liveness has contradicted the placement map for long enough.
  [[nodiscard]] Transitions observe_liveness(const DataSnapshot& snapshot);
  /// Returns whether node `id` was excluded again right after its readmission, and an ingest that
  /// preceded both is still running. Each readmission would restart its commit.
  [[nodiscard]] bool is_excluded_by_commit(const DataSnapshot& snapshot, const NodeId& id,
                                           Clock::time_point exclusion_time) const;

  const Dependencies node_;
  /// When each contradiction began, keyed by node id and liveness.
  std::map<std::pair<NodeId, bool>, Clock::time_point> contradiction_times_;
  /// The last one of each node.
  std::map<NodeId, Readmission> readmissions_;
  /// Those of the versions that is_restore_tag_obsolete() has loaded.
  std::set<std::string> intact_generations_;
  /// All clients use the map of `observed_epoch_` from `propagation_time_` on.
  std::int64_t observed_epoch_ = 0;
  Clock::time_point propagation_time_;
  /// The last epoch that request_upload_checks() has assigned.
  std::int64_t propagated_epoch_ = 0;
  Clock::time_point expiry_time_;
  Clock::time_point pruning_time_ = Clock::now();
  ExpiryTimers expiry_timers_{node_.etcd};
  PeriodicTask task_;
};

}  // namespace nearcut
