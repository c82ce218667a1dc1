#include "plan/tiling.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <map>

#include "filters/time/time_reducer.h"
#include "grid/time_segments.h"
#include "plan/executor.h"
#include "plan/inputs/join_plan.h"
#include "plan/sources.h"
#include "plan/tile_leaves.h"
#include "plan/time_windows.h"
#include "plan/work_regions.h"
#include "stream/region_traversal.h"
#include "stream/result_buffer.h"

namespace nearcut {
namespace {

/// Work above these sizes is divided if that costs little repeated decompression.
constexpr double kTargetWorkBytes = 10 * kMebibyte;
/// Replaces it in a time reduction of few tasks, which then fits nodes of 64 MiB.
constexpr double kShortQueryTargetWorkBytes = 6 * kMebibyte;
constexpr double kMaxShortQueryTaskCount = 64;
constexpr double kTargetPeriodPartialBytes = 512 * kKibibyte;
/// A partial of several periods may exceed that target if the task's input is this much larger.
constexpr double kMinInputBytesPerPartialByte = 64;
constexpr double kMaxCheapAmplification = 1.2;
/// Work above these sizes is divided at any cost. The first fits the work pool of a node of 128
/// MiB.
constexpr double kMaxWorkBytes = 28 * kMebibyte;
constexpr double kMaxPartialBytes = 4 * kMebibyte;
/// Keeps one row of float64 values within a buffer and within a result frame.
constexpr std::int64_t kMaxTileWidth = 4096;
/// A query that covers fewer runs has a task per segment, if its segments have kMinTaskBytes
/// and its partials are small. Hundreds of nodes finish together only with several tasks each, but
/// beside other jobs each task costs CPU time (journal/design/job-order.md).
constexpr std::int64_t kMinRunCount = 1024;
constexpr std::uint64_t kMinTaskBytes = 2 * kMebibyte;

/// Result segments span at least this many input windows if their partials then stay within half of
/// the above ratio, and within these sizes.
constexpr std::int64_t kMinJoinedWindowCount = 4;
constexpr double kMinJoinedPartialBytes = 16 * kKibibyte;
constexpr double kMaxJoinedPartialBytes = kMebibyte;
/// Each further window adds a partial to be merged, so a query with large partials of periods has a
/// task per run from this number of runs on.
constexpr std::int64_t kMinPeriodRunCount = 128;

/// A query with fewer tasks has its longer tasks divided, if that adds little to its CPU time.
constexpr double kTargetTaskCount = 32;
constexpr double kTargetTaskNanoseconds = 25e6;
/// With fewer tasks than this, a query leaves most cores idle, so its long tasks are divided at a
/// higher cost (journal/measurements/analysis-studies.md).
constexpr double kMinTaskCount = 3;
constexpr double kMaxSerialTaskNanoseconds = 50e6;
constexpr double kNanosecondsPerChunkByte = 0.2;
/// The costs of a byte that is read from another node and of a byte of a partial, in chunk bytes.
constexpr double kRemoteByteCost = 1.5;
constexpr double kPartialByteCost = 8;

using Edges = std::vector<std::int64_t>;

/// One axis of a tiling, with the boundaries at which it may be cut.
struct TiledAxis {
  Edges* edges;
  const std::vector<Boundary>* boundaries;
  /// If not empty, each tile must be a node of the trie of these segment ordinals.
  std::span<const std::int32_t> ordinals;
  /// True if dividing a tile changes the order of a spatial sum.
  bool is_spatial_leaf = false;
};

/// Dividing a list of positions that has no boundaries would repeat its reads, so only the size of
/// a result frame limits its row.
std::int64_t get_max_tile_width(const Schema& schema) {
  const bool is_undivided =
      !schema.grid.lat->is_dimension &&
      std::ranges::count(schema.lon_boundaries, Boundary::none) == schema.grid.lon->size();
  return is_undivided ? std::int64_t{(kMaxFrameBytes - sizeof(ResultBufferHeader)) / sizeof(double)}
                      : kMaxTileWidth;
}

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

std::int64_t find_largest_tile(const Tiling& tiling, std::int64_t time_index) {
  const std::int64_t row_index =
      time_index * tiling.levels.size() * (std::ssize(tiling.lat_edges) - 1) +
      find_largest_tile(tiling.lat_edges);
  return row_index * (std::ssize(tiling.lon_edges) - 1) + find_largest_tile(tiling.lon_edges);
}

std::int64_t find_largest_tile(const Tiling& tiling) {
  return find_largest_tile(tiling, find_largest_tile(tiling.time_edges));
}

/// With edge partials, returns the result segment in the middle of the largest window.
std::int64_t find_largest_segment(const QueryPlan& plan) {
  if (!plan.has_edge_partials) {
    return find_largest_tile(plan.result_tiling);
  }
  const Edges& windows = plan.task_tiling.time_edges;
  const Edges& edges = plan.result_tiling.time_edges;
  const std::int64_t index = find_largest_tile(windows);
  const std::int64_t period =
      find_time_reduction(plan)->get_groups().get_group((windows[index] + windows[index + 1]) / 2);
  return get_result_segment_id(
      plan, find_largest_tile(plan.result_tiling,
                              std::ranges::upper_bound(edges, period) - edges.begin() - 1));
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
  if (!axis.ordinals.empty()) {
    return divide_windows(*axis.edges, max_extent, axis.ordinals);
  }
  Edges edges = {0};
  for (const std::int64_t end : std::span(*axis.edges).subspan(1)) {
    bisect_range({edges.back(), end}, max_extent, *axis.boundaries, edges);
  }
  return edges;
}

/// `extent` is that of the largest tile.
Edges bisect_largest_tiles(const TiledAxis& axis, std::int64_t extent) {
  const Edges chunk_edges = cut_at_boundaries(*axis.boundaries, Boundary::chunk);
  const std::int64_t chunk_extent = get_largest_extent(chunk_edges);
  // Whole chunks stay undivided while another tile is clearly larger.
  if (!axis.ordinals.empty() || chunk_extent * 6 > extent * 5 || extent > 2 * chunk_extent) {
    return limit_extent(axis, extent * 3 / 4);
  }
  Edges edges;
  std::ranges::set_union(*axis.edges, chunk_edges, std::back_inserter(edges));
  return edges;
}

/// The needs of the largest task of the largest result segment.
struct WorkSize {
  double memory_bytes = 0;
  double partial_bytes = 0;
  /// The number of such tasks that have as many cells as the query, and their sums.
  double task_count = 0;
  double total_chunk_bytes = 0;
  double total_remote_bytes = 0;
  double total_nanoseconds = 0;

