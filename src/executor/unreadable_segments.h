#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "catalog/replication/catalog_cache.h"
#include "plan/query_plan.h"
#include "result/messages.h"

namespace nearcut {

/// The scheduler collects one list of ids per job. In it, segment `id` of QueryPlan::sources[i] is
/// i * kSegmentIdsPerSource + id.
inline constexpr std::int64_t kSegmentIdsPerSource = std::int64_t{1} << 48;

/// Reports the segments of the first source that `sorted_ids`, which is not empty, mentions. The
/// message has a bounded length, and also describes those of other sources.
[[nodiscard]] QueryFailure describe_unreadable_segments(std::span<const Source> sources,
                                                        std::span<const std::int64_t> sorted_ids,
                                                        std::string_view cause);

/// Tells segments that are unreadable from those that a job looked for on the wrong nodes.
class PlacementCheck {
 public:
  /// Remembers the placement map with which a job starts. `catalog` must outlive the check.
  explicit PlacementCheck(CatalogCache& catalog);

  /// Returns ErrorCode::unavailable, with the message of `failure`, if one of `segment_ids` has
  /// left a node since the construction, or if etcd cannot confirm that none has. May block.
  [[nodiscard]] Status confirm_failure(std::span<const Source> sources,
                                       std::span<const std::int64_t> segment_ids,
                                       const Error& failure) const;

 private:
  CatalogCache& catalog_;
  const CatalogCache::Entry initial_entry_;
};

}  // namespace nearcut
