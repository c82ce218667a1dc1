#pragma once

#include "ingest/ingest_routes.h"

namespace nearcut {

/// POST /v1/datasets/{dataset}/remove-steps: opens and commits an ingest attempt that uploads
/// nothing. A client repeats the request while the commit runs, through any gateway.
struct StepRemovalRoute {
  /// The handler holds a copy of this object.
  void add_route(HttpServer& server) const;

  IngestRoutes ingest;
  VersionResolver& resolver;
};

}  // namespace nearcut
