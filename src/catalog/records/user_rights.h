#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/json.h"
#include "catalog/replication/catalog_cache.h"

// The catalog records that grant rights to a user name. No function does I/O.

namespace nearcut {

/// Includes the format version of the records.
inline constexpr std::string_view kFiltersPrefix = "catalog/filters/v1/";

/// Returns the user who may add versions to a filter. `first_version` is the record of version 1.
[[nodiscard]] std::string get_filter_owner(const Json& first_version);

/// Returns the changed records that give root the ingests, datasets and filters of user `name`,
/// each with the `mod_revision` of the record that it replaces. `should_remove_access` also removes
/// `name` from the restrictions of datasets.
[[nodiscard]] std::vector<KeyValue> plan_rights_removal(const CatalogCache& catalog,
                                                        const std::string& name,
                                                        bool should_remove_access);

}  // namespace nearcut
