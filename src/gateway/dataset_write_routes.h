#pragma once

#include "catalog/records/dataset_changes.h"
#include "catalog/replication/catalog_lease.h"
#include "net/http_server.h"
#include "replica/version_resolver.h"
#include "service/catalog_memory.h"

namespace nearcut {

/// The routes below /v1/datasets that delete, restore, transfer and restrict datasets, and the list
/// of versions on which a client bases those changes.
struct DatasetWriteRoutes {
  /// The handlers hold copies of this object.
  void add_routes(HttpServer& server) const;

  EtcdClient& etcd;
  const CatalogCache& cache;
  DataCatalog& catalog;
  CatalogLease& lease;
  VersionResolver& resolver;
  VersionRetention retention;
  CatalogCapacity capacity;
};

}  // namespace nearcut
