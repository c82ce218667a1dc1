#pragma once

// Compares copies of a catalog, also across restores. A summary is a CatalogSnapshot with only the
// few entries that these comparisons need, so that it fits into one value of etcd.

#include <string>
#include <string_view>

#include "catalog/replication/catalog_state.h"

namespace nearcut {

/// Is followed by the id of a node that refuses etcd's catalog. The key has a lease, and holds the
/// serialized summary of the node's copy.
inline constexpr std::string_view kRefusedSummaryPrefix = "refusals/v1/summaries/";

/// Begins the tags that a restore gives to retired versions.
inline constexpr std::string_view kRestoreTagPrefix = "catalog-restore-";

[[nodiscard]] CatalogSnapshot summarize_catalog(const CatalogState& state);
[[nodiscard]] CatalogSnapshot summarize_catalog(const CatalogSnapshot& snapshot);

/// Returns the catalog entry which records that `epoch` began with the state of the summary
/// `source`, and whether the operator has discarded all writes that `source` lacks.
[[nodiscard]] KeyValue make_origin_entry(std::string_view epoch, CatalogSnapshot source,
                                         bool discards_newer_writes);

/// Returns whether `other` has a later change of a dataset, tag, filter, user or the placement than
/// `summary`, which no operator has discarded. Both are summaries. Returns false for different
/// catalogs, and for the two branches of a rollback, which rank_branch() orders.
[[nodiscard]] bool lacks_client_writes(const CatalogSnapshot& summary,
                                       const CatalogSnapshot& other);

/// Returns whether a restore after `epoch` in the history of `summary` has discarded newer writes.
[[nodiscard]] bool has_discarding_restore(const CatalogSnapshot& summary, std::string_view epoch);

/// Returns whether two summaries have the same datasets, tags, filters and users.
[[nodiscard]] bool has_same_client_records(const CatalogSnapshot& summary,
                                           const CatalogSnapshot& other);

[[nodiscard]] bool has_same_placement(const CatalogSnapshot& summary, const CatalogSnapshot& other);

/// Returns whether `summary` is the state of the summary `earlier`, or a successor of it.
[[nodiscard]] bool continues_catalog(const CatalogSnapshot& summary,
                                     const CatalogSnapshot& earlier);

/// Returns whether the state with which the epoch of `restored` began is in the history of
/// `summary`. Each version number of that state then denotes the same data in both.
[[nodiscard]] bool follows_restored_state(const CatalogSnapshot& summary,
                                          const CatalogSnapshot& restored);

}  // namespace nearcut
