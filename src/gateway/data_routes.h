#pragma once

#include "replica/data_context.h"

// Each function is defined in the source file of its routes.

namespace nearcut {

/// /v1/datasets: lists and describes datasets.
void add_dataset_routes(HttpServer& server, DataCatalog& catalog, CatalogLease& lease,
                        VersionResolver& resolver);

/// /v1/replication: describes the state of the replicas, and drains and removes nodes.
void add_replication_routes(DataContext& data);

/// Sets the member "replication" of `cluster` to the body of GET /v1/replication.
void add_replication_status(DataContext& data, Json& cluster);

}  // namespace nearcut