  [[nodiscard]] double get_merge_cost() const {
    return kPartialByteCost * partial_bytes * task_count;
  }
  [[nodiscard]] double get_task_chunk_bytes() const { return total_chunk_bytes / task_count; }
  [[nodiscard]] double get_task_nanoseconds() const { return total_nanoseconds / task_count; }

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

double count_cells(const Grid& grid) {
  return static_cast<double>(grid.time->size() * grid.level->size()) *
         static_cast<double>(grid.lat->size() * grid.lon->size());
}

double get_filter_nanoseconds_per_source_cell(const QueryPlan& plan) {
  double nanoseconds = 0;
  for (const Stage& stage : std::span(plan.stages).first(plan.get_task_stage_count())) {
    nanoseconds +=
        stage.plan->get_nanoseconds_per_input_cell() * count_cells(stage.input_schema->grid);
  }
  return nanoseconds / count_cells(plan.stages.front().input_schema->grid);
}

/// Counts the cells that a task reads from the time span of each run.
class RunCellCounter {
 public:
  void add_region(const Source& source, Region region, double request_count) {
    for (IndexRange steps = shift_range(region.time, source.time_offset); !steps.empty();) {
      const IndexRange run = find_run_time(*source.scan.dataset, steps.begin);
      region.time = intersect_ranges(steps, run);
      steps.begin = run.end;
      const double cell_count = request_count * static_cast<double>(region.get_cell_count());
      total_cells_ += cell_count;
      local_cells_ = std::max(local_cells_, cells_by_run_[run.begin] += cell_count);
    }
  }

