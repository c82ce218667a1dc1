#pragma once

#include "base/json.h"
#include "catalog/records/data_catalog.h"

// The JSON documents of the dataset routes.

namespace nearcut {

[[nodiscard]] Json summarize_version(const VersionRecord& version);

/// The size of the text of summarize_version(), without and with the names of the variables.
inline constexpr std::size_t kSummaryTextBytes = 300;
[[nodiscard]] std::size_t estimate_summary_text_bytes(const VersionRecord& version);

/// Extends summarize_version() with axes, variables and layout. `has_coordinates` adds the values
/// and bounds of each axis.
[[nodiscard]] Json describe_dataset(const DataSnapshot& snapshot, const VersionRecord& version,
                                    const Dataset& dataset, bool has_coordinates);

/// Requires `segment_id` to exist.
[[nodiscard]] Json describe_segment(const PlacementMap& map, const Dataset& dataset,
                                    std::int64_t segment_id);

}  // namespace nearcut
