#pragma once

#include "replica/version_resolver.h"
#include "storage/segment_store.h"

namespace nearcut {

/// Receives a storage node's shards from clients.
struct UploadHandlers {
  /// Adds the upload routes, and answers kListSegments on `pool`. The handlers hold copies of this
  /// object.
  void add_handlers(HttpServer& server, Rpc& rpc, ThreadPool& pool) const;

  NodeId node_id;
  DataCatalog& catalog;
  VersionResolver& resolver;
  SegmentStore& store;
  MemoryBudget& memory;
};

}  // namespace nearcut
