#pragma once

#include <optional>

#include "plan/query_plan.h"
#include "result/messages.h"

namespace nearcut {

/// Returns the edges of `partition_count` partitions, which must not exceed `tile_count`. If they
/// outnumber a client's first connections, their sizes fall linearly, so that the last ones end
/// together.
[[nodiscard]] std::vector<std::int64_t> divide_tiles(std::int64_t tile_count,
                                                     std::int64_t partition_count);

/// Returns the cursor with which the client requests the job's partitions, or nothing if the
/// response to `request` should deliver the result itself. The cursor of `request` must have passed
/// check_cursor().
[[nodiscard]] std::optional<Cursor> create_partitioned_cursor(const QueryPlan& plan,
                                                              const QueryRequest& request);

}  // namespace nearcut
