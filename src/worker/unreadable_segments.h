#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "formats/result/messages.h"
#include "plan/query_plan.h"

namespace nearcut {

/// The scheduler collects one list of ids per job. In it, segment `id` of QueryPlan::sources[i] is
/// i * kSegmentIdsPerSource + id.
inline constexpr std::int64_t kSegmentIdsPerSource = std::int64_t{1} << 48;

/// Reports the segments of the first source that `sorted_ids`, which is not empty, mentions. The
/// message has a bounded length, and also describes those of other sources.
[[nodiscard]] QueryFailure describe_unreadable_segments(std::span<const Source> sources,
                                                        std::span<const std::int64_t> sorted_ids,
                                                        std::string_view cause);

}  // namespace nearcut