  /// Returns the share of the cells that lie outside the time span of their main run.
  [[nodiscard]] double get_remote_fraction() const { return 1 - local_cells_ / total_cells_; }

 private:
  std::map<std::int64_t, double> cells_by_run_;
  double total_cells_ = 1;
  double local_cells_ = 1;
};

/// Returns the cost of reading `region`, in bytes of whole chunks. A reader fetches every chunk
/// that the region touches, but decodes only strips of its columns, and stops after its last row.
double estimate_read_cost(const QueryPlan& plan, const Region& region) {
  constexpr double kFetchShare = 0.35;
  /// Stands for partly used strips and the fixed cost of a row.
  constexpr std::int64_t kExtraColumnCount = 64;
  const Source& source = plan.sources.front();
  const BlockShape& shape = source.scan.dataset->layout.chunk_shape;
  const Region chunks =
      get_touched_blocks(*source.scan.dataset, shape, to_dataset_region(source, region));
  const std::int64_t width = chunks.lon.size() * shape.lon;
  const std::int64_t height = chunks.lat.size() * shape.lat;
  const double decoded_share =
      static_cast<double>(std::min(region.lon.size() + kExtraColumnCount, width) *
                          (region.lat.size() + height)) /
      static_cast<double>(2 * width * height);
  return static_cast<double>(get_chunk_bytes(plan.sources, region)) *
         std::lerp(decoded_share, 1.0, kFetchShare);
}

WorkSize measure_input(const QueryPlan& plan, TaskId task, double task_count) {
  RunCellCounter run_cells;
  double chunk_bytes = 1;
  double cell_count = 0;
  visit_merged_source_regions(
      get_task_pipeline(plan, task), [&](const Region& region, double request_count) {
        run_cells.add_region(plan.sources.front(), region, request_count);
        chunk_bytes += request_count * estimate_read_cost(plan, region);
        cell_count += request_count * static_cast<double>(region.get_cell_count());
      });
  if (!plan.inputs.empty()) {
    visit_input_reads(get_task_pipeline(plan, task),
                      [&](const QueryPlan& input, const Region& region, double request_count) {
                        chunk_bytes += request_count * estimate_read_cost(input, region);
                      });
  }
  const double total_bytes = chunk_bytes * task_count;
  return {
      .task_count = task_count,
      .total_chunk_bytes = total_bytes,
      .total_remote_bytes = total_bytes * run_cells.get_remote_fraction(),
      .total_nanoseconds = total_bytes * kNanosecondsPerChunkByte +
                           task_count * cell_count * get_filter_nanoseconds_per_source_cell(plan)};
}

/// Returns the memory of a task that no tiling changes.
std::size_t get_external_memory_bytes(const QueryPlan& plan) {
  std::size_t byte_count = 0;
  for (const Stage& stage : plan.stages) {
    byte_count += stage.plan->get_external_memory_bytes();
  }
  return byte_count;
}

WorkSize measure_largest_work(const QueryPlan& plan) {
  Work work{.task = {find_largest_segment(plan), 0}};
  const Region result_region = plan.get_result_region(work.task.segment_id);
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
  auto partial_bytes = static_cast<double>(plan.get_partial_bytes(work.task.segment_id));
  if (plan.has_edge_partials) {
    // There is a task per window, and the partial of one period travels for each.
    const Edges& windows = plan.task_tiling.time_edges;
    const auto period_count = static_cast<double>(result_region.time.size());
    task_count *= period_count / static_cast<double>(plan.result_tiling.time_edges.back()) *
                  static_cast<double>(windows.back()) /
                  static_cast<double>(get_largest_extent(windows));
    partial_bytes /= period_count;
  }
  WorkSize size = measure_input(plan, work.task, task_count);
  size.memory_bytes = static_cast<double>(std::max(root_bytes, get_work_memory_bytes(plan, work)));
  size.partial_bytes = partial_bytes;
  size.total_nanoseconds += size.get_merge_cost() * kNanosecondsPerChunkByte;
  return size;
}

/// Cuts the tilings of `plan` where storage is divided, and after at most `max_step_count` time
/// steps. Returns their axes.
std::vector<TiledAxis> start_tilings(QueryPlan& plan, Boundary task_boundary,
                                     std::int64_t max_step_count) {
  std::vector<TiledAxis> axes;
  const auto add_axis = [&](const TiledAxis& axis, std::int64_t max_extent) {
    *axis.edges = cut_at_boundaries(*axis.boundaries, task_boundary);
    if (!axis.ordinals.empty()) {
      *axis.edges = align_windows(*axis.edges, *axis.boundaries, axis.ordinals);
    }
    *axis.edges = limit_extent(axis, max_extent);
    axes.push_back(axis);
  };
  const auto add_axes = [&](Tiling& tiling, const Schema& schema, MergeAxes selected,
                            std::span<const std::int32_t> ordinals, bool is_merged) {
    tiling = {.levels = {0, schema.grid.level->size()}};
    // In order of preference: wide rows are the most efficient.
    if (selected.time) {
      add_axis({&tiling.time_edges, &schema.time_boundaries, ordinals}, max_step_count);
    }
    if (selected.lat) {
      add_axis({&tiling.lat_edges, &schema.lat_boundaries, {}, is_merged}, INT64_MAX);
    }
    if (selected.lon) {
      add_axis({&tiling.lon_edges, &schema.lon_boundaries, {}, is_merged},
               get_max_tile_width(schema));
    }
  };
  add_axes(plan.result_tiling, plan.result_schema, {true, true, true}, {}, /*is_merged=*/false);
  plan.task_tiling = {};
  plan.has_edge_partials = false;
  if (plan.merge_stage_index) {
    const Stage& stage = plan.stages[*plan.merge_stage_index];
    const TimeReductionPlan* reduction = find_time_reduction(plan);
    add_axes(
        plan.task_tiling, *stage.input_schema, stage.plan->get_merge_axes(),
        reduction != nullptr ? reduction->get_segment_ordinals() : std::span<const std::int32_t>(),
        /*is_merged=*/true);
  }
  return axes;
}

/// The factors by which a bisection changes the size of a task and the cost of the query.
struct BisectionEffect {
  double size_ratio = 1;
  double amplification = 1;
};

BisectionEffect compare_memory(const WorkSize& before, const WorkSize& after) {
  return {after.get_fraction_of_limit() / before.get_fraction_of_limit(),
          after.total_chunk_bytes / before.total_chunk_bytes};
}

/// Shorter tasks help only on idle nodes, while added CPU time always counts, so it weighs more.
BisectionEffect compare_duration(const WorkSize& before, const WorkSize& after) {
  const double cost_ratio = after.total_nanoseconds / before.total_nanoseconds;
  return {after.get_task_nanoseconds() / before.get_task_nanoseconds(),
          cost_ratio * cost_ratio * cost_ratio};
}

/// Accepts up to 44% more CPU time.
BisectionEffect compare_serial_duration(const WorkSize& before, const WorkSize& after) {
  return {after.get_task_nanoseconds() / before.get_task_nanoseconds(),
          std::sqrt(after.total_nanoseconds / before.total_nanoseconds)};
}

/// Bisects the largest tiles of the axis that lowers `size` most for the cost it adds. Returns
/// false if no bisection lowers it at an acceptable cost.
bool bisect_best_axis(const QueryPlan& plan, const std::vector<TiledAxis>& axes,
                      BisectionEffect (*compare_sizes)(const WorkSize&, const WorkSize&),
                      WorkSize& size) {
  const WorkSize initial = size;
  const bool exceeds_limit = initial.get_fraction_of_limit() > 1;
  double best_score = std::numeric_limits<double>::infinity();
  std::pair<Edges*, Edges> best = {};
  for (const TiledAxis& axis : axes) {
    const std::int64_t extent = get_largest_extent(*axis.edges);
    if (extent == 1 || (axis.is_spatial_leaf && !exceeds_limit)) {
      continue;
    }
    Edges edges = bisect_largest_tiles(axis, extent);
    axis.edges->swap(edges);
    const WorkSize candidate = measure_largest_work(plan);
    axis.edges->swap(edges);
    const auto [size_ratio, amplification] = compare_sizes(initial, candidate);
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
  bool has_edge_partials = false;
  WorkSize size;

  /// The cost of all reading and merging, in chunk bytes.
  double transfer_cost = 0;

  /// Work that exceeds the limits is the last resort.
  [[nodiscard]] std::pair<double, double> get_cost(double transfer_factor) const {
    return {std::max(size.get_fraction_of_limit(), 1.0), transfer_cost * transfer_factor};
  }
};

/// Periods and climatologies can have partials that are larger than their input.
bool merges_several_periods(const QueryPlan& plan) {
  if (!plan.merge_stage_index) {
    return false;
  }
  const FilterPlan& reducer = *plan.stages[*plan.merge_stage_index].plan;
  return reducer.get_merge_axes().time && reducer.get_output_schema().grid.time->size() > 1;
}

bool has_large_period_partials(const QueryPlan& plan, const WorkSize& size) {
  return merges_several_periods(plan) && !plan.has_edge_partials &&
         size.partial_bytes > std::max(kTargetPeriodPartialBytes,
                                       size.get_task_chunk_bytes() / kMinInputBytesPerPartialByte);
}

bool exceeds_memory_target(const QueryPlan& plan, const WorkSize& size) {
  const auto merges_in_time = [](const Stage& stage) { return stage.plan->get_merge_axes().time; };
  const double target_bytes =
      std::ranges::any_of(plan.stages, merges_in_time) && size.task_count < kMaxShortQueryTaskCount
          ? kShortQueryTargetWorkBytes
          : kTargetWorkBytes;
  return size.get_fraction_of_limit() > 1 ||
         size.memory_bytes > target_bytes + static_cast<double>(get_external_memory_bytes(plan)) ||
         has_large_period_partials(plan, size);
}

bool has_run_count(const QueryPlan& plan, std::int64_t min_count) {
  return plan.input_segment_count >=
         min_count * plan.sources.front().scan.dataset->layout.run_length;
}

/// `size` is that of a task per segment.
bool needs_task_per_run(const QueryPlan& plan, const WorkSize& size) {
  return has_run_count(plan,
                       has_large_period_partials(plan, size) ? kMinPeriodRunCount : kMinRunCount) ||
         plan.chunk_bytes < kMinTaskBytes * plan.input_segment_count ||
         size.get_merge_cost() > size.total_chunk_bytes / 3;
}

/// Returns the periods of the merge stage, if they are the result's time steps and some of them
/// have steps in two input windows. Otherwise returns nullptr.
const TimeGroups* find_shared_periods(const QueryPlan& plan) {
  const TimeReductionPlan* reduction = find_time_reduction(plan);
  if (reduction == nullptr || !merges_several_periods(plan) ||
      !reduction->get_groups().is_sequential() ||
      reduction->get_output_schema().grid.time != plan.result_schema.grid.time ||
      !has_shared_periods(plan.task_tiling.time_edges, reduction->get_groups())) {
    return nullptr;
  }
  Region period = plan.get_result_region(find_largest_segment(plan));
  period.time.end = period.time.begin + 1;
  return get_segment_pipeline(plan, period).output_region.time == period.time
             ? &reduction->get_groups()
             : nullptr;
}

/// Gives result segments the periods of many windows, if their partials stay small. Only the
/// windows at the ends of a result segment then have two tasks.
bool join_period_tiles(QueryPlan& plan, const WorkSize& size) {
  Edges& edges = plan.result_tiling.time_edges;
  const std::int64_t extent = get_largest_extent(edges);
  const double max_partial_bytes =
      std::clamp(size.get_task_chunk_bytes() / (2 * kMinInputBytesPerPartialByte),
                 kMinJoinedPartialBytes, kMaxJoinedPartialBytes);
  const auto max_extent = static_cast<std::int64_t>(max_partial_bytes / size.partial_bytes *
                                                    static_cast<double>(extent));
  if (max_extent < std::min(kMinJoinedWindowCount * extent, edges.back())) {
    return false;
  }
  edges = join_tiles(edges, max_extent);
  return true;
}

/// Lets one task finish the whole periods of each window, and compute the partials of its other
/// periods, if a window typically has whole periods and the query is large.
bool separate_period_tiles(QueryPlan& plan, const TimeGroups& periods) {
  // Edge segments start after the tasks, and a small query would notice their round trips.
  constexpr std::uint64_t kMinChunkBytes = 512 * kMebibyte;
  const Edges& windows = plan.task_tiling.time_edges;
  const std::int64_t tile_count =
      plan.result_tiling.get_tile_count() / (std::ssize(plan.result_tiling.time_edges) - 1);
  if (2 * periods.get_largest_size({0, periods.get_group_count()}) > get_largest_extent(windows) ||
      (static_cast<double>(tile_count * (std::ssize(windows) - 1)) < kTargetTaskCount &&
       plan.chunk_bytes < kMinChunkBytes)) {
    return false;
  }
  plan.result_tiling.time_edges = separate_shared_periods(windows, periods);
  plan.has_edge_partials = true;
  return true;
}

/// Starts the tilings with a task per segment or per run, and returns the axes that may be divided.
std::vector<TiledAxis> choose_task_windows(QueryPlan& plan, std::int64_t max_step_count,
                                           WorkSize& size) {
  std::vector<TiledAxis> axes;
  const auto start_windows = [&](Boundary task_boundary) {
    axes = start_tilings(plan, task_boundary, max_step_count);
    size = measure_largest_work(plan);
  };
  start_windows(Boundary::segment);
  const bool has_run_tasks = plan.merge_stage_index && needs_task_per_run(plan, size);
  if (has_run_tasks) {
    start_windows(Boundary::run);
  }
  const TimeGroups* periods = max_step_count == INT64_MAX ? find_shared_periods(plan) : nullptr;
  if (periods == nullptr) {
    return axes;
  }
  if (!join_period_tiles(plan, size)) {
    if (!has_run_tasks && has_run_count(plan, kMinPeriodRunCount)) {
      start_windows(Boundary::run);
    }
    if (separate_period_tiles(plan, *periods)) {
      std::erase_if(axes, [&](const TiledAxis& axis) {
        return axis.edges == &plan.result_tiling.time_edges || !axis.ordinals.empty();
      });
    }
  }
  size = measure_largest_work(plan);
  return axes;
}

/// Divides only the result's rows and columns, which changes the order of no sum.
void divide_serial_tasks(QueryPlan& plan, std::vector<TiledAxis> axes, WorkSize& size) {
  std::erase_if(axes, [&](const TiledAxis& axis) {
    return axis.edges != &plan.result_tiling.lat_edges &&
           axis.edges != &plan.result_tiling.lon_edges;
  });
  while (size.task_count < kMinTaskCount &&
         size.get_task_nanoseconds() > kMaxSerialTaskNanoseconds &&
         bisect_best_axis(plan, axes, compare_serial_duration, size)) {
  }
}

Candidate tile_for_merge_stage(QueryPlan& plan, std::optional<std::size_t> merge_stage_index,
                               std::int64_t max_step_count) {
  set_merge_stage(plan, merge_stage_index);
  WorkSize size;
  const std::vector<TiledAxis> axes = choose_task_windows(plan, max_step_count, size);
  while (exceeds_memory_target(plan, size) && bisect_best_axis(plan, axes, compare_memory, size)) {
  }
  while (size.task_count < kTargetTaskCount &&
         size.get_task_nanoseconds() > kTargetTaskNanoseconds &&
         bisect_best_axis(plan, axes, compare_duration, size)) {
  }
  // The measured task of a climatology may read few of its window's steps.
  const double chunk_bytes =
      std::max(size.total_chunk_bytes, static_cast<double>(plan.chunk_bytes));
  // Other merges count as free, since only they bound the work that a failure loses.
  const double merge_cost = merges_several_periods(plan) ? size.get_merge_cost() : 0;
  const double transfer_cost = chunk_bytes + kRemoteByteCost * size.total_remote_bytes + merge_cost;
  divide_serial_tasks(plan, axes, size);
  return {merge_stage_index, plan.result_tiling, plan.task_tiling, plan.has_edge_partials, size,
          transfer_cost};
}

/// A filter whose state grows with its time steps, such as a calendar-day anomaly, can force tiles
/// far below the size of a chunk. Repeating its work for short windows may then read less.
Candidate choose_time_windows(QueryPlan& plan, std::optional<std::size_t> merge_stage_index) {
  constexpr double kMinAmplification = 3;
  constexpr double kMinSavingFactor = 1.25;
  constexpr std::int64_t kShortWindowStepCount = 64;
  Candidate whole = tile_for_merge_stage(plan, merge_stage_index, INT64_MAX);
  if (whole.size.total_chunk_bytes < kMinAmplification * static_cast<double>(plan.chunk_bytes)) {
    return whole;
  }
  Candidate divided = tile_for_merge_stage(plan, merge_stage_index, kShortWindowStepCount);
  return std::move(divided.get_cost(kMinSavingFactor) < whole.get_cost(1) ? divided : whole);
}

/// A later filter that needs a whole series, such as `anomaly`, gives a reducer of single time
/// steps tasks as long as the query, which a failure would repeat. Divides them at runs, unless
/// their partials, each of which covers the whole series, are large.
void divide_long_series(QueryPlan& plan) {
  constexpr std::int64_t kMaxWindowCount = 16;
  if (!plan.merge_stage_index) {
    return;
  }
  const Stage& stage = plan.stages[*plan.merge_stage_index];
  if (stage.plan->get_merge_axes().time) {
    return;
  }
  const Edges run_edges = cut_at_boundaries(stage.input_schema->time_boundaries, Boundary::run);
  const std::int64_t segment_id = find_largest_tile(plan.result_tiling);
  const Pipeline pipeline = get_segment_pipeline(plan, plan.result_tiling.get_tile(segment_id));
  if (pipeline.output_region.time.size() <= 2 * get_largest_extent(run_edges) ||
      static_cast<double>(plan.get_partial_bytes(segment_id)) > kTargetPeriodPartialBytes) {
    return;
  }
  const std::int64_t run_count = std::ssize(run_edges) - 1;
  for (std::int64_t index = 0; index < run_count;
       index += divide_rounding_up(run_count, kMaxWindowCount)) {
    plan.task_tiling.time_edges.push_back(run_edges[index]);
  }
  plan.task_tiling.time_edges.push_back(run_edges.back());
  plan.max_work_memory_bytes = static_cast<std::size_t>(measure_largest_work(plan).memory_bytes);
}

/// Lowers plan.chunk_bytes if filters such as `points` or `polygon` read only part of the box.
void discount_unread_chunks(QueryPlan& plan) {
  const Grid& grid = plan.result_schema.grid;
  const Pipeline pipeline{
      plan.stages, {{0, grid.time->size()}, 0, {0, grid.lat->size()}, {0, grid.lon->size()}}};
  const auto box_bytes = static_cast<double>(plan.chunk_bytes);
  double read_bytes = 0;
  visit_merged_regions(
      pipeline, [&](std::size_t stream_index, const Region& region, double request_count) {
        if (stream_index == 0) {
          read_bytes += request_count * static_cast<double>(get_chunk_bytes(plan.sources, region) *
                                                            grid.level->size());
        }
        return read_bytes < box_bytes;
      });
  if (read_bytes < box_bytes) {
    plan.chunk_bytes = static_cast<std::uint64_t>(read_bytes);
  }
}

/// A partial holds one level, so no merge stage precedes a filter that reads several.
std::size_t find_first_mergeable_index(const QueryPlan& plan) {
  for (std::size_t index = plan.stages.size(); index-- > 0;) {
    if (plan.stages[index].input_schema->grid.level->size() == 1) {
      continue;
    }
    const std::vector<Region> regions =
        plan.stages[index].plan->get_input_regions({{0, 1}, 0, {0, 1}, {0, 1}});
    if (std::ranges::adjacent_find(regions, std::not_equal_to(), &Region::level_index) !=
        regions.end()) {
      return index + 1;
    }
  }
  return 0;
}

}  // namespace

void set_merge_stage(QueryPlan& plan, std::optional<std::size_t> merge_stage_index) {
  plan.merge_stage_index = merge_stage_index;
  for (std::size_t index = 0; index < plan.stages.size(); ++index) {
    Stage& stage = plan.stages[index];
    stage.plan = unwrap_tile_leaf_plan(stage.plan);
    const MergeAxes axes = stage.plan->get_merge_axes();
    if (index == merge_stage_index || axes.time || !axes.any()) {
      continue;
    }
    const auto cut_tiles = [](bool is_merged, const std::vector<Boundary>& boundaries,
                              std::int64_t max_extent) {
      Edges edges = cut_at_boundaries(boundaries, Boundary::segment);
      return is_merged ? limit_extent({&edges, &boundaries}, max_extent) : Edges();
    };
    Edges lat_edges = cut_tiles(axes.lat, stage.input_schema->lat_boundaries, INT64_MAX);
    Edges lon_edges = cut_tiles(axes.lon, stage.input_schema->lon_boundaries,
                                get_max_tile_width(*stage.input_schema));
    if (std::max(lat_edges.size(), lon_edges.size()) > 2) {
      stage.plan = create_tile_leaf_plan(stage.plan, std::move(lat_edges), std::move(lon_edges));
    }
  }
  const auto stages = std::span(plan.stages).last(plan.fused_stages.size());
  for (std::size_t index = 0; index < stages.size(); ++index) {
    plan.fused_stages[index].plan = stages[index].plan;
  }
}

void choose_tiling(QueryPlan& plan) {
  // Merging at an earlier reducer gives more and shorter tasks, so a later one must save this
  // factor.
  constexpr double kLaterMergePenalty = 1.25;
  discount_unread_chunks(plan);
  std::optional<Candidate> best;
  for (std::size_t index = find_first_mergeable_index(plan); index <= plan.stages.size(); ++index) {
    const bool is_stage = index < plan.stages.size();
    if (is_stage && !unwrap_tile_leaf_plan(plan.stages[index].plan)->get_merge_axes().any()) {
      continue;
    }
    Candidate candidate = choose_time_windows(plan, is_stage ? std::optional(index) : std::nullopt);
    if (!best || candidate.get_cost(kLaterMergePenalty) < best->get_cost(1)) {
      best = std::move(candidate);
    }
    if (best->get_cost(1) <=
        std::pair(1.0, kLaterMergePenalty * static_cast<double>(plan.chunk_bytes))) {
      break;
    }
  }
  set_merge_stage(plan, best->merge_stage_index);
  plan.result_tiling = std::move(best->result_tiling);
  plan.task_tiling = std::move(best->task_tiling);
  plan.has_edge_partials = best->has_edge_partials;
  plan.max_work_memory_bytes = static_cast<std::size_t>(best->size.memory_bytes);
  divide_long_series(plan);
}

}  // namespace nearcut
