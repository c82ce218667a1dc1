#include "filters/common/axis_mapping.h"

#include <algorithm>
#include <limits>
#include <mutex>

#include "base/bytes.h"
#include "grid/axis_kind.h"

namespace nearcut {

void AxisMapping::append_target(std::span<const Tap> taps) {
  is_monotonic_ = is_monotonic_ && !taps.empty() &&
                  (taps_.empty() || (get_taps(get_target_count() - 1).front().source_index <=
                                         taps.front().source_index &&
                                     taps_.back().source_index <= taps.back().source_index));
  taps_.insert(taps_.end(), taps.begin(), taps.end());
  tap_offsets_.push_back(static_cast<std::uint32_t>(taps_.size()));
}

void AxisMapping::share_taps() {
  static std::mutex mutex;
  static std::vector<std::weak_ptr<const std::vector<Tap>>> tables;
  const auto get_bytes = [](std::span<const Tap> taps) {
    return as_string_view(std::as_bytes(taps));
  };
  const std::vector<Tap> taps = std::exchange(taps_, {});
  const std::scoped_lock lock(mutex);
  std::erase_if(tables, [](const auto& table) { return table.expired(); });
  for (const auto& entry : tables) {
    if (auto table = entry.lock(); table && get_bytes(*table) == get_bytes(taps)) {
      shared_taps_ = std::move(table);
      return;
    }
  }
  // The copy has no spare capacity.
  shared_taps_ = std::make_shared<const std::vector<Tap>>(taps);
  tables.push_back(shared_taps_);
}

IndexRange AxisMapping::get_source_range(IndexRange targets) const {
  if (is_monotonic_ && !targets.empty() && targets.begin >= 0 &&
      targets.end <= get_target_count()) {
    return {get_taps(targets.begin).front().source_index,
            get_taps(targets.end - 1).back().source_index + 1};
  }
  using Limits = std::numeric_limits<std::int64_t>;
  IndexRange range{Limits::max(), Limits::min()};
  visit_targets(targets, [&](std::span<const Tap> taps, std::int64_t shift) {
    if (!taps.empty()) {
      range = {std::min(range.begin, taps.front().source_index + shift),
               std::max(range.end, taps.back().source_index + shift + 1)};
    }
  });
  return range.empty() ? IndexRange{0, 1} : range;
}

std::vector<Boundary> AxisMapping::map_source_boundaries(
    std::span<const Boundary> source_boundaries, bool uses_first_tap) const {
  std::vector<std::int64_t> source_indices;
  std::int64_t source_index = 0;
  visit_targets({0, get_target_count()}, [&](std::span<const Tap> taps, std::int64_t) {
    if (!taps.empty()) {
      source_index = taps[uses_first_tap ? 0 : (taps.size() - 1) / 2].source_index;
    }
    source_indices.push_back(wrap_index(source_index, std::ssize(source_boundaries)));
  });
  return map_boundaries(source_boundaries, source_indices);
}

Region add_halo(Region region, const Grid& grid, std::int64_t halo) {
  const auto widen_range = [halo](IndexRange range, const Axis& axis) {
    const IndexRange widened{range.begin - halo, range.end + halo};
    return axis.is_periodic ? widened : intersect_ranges(widened, {0, axis.size()});
  };
  region.lat = widen_range(region.lat, *grid.lat);
  region.lon = widen_range(region.lon, *grid.lon);
  return region;
}

bool is_adjacent_to_next(const Axis& axis, std::int64_t index) {
  const std::int64_t next = wrap_index(index + 1, axis.size());
  if (next == 0) {
    return axis.is_periodic;
  }
  // A smaller gap comes from rounded bounds.
  return axis.lower_bounds[next] - axis.upper_bounds[next - 1] <=
         get_distance_to_next(axis, index) / 4;
}

bool has_gaps(const Axis& axis) {
  for (std::int64_t index = 0; index + 1 < axis.size(); ++index) {
    if (!is_adjacent_to_next(axis, index)) {
      return true;
    }
  }
  return false;
}

double get_distance_to_next(const Axis& axis, std::int64_t index) {
  const std::int64_t next = wrap_index(index + 1, axis.size());
  return next == 0 ? axis.values.front() + kFullCircle - axis.values.back()
                   : axis.values[next] - axis.values[next - 1];
}

Status check_horizontal_axes(const Grid& grid, std::string_view filter_name) {
  if (is_dimension_of_kind(*grid.lat, AxisKind::lat) &&
      is_dimension_of_kind(*grid.lon, AxisKind::lon)) {
    return {};
  }
  if (has_geometry(grid)) {
    return make_error(ErrorCode::invalid_argument,
                      "filter '{}' needs cells along latitude and longitude, but the grid is "
                      "projected, rotated or curvilinear; apply 'regrid' before it",
                      filter_name);
  }
  return make_error(ErrorCode::invalid_argument,
                    "filter '{}' needs the dimensions lat and lon, but the dataset lacks one, or "
                    "an earlier filter has reduced or replaced it; the dimensions here are {}",
                    filter_name, format_dimension_names(grid));
}

}  // namespace nearcut
