#pragma once

#include "ingest/ingest_commit.h"
#include "ingest/ingest_opening.h"
#include "net/http_server.h"

namespace nearcut {

/// /v1/ingests: begins, renews and commits attempts. The bodies are in
/// catalog/records/data_records.proto.
struct IngestRoutes {
  /// The handlers hold copies of this object.
  void add_routes(HttpServer& server) const;

  EtcdClient& etcd;
  DataCatalog& catalog;
  CatalogLease& lease;
  Rpc& rpc;
  IngestOpener opener;
  IngestCommitter committer;
};

}  // namespace nearcut
