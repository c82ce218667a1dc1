#pragma once

#include <functional>
#include <string>

#include "client/ingest/ingest_session.h"
#include "cluster_simulation/model.h"

// Writes and reads datasets through the real client. The value of each cell follows from its
// position and from the write that produced its time step.

namespace nearcut::cluster_simulation {

/// Returns a small dataset without time steps, with a seeded layout.
[[nodiscard]] Dataset draw_empty_dataset(const std::string& name);

/// Begins an attempt that writes the days of `steps`, and uploads its shards. `base` is a fetched
/// suffix for a change, or else the result of draw_empty_dataset(). See BeginIngestRequest for
/// `replica_count`.
[[nodiscard]] Result<std::unique_ptr<IngestSession>> upload_steps(const Connection& connection,
                                                                  Dataset base,
                                                                  const StepWrites& steps,
                                                                  std::int64_t replica_count);

struct QueryCallCounts {
  std::int64_t begun_count = 0;
  std::int64_t ended_count = 0;
};

/// Counts the calls of query_dataset() by all clients.
[[nodiscard]] QueryCallCounts get_query_call_counts();

struct DatasetContents {
  std::int64_t version = 0;
  StepWrites steps;
};

/// Queries a whole dataset, at the latest version if `version` is null. Reports a violation if a
/// cell is wrong, missing or repeated. With `should_interrupt`, the client disconnects during the
/// result and later resumes from its cursor.
[[nodiscard]] Result<DatasetContents> query_dataset(const Connection& connection,
                                                    const std::string& name, bool should_interrupt,
                                                    const Json& version);

}  // namespace nearcut::cluster_simulation
