#pragma once

#include <memory>

#include "replica/data_context.h"
#include "replica/data_service.h"
#include "storage/read_service.h"

namespace nearcut {

/// See DataService::create_reader(). `store` is null, and `report_bad_shard` is never called, on a
/// compute node.
[[nodiscard]] std::unique_ptr<RegionReader> create_replica_reader(DataContext& data,
                                                                  SegmentStore* store,
                                                                  BadShardHandler report_bad_shard,
                                                                  const ScanRequest& scan,
                                                                  ReadContext& context);

}  // namespace nearcut
