#pragma once

#include "replica/data_context.h"

namespace nearcut {

/// /v1/ingests: begins, renews and commits attempts. The bodies are in catalog/data_records.proto.
void add_ingest_routes(DataContext& data);

}  // namespace nearcut
