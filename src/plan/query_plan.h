#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "filters/registry.h"
#include "stream/pipeline.h"
#include "stream/region_reader.h"

namespace nearcut {

using PinnedVersions = std::map<std::string, std::int64_t>;

struct PlannedInput;
struct QueryPlan;

/// Catalog access for planning. An absent version is the latest. Every node that is given the same
/// query text and versions derives the same plan.
struct PlanCatalog {
  std::function<Result<std::shared_ptr<const Dataset>>(const std::string& name,
                                                       std::optional<std::int64_t> version)>
      resolve_dataset;
  /// Resolves a name that is not built in, or returns ErrorCode::not_found. May be empty.
  std::function<Result<FilterDefinition>(const std::string& name,
                                         std::optional<std::int64_t> version)>
      resolve_filter;
  /// Returns the version that a tag names. May be empty.
  std::function<Result<std::int64_t>(const std::string& name, const std::string& tag)> resolve_tag;
  /// Is given the unfinished plan after each stage, and before the tiling, when the parsed query
  /// has been freed. An error ends planning. May be empty.
  std::function<Status(const QueryPlan&, bool has_all_stages)> check_memory;
};

/// A dataset that feeds stream 0. The columns of all sources are concatenated.
struct Source {
  ScanRequest scan;
  /// The dataset indices of index 0 of stream 0.
  std::int64_t time_offset = 0;
  std::int64_t level_offset = 0;
  std::int64_t lat_offset = 0;
  std::int64_t lon_offset = 0;
};

/// A division of a block of cells into tiles, numbered in row-major order.
struct Tiling {
  /// Tile i of an axis spans [edges[i], edges[i + 1]).
  std::vector<std::int64_t> time_edges;
  IndexRange levels;
  std::vector<std::int64_t> lat_edges;
  std::vector<std::int64_t> lon_edges;

  [[nodiscard]] std::int64_t get_tile_count() const;
  [[nodiscard]] Region get_tile(std::int64_t tile_index) const;
};

/// Leaf `task_index` of the merge tree of result segment `segment_id`, which counts in the order of
/// execution.
struct TaskId {
  std::int64_t segment_id = 0;
  std::int64_t task_index = 0;

  auto operator<=>(const TaskId&) const = default;
};

struct TaskDescription {
  /// A segment of the run of the first source that holds most of the task's input. The task reads
  /// any other input, such as a halo, from the nodes that store it.
  SegmentPosition primary_segment;
  /// The uncompressed bytes that the task reads.
  std::uint64_t input_bytes = 0;
};

/// Everything that follows from a query and its dataset versions. Immutable.
struct QueryPlan {
  /// The query as one line of JSON.
  std::string query_text;
  /// A hash of all that determines the result's bytes, which excludes placement and copy counts.
  std::string computation_id;
  /// If false, the query reuses no work of other jobs and leaves none for them.
  bool uses_cache = true;
  /// The versions that planning resolved, under the keys "dataset/NAME" and "filter/NAME".
  PinnedVersions pinned_versions;
  /// Every dataset that planning resolved, such as one that only provides a target grid.
  std::vector<std::shared_ptr<const Dataset>> datasets;
  /// The first is the query's dataset.
  std::vector<Source> sources;
  /// The named inputs that `stages` join (plan/inputs/planned_input.h). The sizes below omit them.
  std::vector<std::shared_ptr<const PlannedInput>> inputs;
  /// The first is `decode`. Placements are in the order storage, automatic, compute.
  std::vector<Stage> stages;
  /// Empty, or the last of `stages` as they run on a FusedSource, which replaces the others. The
  /// input columns of the first are variables of the scan.
  std::vector<Stage> fused_stages;
  /// The reducer whose partials are merged between tasks. Tasks run the stages up to and including
  /// it, and the root of the merge tree runs the rest. Without one, each result segment has one
  /// task, which runs all stages and writes result frames.
  std::optional<std::size_t> merge_stage_index;
  /// Only the output variables, with their final output types.
  Schema result_schema;
  /// For each result variable, its index among the columns of the last stage.
  std::vector<std::size_t> result_columns;
  /// Clients know a result segment by its tile index.
  Tiling result_tiling;
  /// If true, the task of a result segment with a single task also computes the partials of the
  /// periods that its input window shares with the adjacent windows. TaskId::segment_id then counts
  /// along time first, so that those partials are soon merged.
  bool has_edge_partials = false;
  /// Divides the input of the merge stage between tasks. Only its merge axes have edges.
  Tiling task_tiling;

  std::int64_t input_segment_count = 0;
  /// Uncompressed bytes inside the box, and in the chunks that the filters need.
  std::uint64_t selected_bytes = 0;
  std::uint64_t chunk_bytes = 0;
  /// The estimated payload of each stream; the last element is the result.
  std::vector<std::uint64_t> stream_bytes;
  /// The estimated memory of the largest unit of work.
  std::size_t max_work_memory_bytes = 0;

  /// Returns the number of stages that tasks run.
  [[nodiscard]] std::size_t get_task_stage_count() const {
    return merge_stage_index ? *merge_stage_index + 1 : stages.size();
  }
  /// Returns the index in `result_tiling` of a TaskId::segment_id.
  [[nodiscard]] std::int64_t get_tile_index(std::int64_t segment_id) const;
  [[nodiscard]] Region get_result_region(std::int64_t segment_id) const {
    return result_tiling.get_tile(get_tile_index(segment_id));
  }
  /// Returns at least 1.
  [[nodiscard]] std::int64_t get_task_count(std::int64_t segment_id) const;
  [[nodiscard]] TaskDescription describe_task(TaskId task) const;
  /// Returns the size of every partial of the result segment; 0 without a merge stage.
  [[nodiscard]] std::size_t get_partial_bytes(std::int64_t segment_id) const;
};

/// Validates `query_text` and plans it, in time proportional to the axis lengths. Names in
/// `pinned_versions`, from an earlier plan of the query, resolve to those versions.
[[nodiscard]] Result<std::shared_ptr<const QueryPlan>> plan_query(
    std::string_view query_text, const PlanCatalog& catalog,
    const PinnedVersions& pinned_versions = {});

}  // namespace nearcut
