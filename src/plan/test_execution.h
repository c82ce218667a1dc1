#pragma once

// Runs plans on synthetic data in one thread. Part of the test executable only.

#include <deque>
#include <optional>
#include <string>

#include "plan/query_plan.h"

namespace nearcut {

class PartialStore;

using Frames = std::deque<std::string>;

struct TestReuse {
  PartialStore& store;
  /// The sum of WorkStatistics::cached_bytes.
  std::uint64_t cached_bytes = 0;
  std::int64_t read_row_count = 0;
};

/// Resolves every name to a synthetic dataset. A test may give it extents whose generations are
/// numbers. Their values are those of other days.
[[nodiscard]] PlanCatalog make_catalog(std::int64_t day_count, double resolution,
                                       std::optional<BlockShape> shape);

/// Runs the tasks, cut at `cut_index` unless it is 0, and merges them in their tree. Fails the
/// current test if work exceeds its declared memory, or an edge partial differs from its task's.
[[nodiscard]] Frames compute_result_segment(const QueryPlan& plan, std::int64_t segment_id,
                                            std::size_t cut_index = 0, TestReuse* reuse = nullptr);

}  // namespace nearcut
