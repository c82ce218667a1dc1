#pragma once

#include "replica/data_context.h"

namespace nearcut {

/// Validates `request` against the latest version of its dataset, and begins an attempt or joins
/// the open one of an equal request. The attempt can commit only as the successor of that version.
[[nodiscard]] Result<IngestState> open_attempt(DataContext& data, BeginIngestRequest request,
                                               const User& user);

/// Returns what a client needs to upload the shards of `ingest`.
[[nodiscard]] IngestState describe_ingest(const DataContext& data, const IngestRecord& ingest);

}  // namespace nearcut
