#pragma once

// Synthetic results for the tests of the stream format and the writers.

#include <memory>
#include <string>
#include <vector>

#include "grid/axis_factory.h"
#include "result/description.h"
#include "stream/result_buffer.h"

namespace nearcut {

struct TestResultShape {
  std::vector<std::int64_t> time_edges = {0, 2, 3};
  std::int64_t level_count = 0;
  std::vector<std::int64_t> lat_edges = {0, 2, 5};
  std::vector<std::int64_t> lon_edges = {0, 3, 7};
};

/// Has the float32 variable "sst" and the int32 variable "flags". A `level_count` of 0 is an absent
/// axis.
inline ResultDescription describe_test_result(const TestResultShape& shape) {
  const auto make_axis = [](std::string name, std::int64_t size, double spacing) {
    Axis axis{.name = std::move(name)};
    for (std::int64_t index = 0; index < size; ++index) {
      axis.values.push_back(spacing * static_cast<double>(index));
    }
    return axis;
  };
  Schema schema;
  Grid& grid = schema.grid;
  grid.time = std::make_shared<Axis>(make_axis("time", shape.time_edges.back(), kSecondsPerDay));
  grid.level =
      std::make_shared<Axis>(shape.level_count == 0 ? make_absent_axis("level")
                                                    : make_axis("level", shape.level_count, 10));
  grid.lat =
      std::make_shared<Axis>(make_latitude_axis(make_axis("lat", shape.lat_edges.back(), 0.125)));
  grid.lon =
      std::make_shared<Axis>(make_longitude_axis(make_axis("lon", shape.lon_edges.back(), 0.125)));
  schema.variables = {{.name = "sst"},
                      {.name = "flags", .output_type = DataType::int32, .fill_value = 1}};
  return describe_result({.computation_id = "computation", .pinned_versions = {{"dataset/sst", 3}}},
                         schema, shape.time_edges, shape.lat_edges, shape.lon_edges)
      .value();
}

/// The value of a cell is its row-major index.
inline std::string make_test_frame(const ResultDescription& description,
                                   const ResultBufferHeader& header) {
  const auto& [time, level, lat, lon] = description.axes;
  const Region& region = header.region;
  std::string frame(as_string_view(std::as_bytes(std::span(&header, 1))));
  visit_data_type(description.variables[header.variable_index].type, [&]<typename T>(T) {
    for (std::int64_t step = region.time.begin; step < region.time.end; ++step) {
      for (std::int64_t row = region.lat.begin; row < region.lat.end; ++row) {
        for (std::int64_t column = region.lon.begin; column < region.lon.end; ++column) {
          const auto value = static_cast<T>(
              ((step * level.size() + region.level_index) * lat.size() + row) * lon.size() +
              column);
          frame += as_string_view(std::as_bytes(std::span(&value, 1)));
        }
      }
    }
  });
  return frame;
}

/// Returns all frames in the order of their result segments, with `step_count` time steps each.
inline std::vector<std::string> make_test_frames(const ResultDescription& description,
                                                 std::int64_t step_count = 1) {
  std::vector<std::string> frames;
  const std::int64_t variable_count = std::ssize(description.variables);
  for (std::int64_t segment_id = 0; segment_id < description.get_segment_count(); ++segment_id) {
    const Region segment = description.get_segment_region(segment_id);
    const std::int64_t count = divide_rounding_up(segment.time.size(), step_count) * variable_count;
    for (std::int64_t number = 0; number < count; ++number) {
      const std::int64_t step = segment.time.begin + number / variable_count * step_count;
      Region region = segment;
      region.time = intersect_ranges(segment.time, {step, step + step_count});
      frames.push_back(make_test_frame(
          description, {segment_id, number, count, number % variable_count, region}));
    }
  }
  return frames;
}

}  // namespace nearcut
