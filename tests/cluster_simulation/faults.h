#pragma once

#include <functional>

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

/// Injects a random fault, and ends it before returning if it is temporary. Calls may overlap.
void inject_random_fault(const FaultContext& context);

/// Sends one in `period` HTTP write requests, to nodes and to etcd, again after a random delay.
void start_repeating_requests(std::int64_t period);

}  // namespace nearcut::cluster_simulation
