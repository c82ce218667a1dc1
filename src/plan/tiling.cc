#include "plan/tiling.h"

#include <algorithm>
#include <array>
#include <limits>

#include "plan/executor.h"
#include "plan/sources.h"
#include "plan/work_regions.h"

namespace nearcut {
namespace {

/// Work above these sizes is divided if that costs little repeated decompression.
constexpr double kTargetWorkBytes = 10 * kMebibyte;
constexpr double kMaxCheapAmplification = 1.2;
/// Work above these sizes is divided at any cost.
constexpr double kMaxWorkBytes = 32 * kMebibyte;
constexpr double kMaxPartialBytes = 4 * kMebibyte;
/// Keeps one row of float64 values within a buffer and within a result frame.
constexpr std::int64_t kMaxTileWidth = 4096;
/// A query that covers fewer runs has a task per segment, if its segments have kMinTaskBytes.
constexpr std::int64_t kMinRunCount = 512;
constexpr std::uint64_t kMinTaskBytes = 2 * kMebibyte;

using Edges = std::vector<std::int64_t>;

/// One axis of a tiling, with the boundaries at which it may be cut.
struct TiledAxis {
  Edges* edges;
  const std::vector<Boundary>* boundaries;
};

Edges cut_at_boundaries(const std::vector<Boundary>& boundaries, Boundary min_boundary) {
  Edges edges = {0};
  for (std::int64_t index = 1; index < std::ssize(boundaries); ++index) {
    if (boundaries[index] >= min_boundary) {
      edges.push_back(index);
    }
  }
  edges.push_back(std::ssize(boundaries));
  return edges;
}

/// Returns the index of the first of the largest tiles.
std::int64_t find_largest_tile(const Edges& edges) {
  std::int64_t largest = 0;
  for (std::int64_t index = 1; index + 1 < std::ssize(edges); ++index) {
    if (edges[index + 1] - edges[index] > edges[largest + 1] - edges[largest]) {
      largest = index;
    }
  }
  return largest;
}

std::int64_t get_largest_extent(const Edges& edges) {
  const std::int64_t index = find_largest_tile(edges);
  return edges[index + 1] - edges[index];
}

std::int64_t find_largest_tile(const Tiling& tiling) {
  const std::int64_t row_index = find_largest_tile(tiling.time_edges) * tiling.levels.size() *
                                     (std::ssize(tiling.lat_edges) - 1) +
                                 find_largest_tile(tiling.lat_edges);
  return row_index * (std::ssize(tiling.lon_edges) - 1) + find_largest_tile(tiling.lon_edges);
}

/// Appends the upper edges of tiles of at most `max_extent` that cover `range`. Each bisection is
/// at the strongest boundary in the middle half.
void bisect_range(IndexRange range, std::int64_t max_extent,
                  const std::vector<Boundary>& boundaries, Edges& edges) {
  if (range.size() <= max_extent) {
    edges.push_back(range.end);
    return;
  }
  const std::int64_t middle = range.begin + range.size() / 2;
  std::int64_t cut = middle;
  for (std::int64_t distance = 1; distance <= range.size() / 4; ++distance) {
    for (const std::int64_t index : {middle - distance, middle + distance}) {
      cut = boundaries[index] > boundaries[cut] ? index : cut;
    }
  }
  bisect_range({range.begin, cut}, max_extent, boundaries, edges);
  bisect_range({cut, range.end}, max_extent, boundaries, edges);
}

Edges limit_extent(const TiledAxis& axis, std::int64_t max_extent) {
  Edges edges = {0};
  for (const std::int64_t end : std::span(*axis.edges).subspan(1)) {
    bisect_range({edges.back(), end}, max_extent, *axis.boundaries, edges);
  }
  return edges;
}

/// The needs of the largest task of the largest result segment.
struct WorkSize {
  double memory_bytes = 0;
  double partial_bytes = 0;
  /// The bytes that the query decompresses if all tasks have this one's bytes per cell.
  double total_chunk_bytes = 0;

