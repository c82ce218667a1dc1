#pragma once

#include "catalog/data_catalog.h"
#include "replica/blob_service.h"
#include "replica/hedged_caller.h"
#include "replica/version_resolver.h"
#include "service/context.h"

namespace nearcut {

/// The parts of the data service that nodes of both roles have.
struct DataContext {
  explicit DataContext(NodeContext& node_context) : node(node_context) {}

  void add_route(std::string_view method, std::string_view pattern, Role required_role,
                 Status (*handler)(DataContext&, HttpExchange&)) {
    node.http_server.add_route(method, pattern, required_role,
                               std::bind_front(handler, std::ref(*this)));
  }

  NodeContext& node;
  DataCatalog catalog{node.etcd, node.catalog};
  HedgedCaller caller{node.rpc};
  BlobService blobs{node, catalog, caller};
  VersionResolver resolver{catalog, node.catalog_lease, blobs, node.config.memory_bytes};
};

}  // namespace nearcut
