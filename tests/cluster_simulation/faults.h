#pragma once

#include <functional>
#include <vector>

#include "cluster_simulation/catalog_rollback.h"
#include "cluster_simulation/disk_damage.h"

namespace nearcut::cluster_simulation {

struct FaultContext {
  Cluster& cluster;
  DiskDamage& damage;
  CatalogRollback& rollback;
  /// Blocks for as long as a temporary fault is to last.
  std::function<void()> wait_during_fault;
  /// Excludes the faults that affect more than one machine.
  bool is_single_fault = false;
};

struct FaultKind {
  int weight;
  /// Ends the fault before returning if it is temporary. Calls may overlap.
  void (*inject)(const FaultContext&);
};

/// Returns the kinds with the weights of one seed. Half of the seeds omit some kinds and prefer
/// others, because many bugs need several faults of a few kinds.
[[nodiscard]] std::vector<FaultKind> draw_fault_kinds();

/// Rolls etcd back after a time in which some nodes receive no write, so that they accept the old
/// catalog and continue it while the other nodes refuse it. Then often changes the witnesses.
void fork_catalog(const FaultContext& context);

/// Kills, pauses or isolates all `machines` at once, or with `is_destructive` stops them and
/// empties the disks of the storage nodes. They return after `wait_during_fault`.
void fail_machines(const std::vector<Machine*>& machines, bool is_destructive,
                   const std::function<void()>& wait_during_fault);

/// Sends one in `period` HTTP write requests, to nodes and to etcd, again after a random delay.
void start_repeating_requests(std::int64_t period);

}  // namespace nearcut::cluster_simulation
