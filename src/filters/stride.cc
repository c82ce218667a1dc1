// The filter `stride`: every n-th cell of each axis.

#include <algorithm>
#include <cmath>

#include "filters/common/gather.h"
#include "filters/registry.h"
#include "filters/time/time_axis.h"
#include "grid/axis_factory.h"

namespace nearcut {
namespace {

std::int64_t read_step(JsonObjectReader& parameters, std::string_view axis_name) {
  const auto step = parameters.get_optional<std::int64_t>(axis_name).value_or(1);
  if (step < 1) {
    parameters.record_error(fmt::format("{}={} must be at least 1", axis_name, step));
  }
  return step;
}

/// Returns `kept_index` and the indices that differ from it by a multiple of `step`.
std::vector<std::int64_t> list_kept_indices(const Axis& axis, std::int64_t step,
                                            std::int64_t kept_index = 0) {
  const std::int64_t first = kept_index % step;
  std::vector<std::int64_t> indices((axis.size() - 1 - first) / step + 1);
  for (std::int64_t index = 0; index < std::ssize(indices); ++index) {
    indices[index] = first + index * step;
  }
  return indices;
}

/// Replaces a time or level axis. Returns the kept indices, or none if all are kept.
std::vector<std::int64_t> subsample_axis(std::shared_ptr<const Axis>& axis, std::int64_t step,
                                         std::int64_t kept_index = 0) {
  if (step == 1) {
    return {};
  }
  std::vector<std::int64_t> indices = list_kept_indices(*axis, step, kept_index);
  axis = std::make_shared<Axis>(gather_axis(*axis, indices));
  return indices;
}

/// Extends the cells `indices` of `source` to the midpoints between them, except across gaps.
Axis make_coarse_axis(const Axis& source, std::span<const std::int64_t> indices) {
  Axis axis = gather_axis(source, indices);
  for (std::int64_t index = indices.back(); index < source.size() && axis.is_periodic; ++index) {
    axis.is_periodic = is_adjacent_to_next(source, index);
  }
  if (axis.size() == source.size() || (axis.size() == 1 && !axis.is_periodic)) {
    return axis;
  }
  const auto complete_axis = source.name == "lat" ? make_latitude_axis : make_longitude_axis;
  const Axis midpoint_axis = complete_axis({.values = axis.values});
  axis.lower_bounds = midpoint_axis.lower_bounds;
  axis.upper_bounds = midpoint_axis.upper_bounds;
  for (std::size_t cell = 1; cell < indices.size(); ++cell) {
    for (std::int64_t index = indices[cell - 1]; index < indices[cell]; ++index) {
      if (!is_adjacent_to_next(source, index)) {
        axis.upper_bounds[cell - 1] = source.upper_bounds[index];
        axis.lower_bounds[cell] = source.lower_bounds[index + 1];
        // An outer edge must not mirror the midpoint of a gap.
        if (cell == 1) {
          axis.lower_bounds.front() = source.lower_bounds.front();
        }
        if (cell + 1 == indices.size()) {
          axis.upper_bounds.back() = source.upper_bounds[indices.back()];
        }
      }
    }
  }
  if (axis.is_periodic) {
    axis.upper_bounds.back() = axis.values.back() + get_distance_to_next(axis, -1) / 2;
    axis.lower_bounds.front() = axis.upper_bounds.back() - kFullCircle;
  }
  return axis;
}

/// Replaces a latitude or longitude axis.
AxisMapping subsample_horizontal_axis(std::shared_ptr<const Axis>& axis, std::int64_t step) {
  const std::vector<std::int64_t> indices = list_kept_indices(*axis, step);
  AxisMapping mapping(*axis);
  for (const std::int64_t index : indices) {
    const Tap tap{index};
    mapping.append_target({&tap, 1});
  }
  axis = std::make_shared<Axis>(make_coarse_axis(*axis, indices));
  return mapping;
}

struct StrideParameters {
  std::int64_t time_step = 1;
  std::int64_t level_step = 1;
  std::int64_t lat_step = 1;
  std::int64_t lon_step = 1;
};

FilterPlanResult create_stride_plan(const StrideParameters& parameters,
                                    const FilterArguments& arguments) {
  const auto [time_step, level_step, lat_step, lon_step] = parameters;
  Schema schema = arguments.input_schema;
  const std::int64_t first_box_step = std::min(
      count_steps_before(*schema.grid.time, arguments.first_box_midpoint.value_or(-HUGE_VAL)),
      schema.grid.time->size() - 1);
  GatherIndices indices{subsample_axis(schema.grid.time, time_step, first_box_step),
                        subsample_axis(schema.grid.level, level_step)};
  if (lat_step > 1 || lon_step > 1) {
    NEARCUT_RETURN_IF_ERROR(check_horizontal_axes(schema.grid, "stride"));
    indices.horizontal = {subsample_horizontal_axis(schema.grid.lat, lat_step),
                          subsample_horizontal_axis(schema.grid.lon, lon_step)};
  }
  arguments.normal_form.add_values("steps", time_step, level_step, lat_step, lon_step);
  arguments.selection_form.add_values("first_step", first_box_step % time_step);
  return create_gather_plan(std::move(schema), std::move(indices));
}

LogicalFilter parse_stride(JsonObjectReader& reader) {
  const StrideParameters parameters{read_step(reader, "time"), read_step(reader, "level"),
                                    read_step(reader, "lat"), read_step(reader, "lon")};
  return make_logical_filter(
      {.traits = {.resamples_cells = parameters.lat_step > 1 || parameters.lon_step > 1,
                  .time_stride = parameters.time_step}},
      parameters, create_stride_plan);
}

}  // namespace

FilterDefinition define_stride_filter() { return {"stride", parse_stride}; }

}  // namespace nearcut
