#pragma once

#include <compare>
#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "grid/grid.h"
#include "grid/provenance.h"
#include "grid/region.h"
#include "grid/variable_meaning.h"

namespace nearcut {

/// How the stored values of some time steps decode: value = stored * scale + offset.
struct Packing {
  /// The first dataset time index to which these parameters apply.
  std::int64_t time_begin = 0;
  double scale = 1;
  double offset = 0;
  /// In stored units, after _Unsigned is applied. NaN is always missing.
  std::vector<double> missing_values;
  double valid_min = -std::numeric_limits<double>::infinity();
  double valid_max = std::numeric_limits<double>::infinity();

  /// Returns whether `stored_value` is NaN, outside the valid range or among `missing_values`.
  [[nodiscard]] bool is_missing_value(double stored_value) const;
  /// Returns true if the stored values from `minimum` to `maximum` exist and none is missing.
  [[nodiscard]] bool is_range_valid(double minimum, double maximum) const;
};

struct DatasetVariable {
  std::string name;
  DataType stored_type = DataType::float32;
  /// True for an integer variable without packing, which stays an integer when decoded.
  bool is_flag = false;
  Attributes attributes;
  /// Sorted by time_begin; the first starts at 0.
  std::vector<Packing> packings;
  VariableKind kind = VariableKind::quantity;
  VariableScale scale = VariableScale::unknown;
  /// True if a query has computed the values, which then keep their type and fill value in outputs.
  bool is_result = false;
  std::optional<std::int64_t> result_fill_value;

  [[nodiscard]] const Packing& get_packing(std::int64_t time_index) const;
};

/// Cell counts. Segments and chunks are one level thick.
struct BlockShape {
  std::int64_t time = 1;
  std::int64_t lat = 1;
  std::int64_t lon = 1;

  bool operator==(const BlockShape&) const = default;
};

struct SegmentLayout {
  BlockShape segment_shape;
  /// Divides segment_shape on every axis.
  BlockShape chunk_shape;
  /// The number of consecutive segments in time that share one replica pair.
  std::int64_t run_length = 4;
};

/// Indices in the segment grid. grid/time_segments.h maps `time` to time steps.
struct SegmentPosition {
  std::int64_t time = 0;
  std::int64_t level = 0;
  std::int64_t lat = 0;
  std::int64_t lon = 0;

  auto operator<=>(const SegmentPosition&) const = default;
};

/// The time steps that one ingest attempt wrote. A segment that overlaps several extents has one
/// shard per extent and variable.
struct TimeExtent {
  IndexRange time;
  std::string generation;
  /// The shards state a step's time index plus this. Insertions and removals of earlier steps
  /// change it, so that the shards stay as they are.
  std::int64_t stored_offset = 0;
  /// The time steps per segment if insertions made them more than the layout's, or else 0.
  std::int64_t segment_depth = 0;
  /// For each variable, the type of its shards, or nothing if it has none. Empty if every variable
  /// has shards of its DatasetVariable::stored_type.
  std::vector<std::optional<DataType>> stored_types;

  bool operator==(const TimeExtent&) const = default;
};

/// Identifies the change that produced a version of `step_count` time steps. Unlike the extent that
/// the change wrote, it survives compaction.
struct VersionStamp {
  std::int64_t step_count = 0;
  /// The CRC-32C of the change's generation.
  std::uint32_t generation_hash = 0;

  bool operator==(const VersionStamp&) const = default;
};

struct GranulePage;

/// One immutable version of a dataset.
struct Dataset {
  std::string name;
  std::string uuid;
  std::int64_t version = 0;
  Grid grid;
  std::vector<DatasetVariable> variables;
  Attributes attributes;
  SegmentLayout layout;
  /// Sorted, and covering the time axis without gaps.
  std::vector<TimeExtent> extents;
  /// The number of leading time steps that `grid.time` omits. It is 0 except in the suffix that an
  /// append loads. `extents` and the packings then begin with those of the last omitted step, and
  /// their time indices still count the omitted steps.
  std::int64_t omitted_step_count = 0;
  /// Segment positions from this one on are free for appends. It is 0 as long as every extent has
  /// the default `stored_offset`, `segment_depth` and `stored_types`.
  std::int64_t free_segment_time = 0;
  /// Sorted by `step_count`. Empty until the dataset is changed. A suffix has only its own steps'.
  std::vector<VersionStamp> version_stamps;
  /// How appends and updates read their files, as TOML; see sources/profile/source_profile.h.
  std::string source_profile;
  /// The variable by which the values of the others are stored in layers, or empty.
  std::string quality_variable_name;
  /// Present if the dataset is the saved result of a query.
  std::optional<Provenance> provenance;
  /// For the first steps of `grid.time`, or none. See grid/step_ids.h.
  std::vector<std::uint64_t> step_ids;
  /// One per step of `grid.time` if the dataset is a swath. See grid/swath/granule_page.h.
  std::vector<std::shared_ptr<const GranulePage>> granule_pages;
};

[[nodiscard]] inline bool has_translated_extents(const Dataset& dataset) {
  return dataset.free_segment_time > 0;
}

/// Includes the omitted steps.
[[nodiscard]] std::int64_t get_step_count(const Dataset& dataset);

/// Requires that the step is not omitted.
[[nodiscard]] double get_time_value(const Dataset& dataset, std::int64_t time_index);

/// Returns the row-major index of `position` in the segment grid, which appends do not change.
[[nodiscard]] std::int64_t get_segment_id(const Dataset& dataset, const SegmentPosition& position);
[[nodiscard]] SegmentPosition get_segment_position(const Dataset& dataset, std::int64_t segment_id);

/// Returns the values of SegmentPosition::time of the segments that overlap `extent`.
[[nodiscard]] IndexRange get_segment_times(const Dataset& dataset, const TimeExtent& extent);

/// Returns the number of segments that share one value of SegmentPosition::time.
[[nodiscard]] std::int64_t get_tile_count(const Dataset& dataset);

[[nodiscard]] std::int64_t get_segment_count(const Dataset& dataset);

/// Returns the segment's cells, clipped to the dataset. They are empty if it has no such segment.
[[nodiscard]] Region get_segment_region(const Dataset& dataset, const SegmentPosition& position);

}  // namespace nearcut
