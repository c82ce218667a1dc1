#include "executor/unreadable_segments.h"

#include <algorithm>
#include <map>

#include "base/text.h"
#include "catalog/records/data_catalog.h"
#include "grid/axis_kind.h"
#include "plan/work_regions.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxListedSegmentCount = 8;
constexpr std::size_t kMaxListedRangeCount = 32;

std::vector<IndexRange> convert_to_ranges(std::span<const std::int64_t> sorted_ids) {
  std::vector<IndexRange> ranges;
  for (const std::int64_t id : sorted_ids) {
    if (ranges.empty() || ranges.back().end < id) {
      ranges.push_back({id, id});
    }
    ranges.back().end = id + 1;
  }
  return ranges;
}

std::string format_ranges(std::span<const IndexRange> ranges) {
  std::vector<std::string> texts;
  for (const IndexRange range : ranges.first(std::min(ranges.size(), kMaxListedRangeCount))) {
    texts.push_back(range.size() == 1 ? std::to_string(range.begin)
                                      : fmt::format("{}-{}", range.begin, range.end - 1));
  }
  if (ranges.size() > kMaxListedRangeCount) {
    texts.push_back(fmt::format("and {} more ranges", ranges.size() - kMaxListedRangeCount));
  }
  return join_names(texts);
}

/// Omits the level.
std::string format_coordinates(const Grid& grid, const Region& region) {
  const std::string time = fmt::format("{} {} to {}", grid.time->name,
                                       format_coordinate(grid, *grid.time, region.time.begin),
                                       format_coordinate(grid, *grid.time, region.time.end - 1));
  return fmt::format("{}, lat {:g} to {:g}, {} {:g} to {:g}", time,
                     grid.lat->values[region.lat.begin], grid.lat->values[region.lat.end - 1],
                     grid.lon->name, grid.lon->values[region.lon.begin],
                     grid.lon->values[region.lon.end - 1]);
}

std::string describe_segments(const Dataset& dataset, std::span<const std::int64_t> sorted_ids) {
  const Axis& levels = *dataset.grid.level;
  std::optional<Region> bounds;
  std::string listing;
  for (std::size_t index = 0; index < sorted_ids.size(); ++index) {
    const std::int64_t id = sorted_ids[index];
    const Region region = get_segment_region(dataset, get_segment_position(dataset, id));
    bounds = extend_bounds(bounds, region);
    if (index < kMaxListedSegmentCount) {
      listing += fmt::format("; segment {}: {}", id, format_coordinates(dataset.grid, region));
      if (levels.is_dimension) {
        listing += fmt::format(", level {:g}", levels.values[region.level_index]);
      }
    }
  }
  if (sorted_ids.size() > kMaxListedSegmentCount) {
    listing += fmt::format("; all lie within {}", format_coordinates(dataset.grid, *bounds));
  }
  return fmt::format("{} unreadable segment{} in dataset '{}' version {} (ids {}){}",
                     sorted_ids.size(), sorted_ids.size() == 1 ? "" : "s", dataset.name,
                     dataset.version, format_ranges(convert_to_ranges(sorted_ids)), listing);
}

}  // namespace

QueryFailure describe_unreadable_segments(std::span<const Source> sources,
                                          std::span<const std::int64_t> sorted_ids,
                                          std::string_view cause) {
  std::map<std::int64_t, std::vector<std::int64_t>> ids_by_source;
  for (const std::int64_t id : sorted_ids) {
    ids_by_source[id / kSegmentIdsPerSource].push_back(id % kSegmentIdsPerSource);
  }
  std::string message;
  for (const auto& [source_index, ids] : ids_by_source) {
    message += describe_segments(*sources[source_index].scan.dataset, ids) + "; ";
  }
  return {.error = {ErrorCode::unreadable_segments, fmt::format("{}cause: {}", message, cause)},
          .unreadable_segments = convert_to_ranges(ids_by_source.begin()->second),
          .is_segment_list_complete = ids_by_source.size() == 1};
}

PlacementCheck::PlacementCheck(CatalogCache& catalog)
    : catalog_(catalog), initial_entry_(catalog.find_entry(get_placement_key())) {}

Status PlacementCheck::confirm_failure(std::span<const Source> sources,
                                       std::span<const std::int64_t> segment_ids,
                                       const Error& failure) const {
  // Moves are not acknowledged writes, so the CatalogLease does not rule out an outdated map.
  if (!catalog_.refresh_quickly()) {
    return make_error(ErrorCode::unavailable,
                      "this gateway cannot reach etcd, so segments may have moved: {}",
                      failure.message);
  }
  const CatalogCache::Entry entry = catalog_.find_entry(get_placement_key());
  if (!entry || !initial_entry_ || *entry == *initial_entry_) {
    return {};
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto initial_map, parse_placement_map(initial_entry_->value));
  NEARCUT_ASSIGN_OR_RETURN(const auto map, parse_placement_map(entry->value));
  for (const std::int64_t id : segment_ids) {
    const Dataset& dataset = *sources[id / kSegmentIdsPerSource].scan.dataset;
    const SegmentPosition position = get_segment_position(dataset, id % kSegmentIdsPerSource);
    const PlacementGroup& group = map.groups[map.get_group_index(dataset, position)];
    if (!std::ranges::all_of(initial_map.get_segment_holders(dataset, position),
                             std::bind_front(&PlacementGroup::has_holder, &group))) {
      return make_error(ErrorCode::unavailable, "segments moved while the query ran: {}",
                        failure.message);
    }
  }
  return {};
}

}  // namespace nearcut
