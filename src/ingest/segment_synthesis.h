#pragma once

#include <stop_token>

#include "ingest/ingest_attempt.h"
#include "ingest/job_poller.h"
#include "replica/shard_copier.h"

// `nearcut generate` replaces the uploads of an attempt by a job on the storage nodes.

namespace nearcut {

struct SegmentSynthesizer {
  /// Generates the segments of a synthetic attempt for which this node is the chosen replica and
  /// which it does not have yet. The other replica copies them in the commit. Returns 0, the number
  /// of missing shards.
  [[nodiscard]] Result<std::int64_t> operator()(const IngestAttempt& attempt, WriteMeter& meter,
                                                const std::stop_token& stop_token) const;

  NodeId node_id;
  SegmentStore& store;
  MemoryBudget& memory;
  std::int64_t thread_count = 1;
};

/// Adds the route that starts and polls the SegmentSynthesizer of every storage node.
void add_synthesis_route(HttpServer& server, DataCatalog& catalog, JobPoller poller);

}  // namespace nearcut
