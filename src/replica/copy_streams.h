#pragma once

#include <cstddef>
#include <map>
#include <vector>

#include "catalog/records/placement_map.h"

namespace nearcut {

/// The groups that one thread copies, by the number of their complete copies on other nodes.
using CopyStream = std::map<std::size_t, std::vector<std::size_t>>;

/// Divides the groups whose files `node_id` copies into at most `max_stream_count` streams, and at
/// least one. Groups have different sources, so the streams read from different nodes.
[[nodiscard]] std::vector<CopyStream> plan_copy_streams(const PlacementMap& map,
                                                        const std::string& node_id,
                                                        std::vector<std::size_t> group_indices,
                                                        std::size_t max_stream_count);

}  // namespace nearcut
