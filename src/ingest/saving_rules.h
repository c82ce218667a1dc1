#pragma once

#include <string>

#include "catalog/records/data_catalog.h"
#include "catalog/replication/catalog_cache.h"
#include "net/user.h"

namespace nearcut {

/// Applies the rules of saved datasets to `request`, whose dataset is `dataset`: only a job writes
/// one, under a name that has neither another user's prefix nor ingested data, and no ingest
/// changes its steps.
[[nodiscard]] Status check_saving_rules(const DataSnapshot& snapshot, const CatalogCache& cache,
                                        const BeginIngestRequest& request, const Dataset& dataset,
                                        bool is_change, bool is_job, const User& user);

}  // namespace nearcut
