#pragma once

#include <string>
#include <vector>

#include "plan/query_plan.h"

namespace nearcut {

struct BoundQuery;

/// Sets the sources of `plan` and their sizes, for the stored variables that the pruned query
/// needs. Returns the schema of stream 0.
[[nodiscard]] Result<Schema> plan_sources(const BoundQuery& bound, QueryPlan& plan);

/// Converts a region of stream 0 to indices of the source's dataset. `lon.begin` is on the axis.
[[nodiscard]] Region to_dataset_region(const Source& source, const Region& stream_region);

/// Returns the indices of the blocks of `shape` that `dataset_region` touches. Longitude indices
/// continue to increase where the region wraps.
[[nodiscard]] Region get_touched_blocks(const Dataset& dataset, const BlockShape& shape,
                                        const Region& dataset_region);

/// Returns the uncompressed bytes of the chunks of all `sources` that `stream_region` touches.
[[nodiscard]] std::uint64_t get_chunk_bytes(const std::vector<Source>& sources,
                                            const Region& stream_region);

/// Returns the bytes of one cell over all columns.
[[nodiscard]] std::size_t get_cell_bytes(const Schema& schema);

}  // namespace nearcut
