#pragma once

#include "catalog/records/membership.h"
#include "net/http_server.h"
#include "replica/version_resolver.h"

// Each function is defined in the source file of its routes.

namespace nearcut {

/// /v1/datasets: lists and describes datasets.
void add_dataset_routes(HttpServer& server, DataCatalog& catalog, CatalogLease& lease,
                        VersionResolver& resolver);

/// Returns whether the lists of datasets show `record` to `user`.
[[nodiscard]] bool is_listed_dataset(const DataSnapshot& snapshot, const DatasetRecord& record,
                                     const User& user);

/// /v1/search: finds datasets by words, dates and area.
void add_search_route(HttpServer& server, DataCatalog& catalog, CatalogLease& lease,
                      VersionResolver& resolver);

struct ReplicationDependencies {
  EtcdClient& etcd;
  CatalogCache& cache;
  DataCatalog& catalog;
  const Membership& membership;
  CatalogLease& lease;
  Rpc& rpc;
};

/// /v1/replication: describes the state of the replicas, and drains and removes nodes.
void add_replication_routes(HttpServer& server, const ReplicationDependencies& node);

/// /v1/datasets/{dataset}/rewrite: controls the ShardUpgrader of each storage node.
/// add_replication_routes() calls it.
void add_rewrite_routes(HttpServer& server, const ReplicationDependencies& node);

/// Sets the member "replication" of `cluster` to the body of GET /v1/replication.
void add_replication_status(const ReplicationDependencies& node, Json& cluster);

}  // namespace nearcut
