#include "replica/extent_visitor.h"

#include <set>
#include <tuple>

#include "grid/time_segments.h"

namespace nearcut {

Status visit_extents(const VersionLoader& load_version, const DataSnapshot& snapshot,
                     const std::function<Status(const Dataset&, const TimeExtent&)>& visitor) {
  std::set<std::tuple<std::string, std::int64_t, std::int64_t>> visited_extents;
  Status metadata_status;
  for (const VersionRecord* version : snapshot.list_versions()) {
    const auto dataset = load_version(*version);
    if (!dataset) {
      metadata_status = tl::make_unexpected(dataset.error());
      continue;
    }
    for (const TimeExtent& extent : (*dataset)->extents) {
      const IndexRange time = get_stored_time(extent);
      if (visited_extents.emplace(extent.generation, time.begin, time.end).second) {
        NEARCUT_RETURN_IF_ERROR(visitor(**dataset, extent));
      }
    }
  }
  return metadata_status;
}

}  // namespace nearcut
