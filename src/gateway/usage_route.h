#pragma once

#include "catalog/records/data_catalog.h"
#include "job/usage_meter.h"

namespace nearcut {

/// Adds GET /v1/usage.
void add_usage_route(NodeContext& node, UsageMeter& meter, const DataCatalog& catalog);

}  // namespace nearcut