  [[nodiscard]] double get_fraction_of_limit() const {
    return std::max(memory_bytes / kMaxWorkBytes, partial_bytes / kMaxPartialBytes);
  }
};

double count_cells(const Tiling& tiling) {
  double cell_count = 1;
  for (const Edges* edges : {&tiling.time_edges, &tiling.lat_edges, &tiling.lon_edges}) {
    cell_count *= static_cast<double>(edges->back() - edges->front());
  }
  return cell_count;
}

WorkSize measure_largest_work(const QueryPlan& plan) {
  Work work{.task = {find_largest_tile(plan.result_tiling), 0}};
  const Region result_region = plan.result_tiling.get_tile(work.task.segment_id);
  double task_count =
      count_cells(plan.result_tiling) / static_cast<double>(result_region.get_cell_count());
  std::size_t root_bytes = 0;
  if (plan.merge_stage_index) {
    const Tiling windows = get_task_windows(plan, get_segment_pipeline(plan, result_region));
    work.task.task_index = find_largest_tile(windows);
    task_count *= count_cells(windows) /
                  static_cast<double>(windows.get_tile(work.task.task_index).get_cell_count());
    if (windows.get_tile_count() > 1) {
      work.output = WorkOutput::partial;
      root_bytes = get_work_memory_bytes(plan, {work.task, WorkInput::root_partial});
    }
  }
  std::uint64_t chunk_bytes = 1;
  get_task_pipeline(plan, work.task).visit_source_regions([&](const Region& region) {
    chunk_bytes += get_chunk_bytes(plan.sources, region);
  });
  return {static_cast<double>(std::max(root_bytes, get_work_memory_bytes(plan, work))),
          static_cast<double>(plan.get_partial_bytes(work.task.segment_id)),
          static_cast<double>(chunk_bytes) * task_count};
}

/// Cuts the tilings of `plan` where storage is divided, and returns their axes.
std::vector<TiledAxis> start_tilings(QueryPlan& plan) {
  const std::int64_t run_length = plan.sources.front().scan.dataset->layout.run_length;
  const bool has_task_per_run =
      plan.merge_stage_index && (plan.input_segment_count >= kMinRunCount * run_length ||
                                 plan.chunk_bytes < kMinTaskBytes * plan.input_segment_count);
  std::vector<TiledAxis> axes;
  const auto add_axes = [&](Tiling& tiling, const Schema& schema, MergeAxes selected) {
    tiling = {.levels = {0, schema.grid.level->size()}};
    // In order of preference: wide rows are the most efficient.
    for (const auto& [is_selected, axis] :
         {std::pair(selected.time, TiledAxis{&tiling.time_edges, &schema.time_boundaries}),
          std::pair(selected.lat, TiledAxis{&tiling.lat_edges, &schema.lat_boundaries}),
          std::pair(selected.lon, TiledAxis{&tiling.lon_edges, &schema.lon_boundaries})}) {
      if (is_selected) {
        *axis.edges = cut_at_boundaries(*axis.boundaries,
                                        has_task_per_run ? Boundary::run : Boundary::segment);
        axes.push_back(axis);
      }
    }
    if (selected.lon) {
      tiling.lon_edges = limit_extent(axes.back(), kMaxTileWidth);
    }
  };
  add_axes(plan.result_tiling, plan.result_schema, {true, true, true});
  plan.task_tiling = {};
  if (plan.merge_stage_index) {
    const Stage& stage = plan.stages[*plan.merge_stage_index];
    add_axes(plan.task_tiling, *stage.input_schema, stage.plan->get_merge_axes());
  }
  return axes;
}

/// Bisects the largest tiles of the axis that lowers `size` most for the decompression it adds.
/// Returns false if no bisection is worthwhile.
bool bisect_best_axis(const QueryPlan& plan, const std::vector<TiledAxis>& axes, WorkSize& size) {
  const WorkSize initial = size;
  const bool exceeds_limit = initial.get_fraction_of_limit() > 1;
  if (!exceeds_limit && initial.memory_bytes <= kTargetWorkBytes) {
    return false;
  }
  double best_score = std::numeric_limits<double>::infinity();
  std::pair<Edges*, Edges> best = {};
  for (const TiledAxis& axis : axes) {
    const std::int64_t extent = get_largest_extent(*axis.edges);
    if (extent == 1) {
      continue;
    }
    Edges edges = limit_extent(axis, extent * 3 / 4);
    axis.edges->swap(edges);
    const WorkSize candidate = measure_largest_work(plan);
    axis.edges->swap(edges);
    const double size_ratio = candidate.get_fraction_of_limit() / initial.get_fraction_of_limit();
    const double amplification = candidate.total_chunk_bytes / initial.total_chunk_bytes;
    const double score = size_ratio * amplification;
    if (size_ratio < 0.9 && (exceeds_limit || amplification <= kMaxCheapAmplification) &&
        score < best_score * 0.95) {
      best_score = score;
      best = {axis.edges, std::move(edges)};
      size = candidate;
    }
  }
  if (best.first != nullptr) {
    *best.first = std::move(best.second);
  }
  return best.first != nullptr;
}

struct Candidate {
  std::optional<std::size_t> merge_stage_index;
  Tiling result_tiling;
  Tiling task_tiling;
  WorkSize size;

  /// Work that exceeds the limits is the last resort.
  [[nodiscard]] std::pair<double, double> get_cost(double chunk_bytes_factor) const {
    return {std::max(size.get_fraction_of_limit(), 1.0),
            size.total_chunk_bytes * chunk_bytes_factor};
  }
};

Candidate tile_for_merge_stage(QueryPlan& plan, std::optional<std::size_t> merge_stage_index) {
  plan.merge_stage_index = merge_stage_index;
  const std::vector<TiledAxis> axes = start_tilings(plan);
  WorkSize size = measure_largest_work(plan);
  while (bisect_best_axis(plan, axes, size)) {
  }
  return {merge_stage_index, plan.result_tiling, plan.task_tiling, size};
}

}  // namespace

void choose_tiling(QueryPlan& plan) {
  // Merging at the first reducer keeps reads local. A later choice reads the input of the earlier
  // reducers across nodes, so it must save at least this factor of decompression.
  constexpr double kRemoteReadPenalty = 3;
  std::optional<Candidate> best;
  for (std::size_t index = 0; index <= plan.stages.size(); ++index) {
    const bool is_stage = index < plan.stages.size();
    if (is_stage && !plan.stages[index].plan->get_merge_axes().any()) {
      continue;
    }
    Candidate candidate =
        tile_for_merge_stage(plan, is_stage ? std::optional(index) : std::nullopt);
    if (!best || candidate.get_cost(kRemoteReadPenalty) < best->get_cost(1)) {
      best = std::move(candidate);
    }
    if (best->get_cost(1) <=
        std::pair(1.0, kRemoteReadPenalty * static_cast<double>(plan.chunk_bytes))) {
      break;
    }
  }
  plan.merge_stage_index = best->merge_stage_index;
  plan.result_tiling = std::move(best->result_tiling);
  plan.task_tiling = std::move(best->task_tiling);
  plan.max_work_memory_bytes = static_cast<std::size_t>(best->size.memory_bytes);
}

}  // namespace nearcut
