#include "replica/extent_visitor.h"

#include <set>
#include <tuple>

#include "grid/time_segments.h"

namespace nearcut {

Status visit_extents(const VersionLoader& load_version, const DataSnapshot& snapshot,
                     const std::function<Status(const Dataset&, const TimeExtent&)>& visitor) {
  // The versions of a dataset share most extents, so the last ones visited are enough to skip.
  constexpr std::size_t kMaxRememberedExtentCount = 32'768;
  std::set<std::tuple<std::string, std::int64_t, std::int64_t>> visited_extents;
  std::string previous_name;
  Status metadata_status;
  NEARCUT_RETURN_IF_ERROR(snapshot.visit_versions("", [&](const VersionRecord& version) -> Status {
    if (std::exchange(previous_name, version.name()) != version.name() &&
        visited_extents.size() > kMaxRememberedExtentCount) {
      visited_extents.clear();
    }
    const auto dataset = load_version(version);
    if (!dataset) {
      metadata_status = tl::make_unexpected(dataset.error());
      return {};
    }
    for (const TimeExtent& extent : (*dataset)->extents) {
      const IndexRange time = get_stored_time(extent);
      if (visited_extents.emplace(extent.generation, time.begin, time.end).second) {
        NEARCUT_RETURN_IF_ERROR(visitor(**dataset, extent));
      }
    }
    return {};
  }));
  return metadata_status;
}

}  // namespace nearcut
