#include "grid/dataset.h"

#include <algorithm>

#include "base/bytes.h"
#include "grid/time_segments.h"

namespace nearcut {
namespace {

std::int64_t count_lat_segments(const Dataset& dataset) {
  return divide_rounding_up(dataset.grid.lat->size(), dataset.layout.segment_shape.lat);
}

std::int64_t count_lon_segments(const Dataset& dataset) {
  return divide_rounding_up(dataset.grid.lon->size(), dataset.layout.segment_shape.lon);
}

IndexRange get_segment_range(std::int64_t index, std::int64_t extent, std::int64_t axis_size) {
  return intersect_ranges({index * extent, (index + 1) * extent}, {0, axis_size});
}

IndexRange get_segment_steps(const Dataset& dataset, std::int64_t segment_time) {
  if (!has_translated_extents(dataset)) {
    return get_segment_range(segment_time, dataset.layout.segment_shape.time,
                             get_step_count(dataset));
  }
  for (const TimeExtent& extent : dataset.extents) {
    if (get_segment_times(dataset, extent).contains(segment_time)) {
      const std::int64_t first_step =
          segment_time * get_stored_shape(dataset, extent).time - extent.stored_offset;
      return find_time_segment(dataset, std::max(first_step, extent.time.begin)).time;
    }
  }
  return {};
}

}  // namespace

bool Packing::is_missing_value(double stored_value) const {
  const bool is_in_range = valid_min <= stored_value && stored_value <= valid_max;
  return !is_in_range || std::ranges::count(missing_values, stored_value) != 0;
}

bool Packing::is_range_valid(double minimum, double maximum) const {
  return valid_min <= minimum && minimum <= maximum && maximum <= valid_max &&
         std::ranges::none_of(missing_values,
                              [&](double value) { return minimum <= value && value <= maximum; });
}

const Packing& DatasetVariable::get_packing(std::int64_t time_index) const {
  return *std::prev(std::ranges::upper_bound(packings, time_index, {}, &Packing::time_begin));
}

std::int64_t get_step_count(const Dataset& dataset) {
  return dataset.omitted_step_count + dataset.grid.time->size();
}

double get_time_value(const Dataset& dataset, std::int64_t time_index) {
  return dataset.grid.time->values[time_index - dataset.omitted_step_count];
}

std::int64_t get_segment_id(const Dataset& dataset, const SegmentPosition& position) {
  const std::int64_t plane_index = position.time * dataset.grid.level->size() + position.level;
  const std::int64_t row_index = plane_index * count_lat_segments(dataset) + position.lat;
  return row_index * count_lon_segments(dataset) + position.lon;
}

SegmentPosition get_segment_position(const Dataset& dataset, std::int64_t segment_id) {
  const std::int64_t row_index = segment_id / count_lon_segments(dataset);
  const std::int64_t plane_index = row_index / count_lat_segments(dataset);
  return {.time = plane_index / dataset.grid.level->size(),
          .level = plane_index % dataset.grid.level->size(),
          .lat = row_index % count_lat_segments(dataset),
          .lon = segment_id % count_lon_segments(dataset)};
}

IndexRange get_segment_times(const Dataset& dataset, const TimeExtent& extent) {
  const std::int64_t length = get_stored_shape(dataset, extent).time;
  const IndexRange time = get_stored_time(extent);
  return time.empty() ? IndexRange{}
                      : IndexRange{time.begin / length, divide_rounding_up(time.end, length)};
}

std::int64_t get_tile_count(const Dataset& dataset) { return get_segment_id(dataset, {.time = 1}); }

std::int64_t get_segment_count(const Dataset& dataset) {
  return std::ssize(list_time_segments(dataset, {0, get_step_count(dataset)})) *
         get_tile_count(dataset);
}

Region get_segment_region(const Dataset& dataset, const SegmentPosition& position) {
  const BlockShape& shape = dataset.layout.segment_shape;
  return {get_segment_steps(dataset, position.time), position.level,
          get_segment_range(position.lat, shape.lat, dataset.grid.lat->size()),
          get_segment_range(position.lon, shape.lon, dataset.grid.lon->size())};
}

}  // namespace nearcut
