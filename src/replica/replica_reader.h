#pragma once

#include <memory>
#include <set>

#include "catalog/records/data_catalog.h"
#include "replica/data_service.h"
#include "replica/hedged_caller.h"
#include "scan/read_service.h"

namespace nearcut {

/// Where a node finds the replicas of segments.
struct ReplicaSources {
  const NodeId& node_id;
  const DataCatalog& catalog;
  HedgedCaller& caller;
  /// On a compute node this is null, and `report_bad_shard` is never called.
  SegmentStore* store = nullptr;
  BadShardHandler report_bad_shard;
  /// If not null, a failed read adds the holders that did not answer.
  std::set<NodeId>* unreachable_nodes = nullptr;
};

/// See DataService::create_reader().
[[nodiscard]] std::unique_ptr<RegionReader> create_replica_reader(ReplicaSources sources,
                                                                  const ScanRequest& scan,
                                                                  ReadContext& context);

}  // namespace nearcut
