#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "grid/dataset.h"

namespace nearcut {

/// Returns the name under which Zarr looks for the shard at `position`, such as "c.3.0.1.2".
[[nodiscard]] std::string format_zarr_chunk_key(const SegmentPosition& position);

/// Returns nothing unless `name` is a result of format_zarr_chunk_key().
[[nodiscard]] std::optional<SegmentPosition> parse_zarr_chunk_key(std::string_view name);

/// Returns the `zarr.json` of the array (time, level, lat, lon) whose shards are those of one
/// variable and generation. Its attributes state the time steps held and their packing.
[[nodiscard]] std::string format_shard_array_metadata(const Dataset& dataset,
                                                      std::size_t variable_index,
                                                      const TimeExtent& extent);

/// Returns the `zarr.json` of format 1 with the codec that reads every format, or nothing if `text`
/// has that codec or is no JSON object.
[[nodiscard]] std::optional<std::string> upgrade_array_metadata(std::string_view text);

}  // namespace nearcut
