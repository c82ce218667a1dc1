#include "storage/zarr_metadata.h"

#include <charconv>
#include <cmath>
#include <limits>
#include <nlohmann/json.hpp>

#include "base/json.h"
#include "grid/time_segments.h"
#include "storage/shard_descriptor.h"

namespace nearcut {
namespace {

Json describe_extension(std::string_view name, Json configuration) {
  return {{"name", name}, {"configuration", std::move(configuration)}};
}

Json describe_shape(const BlockShape& shape) { return {shape.time, 1, shape.lat, shape.lon}; }

Json describe_codecs() {
  return Json::array({describe_extension("nearcut.shard", Json::object())});
}

/// Zarr returns this value for shards that are on another node or disk.
Json choose_fill_value(DataType type, const Packing& packing) {
  return visit_data_type(type, [&]<typename T>(T) -> Json {
    if constexpr (std::is_floating_point_v<T>) {
      return "NaN";
    } else {
      for (const double value : packing.missing_values) {
        if (value >= std::numeric_limits<T>::lowest() &&
            value < std::ldexp(1, std::numeric_limits<T>::digits)) {
          return static_cast<T>(value);
        }
      }
      return 0;
    }
  });
}

void add_packings(const DatasetVariable& variable, const TimeExtent& extent, Json& packings) {
  const IndexRange time = extent.time;
  for (const Packing& packing : find_packings(variable.packings, time)) {
    packings.push_back(
        {{"time_begin", std::max(packing.time_begin, time.begin) + extent.stored_offset},
         {"scale_factor", packing.scale},
         {"add_offset", packing.offset},
         {"missing_values", packing.missing_values},
         {"valid_min", packing.valid_min},
         {"valid_max", packing.valid_max}});
  }
}

}  // namespace

std::string format_zarr_chunk_key(const SegmentPosition& position) {
  return fmt::format("c.{}.{}.{}.{}", position.time, position.level, position.lat, position.lon);
}

std::optional<SegmentPosition> parse_zarr_chunk_key(std::string_view name) {
  SegmentPosition position;
  std::string_view remaining = name;
  for (std::int64_t* index : {&position.time, &position.level, &position.lat, &position.lon}) {
    remaining.remove_prefix(remaining.find('.') + 1);
    std::from_chars(remaining.data(), remaining.data() + remaining.size(), *index);
  }
  return name == format_zarr_chunk_key(position) ? std::optional(position) : std::nullopt;
}

std::string format_shard_array_metadata(const Dataset& dataset, std::size_t variable_index,
                                        const TimeExtent& extent) {
  const DatasetVariable& variable = dataset.variables[variable_index];
  const Grid& grid = dataset.grid;
  // A correction divides a generation into several extents.
  IndexRange time = get_stored_time(extent);
  Json packings = Json::array();
  for (const TimeExtent& part : dataset.extents) {
    if (part.generation == extent.generation) {
      time = {std::min(time.begin, get_stored_time(part).begin), get_stored_time(part).end};
      add_packings(variable, part, packings);
    }
  }
  const DataType type =
      find_stored_type(dataset, extent, variable_index).value_or(variable.stored_type);
  const Json attributes = {{"dataset", dataset.name},
                           {"variable", variable.name},
                           {"time_begin", time.begin},
                           {"time_end", time.end},
                           {"packings", packings}};
  const Json metadata = {
      {"zarr_format", 3},
      {"node_type", "array"},
      {"shape", {time.end, grid.level->size(), grid.lat->size(), grid.lon->size()}},
      {"dimension_names", {"time", "level", "lat", "lon"}},
      {"data_type", get_data_type_name(type)},
      {"fill_value", choose_fill_value(type, variable.get_packing(extent.time.begin))},
      {"chunk_grid",
       describe_extension("regular",
                          {{"chunk_shape", describe_shape(get_stored_shape(dataset, extent))}})},
      {"chunk_key_encoding", describe_extension("default", {{"separator", "."}})},
      {"codecs", describe_codecs()},
      {"attributes", attributes}};
  return format_json(metadata, /*indent=*/2);
}

std::optional<std::string> upgrade_array_metadata(std::string_view text) {
  Json metadata = Json::parse(text, /*cb=*/nullptr, /*allow_exceptions=*/false);
  if (!metadata.is_object() || metadata["codecs"] == describe_codecs()) {
    return std::nullopt;
  }
  metadata["codecs"] = describe_codecs();
  return format_json(metadata, /*indent=*/2);
}

}  // namespace nearcut
