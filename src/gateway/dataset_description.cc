#include "gateway/dataset_description.h"

#include <nlohmann/json.hpp>
#include <set>

#include "catalog/records/data_transactions.h"
#include "catalog/records/dataset_changes.h"
#include "catalog/records/dataset_versions.h"
#include "grid/axis_kind.h"
#include "grid/geometry/native_grid.h"
#include "grid/swath/granule_page.h"
#include "grid/time_segments.h"
#include "result/description.h"
#include "storage/segment_store.h"

namespace nearcut {
namespace {

constexpr std::array<const char*, 4> kAxisNames{"time", "level", "lat", "lon"};

Json describe_coordinate(const Grid& grid, const Axis& axis, std::int64_t index) {
  const double value = axis.values[index];
  return has_kind(axis, AxisKind::time) ? Json(format_time_value(grid.calendar, value))
                                        : Json(value);
}

Json describe_axis(const Grid& grid, const Axis& axis, bool has_coordinates) {
  Json description{{"size", axis.size()},
                   {"first", describe_coordinate(grid, axis, 0)},
                   {"last", describe_coordinate(grid, axis, axis.size() - 1)},
                   {"stored_dtype", get_data_type_name(axis.stored_type)},
                   {"is_periodic", axis.is_periodic},
                   {"attributes", convert_attributes_to_json(axis.attributes)}};
  if (has_coordinates) {
    description["values"] = axis.values;
    description["lower_bounds"] = axis.lower_bounds;
    description["upper_bounds"] = axis.upper_bounds;
    for (const AuxiliaryCoordinate& coordinate : axis.auxiliary_coordinates) {
      description["auxiliary_coordinates"][coordinate.name] = coordinate.values;
    }
  }
  return description;
}

Json describe_provenance(const Provenance& provenance) {
  return {{"query", parse_json(provenance.query_text, "the query").value_or(Json())},
          {"versions", provenance.pinned_versions},
          {"computation_id", provenance.computation_id},
          {"input_names", provenance.input_names}};
}

Json describe_swath(const Dataset& dataset) {
  std::set<std::pair<double, std::uint64_t>> granules;
  Interval lat;
  Interval lon;
  for (const auto& page : dataset.granule_pages) {
    granules.emplace(page->granule.time.min, page->granule.digest);
    for (const Footprint& footprint : page->footprints) {
      lat.include_interval(footprint.lat);
      lon.include_interval(footprint.lon);
    }
  }
  const auto round_outwards = [](const Interval& degrees, double limit) {
    constexpr double kStepsPerDegree = 100;
    return Json::array(
        {std::floor(degrees.min * kStepsPerDegree) / kStepsPerDegree,
         std::min(std::ceil(degrees.max * kStepsPerDegree) / kStepsPerDegree, limit)});
  };
  const Interval time = find_swath_time(dataset);
  const TileCounts tiles = get_tile_counts(dataset);
  return {{"granule_count", granules.size()},
          {"pixel_count", count_swath_pixels(dataset)},
          {"time", Json::array({format_time_value(dataset.grid.calendar, time.min),
                                format_time_value(dataset.grid.calendar, time.max)})},
          {"lat", round_outwards(lat, -kSouthPole)},
          {"lon", round_outwards(lon, -kFirstTileLongitude)},
          {"tile_counts", Json::array({tiles.lat, tiles.lon})}};
}

Json describe_geometry(const Grid& grid) {
  const HorizontalGeometry& geometry = get_geometry(grid);
  const GeographicExtent extent = find_centre_extent(grid);
  return {{"grid_mapping", convert_attributes_to_json(geometry.get_grid_mapping())},
          {"lat", Json::array({extent.south, extent.north})},
          {"lon", Json::array({extent.west, extent.east})},
          {"has_stored_areas", geometry.get_header().has_areas != 0},
          {"has_excluded_cells", geometry.get_header().has_excluded_cells != 0},
          {"stored_bytes", geometry.get_bytes().size()}};
}

Json describe_shape(const BlockShape& shape) { return {shape.time, shape.lat, shape.lon}; }

}  // namespace

Json summarize_version(const VersionRecord& version) {
  Json shape = Json::object();
  for (int index = 0; index < std::min<int>(version.shape_size(), kAxisNames.size()); ++index) {
    if (version.shape(index) > 0) {
      shape[index < version.axis_names_size() ? version.axis_names(index) : kAxisNames[index]] =
          version.shape(index);
    }
  }
  // The time is not known of a version whose record has expired.
  const Json commit_time =
      version.commit_time() == 0
          ? Json()
          : Json(format_time_value(Calendar::standard, static_cast<double>(version.commit_time())));
  return {{"name", version.name()},
          {"version", version.version()},
          {"uuid", version.uuid()},
          {"commit_time", commit_time},
          {"shape", shape},
          {"variable_names", version.variable_names()},
          {"uncompressed_bytes", version.uncompressed_bytes()}};
}

std::size_t estimate_summary_text_bytes(const VersionRecord& version) {
  // A short name takes as much memory in a document as this many further bytes of text.
  constexpr std::size_t kNameOverheadBytes = 8;
  std::size_t text_bytes = kSummaryTextBytes;
  for (const std::string& name : version.variable_names()) {
    text_bytes += name.size() + kNameOverheadBytes;
  }
  return text_bytes;
}

Json describe_dataset(const DataSnapshot& snapshot, const VersionRecord& version,
                      const Dataset& dataset, bool has_coordinates) {
  Json description = summarize_version(version);
  description["calendar"] = get_calendar_name(dataset.grid.calendar);
  description["axes"] = Json::object();
  for (const Axis* axis : list_axes(dataset.grid)) {
    if (axis->is_dimension && (!is_swath(dataset) || axis == dataset.grid.time.get())) {
      description["axes"][axis->name] = describe_axis(dataset.grid, *axis, has_coordinates);
    }
  }
  if (is_swath(dataset)) {
    description["layout"] = "swath";
    description["swath"] = describe_swath(dataset);
  }
  if (has_geometry(dataset.grid)) {
    description["geometry"] = describe_geometry(dataset.grid);
  }
  for (const DatasetVariable& variable : dataset.variables) {
    description["variables"][variable.name] = {
        {"stored_dtype", get_data_type_name(variable.stored_type)},
        {"is_flag", variable.is_flag},
        {"kind", get_kind_name(variable.kind)},
        {"scale", get_scale_name(variable.scale)},
        {"attributes", convert_attributes_to_json(variable.attributes)}};
  }
  description["attributes"] = convert_attributes_to_json(dataset.attributes);
  description["segment_shape"] = describe_shape(dataset.layout.segment_shape);
  if (has_coordinates) {
    for (const TimeSegment& segment : list_time_segments(dataset, {0, dataset.grid.time->size()})) {
      description["segment_step_counts"].push_back(segment.time.size());
    }
  }
  description["chunk_shape"] = describe_shape(dataset.layout.chunk_shape);
  description["quality_variable"] =
      dataset.quality_variable_name.empty() ? Json() : Json(dataset.quality_variable_name);
  description["replica_count"] = snapshot.placement->get_replica_count(version.name());
  description["run_length"] = dataset.layout.run_length;
  description["segment_count"] = get_segment_count(dataset);
  for (const TimeExtent& extent : dataset.extents) {
    description["extents"].push_back({{"time_begin", extent.time.begin},
                                      {"time_end", extent.time.end},
                                      {"generation", extent.generation},
                                      {"stored_offset", extent.stored_offset}});
  }
  description["readable_versions"] = list_version_numbers(snapshot, dataset.name);
  description["tags"] = Json::object();
  for (const VersionRecord* record : list_readable_versions(snapshot, dataset.name)) {
    for (const std::string& tag : record->tags()) {
      description["tags"][tag] = record->version();
    }
  }
  description["provenance"] =
      dataset.provenance ? describe_provenance(*dataset.provenance) : Json();
  description["expiry_time"] =
      version.lifetime_seconds() == 0 || !version.tags().empty()
          ? Json()
          : Json(format_time_value(
                Calendar::standard,
                static_cast<double>(version.commit_time() + version.lifetime_seconds())));
  description["owner"] = get_version_owner(snapshot.get_dataset(dataset.name), version.version());
  description["allowed_users"] = snapshot.get_dataset(dataset.name).allowed_users();
  return description;
}

Json describe_segment(const PlacementMap& map, const Dataset& dataset, std::int64_t segment_id) {
  const SegmentPosition position = get_segment_position(dataset, segment_id);
  const Region region = get_segment_region(dataset, position);
  Json description{{"segment_id", segment_id},
                   {"nodes", map.get_segment_holders(dataset, position)}};
  const std::array ranges{region.time, IndexRange{region.level_index, region.level_index + 1},
                          region.lat, region.lon};
  for (std::size_t index = 0; const Axis* axis : list_axes(dataset.grid)) {
    const IndexRange range = ranges[index++];
    if (axis->is_dimension) {
      description[axis->name] =
          Json::array({describe_coordinate(dataset.grid, *axis, range.begin),
                       describe_coordinate(dataset.grid, *axis, range.end - 1)});
    }
  }
  for (const TimeExtent& extent : find_extents(dataset, region.time)) {
    for (std::size_t index = 0; index < dataset.variables.size(); ++index) {
      if (find_stored_type(dataset, extent, index)) {
        description["files"].push_back(
            format_shard_path({dataset.uuid, extent.generation, index, position}));
      }
    }
  }
  return description;
}

}  // namespace nearcut
