#include "plan/task_classes.h"

#include <algorithm>
#include <array>
#include <set>

#include "base/mix_bits.h"
#include "grid/time_segments.h"
#include "plan/region_limit.h"
#include "plan/sources.h"
#include "plan/work_regions.h"
#include "stream/region_traversal.h"

namespace nearcut {
namespace {

/// Time, level, latitude and longitude, in the order of tile indices.
constexpr std::size_t kAxisCount = 4;
/// Classifying this many tasks costs as much as visiting them all.
constexpr std::int64_t kMaxUnclassifiedTaskCount = 12;

using TaskVisitor = std::function<void(TaskId)>;
using AxisValues = std::array<std::int64_t, kAxisCount>;

AxisValues count_tiles(const Tiling& tiling) {
  return {std::ssize(tiling.time_edges) - 1, tiling.levels.size(), std::ssize(tiling.lat_edges) - 1,
          std::ssize(tiling.lon_edges) - 1};
}

/// The indices of a task's result segment and input window along one axis.
struct AxisPosition {
  std::int64_t tile_index = 0;
  std::int64_t window_index = 0;
};
using TaskPosition = std::array<AxisPosition, kAxisCount>;

std::int64_t flatten_indices(const TaskPosition& position, std::int64_t AxisPosition::* index,
                             const AxisValues& counts) {
  std::int64_t flat_index = 0;
  for (std::size_t axis = 0; axis < kAxisCount; ++axis) {
    // A result segment without input has one window only.
    flat_index = flat_index * counts[axis] + std::min(position[axis].*index, counts[axis] - 1);
  }
  return flat_index;
}

/// The result segment of a position.
struct ResultSegment {
  ResultSegment(const QueryPlan& plan, const TaskPosition& position)
      : id(get_result_segment_id(plan, flatten_indices(position, &AxisPosition::tile_index,
                                                       count_tiles(plan.result_tiling)))),
        region(plan.get_result_region(id)),
        pipeline(get_segment_pipeline(plan, region)) {
    if (plan.merge_stage_index) {
      windows = get_task_windows(plan, pipeline);
      window_counts = count_tiles(*windows);
    }
    if (window_counts[0] > 1) {
      max_prefix_node_count = build_merge_tree(plan, id).get_max_prefix_node_count();
    }
    if (!list_edge_tasks(plan, id).empty()) {
      pipeline = nearcut::get_task_pipeline(plan, {id, 0});
      windows.reset();
    }
  }

  [[nodiscard]] std::int64_t get_task_index(const TaskPosition& position) const {
    return flatten_indices(position, &AxisPosition::window_index, window_counts);
  }

  [[nodiscard]] Pipeline get_task_pipeline(const TaskPosition& position) const {
    Pipeline task_pipeline = pipeline;
    if (windows) {
      task_pipeline.input_window = windows->get_tile(get_task_index(position));
    }
    return task_pipeline;
  }

  std::int64_t id;
  Region region;
  Pipeline pipeline;
  std::optional<Tiling> windows;
  AxisValues window_counts{1, 1, 1, 1};
  std::int64_t max_prefix_node_count = 0;
};

std::array<std::int64_t, 3> get_ends_and_centre(IndexRange range) {
  return {range.begin, range.begin + range.size() / 2, range.end - 1};
}

/// Hashes everything on which get_work_memory_bytes() depends, except absolute positions.
class TaskSignature {
 public:
  TaskSignature(const QueryPlan& plan, const ResultSegment& segment, const TaskPosition& position)
      : plan_(plan) {
    for (const std::int64_t count : segment.window_counts) {
      add_value(count);
    }
    add_value(segment.max_prefix_node_count);
    if (const auto root_pipeline = get_root_pipeline(plan, segment.region)) {
      add_pipeline(*root_pipeline);
    }
    const Pipeline pipeline = segment.get_task_pipeline(position);
    add_value(pipeline.output_region.time.size() - segment.region.time.size());
    add_value(pipeline.stages.back().plan->get_partial_bytes(pipeline.output_region));
    add_pipeline(pipeline);
  }

  [[nodiscard]] std::uint64_t get_hash() const { return hash_; }

 private:
  void add_value(std::uint64_t value) { hash_ = mix_bits(hash_ + 1, value); }

  void add_pipeline(const Pipeline& pipeline) {
    pipeline.measure_regions(
        [&](std::size_t stream_index, const Region& region, std::size_t scratch_bytes) {
          add_value(stream_index);
          add_value(scratch_bytes);
          for (const IndexRange range : {region.time, region.lat, region.lon}) {
            add_value(range.size());
          }
          if (stream_index == 0 && pipeline.stages.data() == plan_.stages.data()) {
            add_storage_alignment(region);
          }
        });
  }

  void add_storage_alignment(const Region& source_region) {
    for (const Source& source : plan_.sources) {
      const Dataset& dataset = *source.scan.dataset;
      const BlockShape& shape = dataset.layout.segment_shape;
      const Region region = to_dataset_region(source, source_region);
      const bool is_wrapped = region.lon.begin < 0 || region.lon.end > dataset.grid.lon->size();
      add_value(region.lat.begin % shape.lat);
      add_value(is_wrapped ? region.lon.begin : region.lon.begin % shape.lon);
    }
    // The node of a task stores one run of the first source.
    const Dataset& dataset = *plan_.sources.front().scan.dataset;
    const SegmentLayout& layout = dataset.layout;
    const Region region = to_dataset_region(plan_.sources.front(), source_region);
    const Region origin = *(first_region_ = first_region_.value_or(region));
    add_value(region.level_index - origin.level_index);
    for (const std::int64_t index : get_ends_and_centre(region.time)) {
      add_value(find_time_segment(dataset, index).position / layout.run_length -
                find_time_segment(dataset, origin.time.begin).position / layout.run_length);
    }
    add_blocks(region.lat, origin.lat.begin, layout.segment_shape.lat);
    add_blocks(region.lon, origin.lon.begin, layout.segment_shape.lon);
  }

  /// Adds the blocks of the ends and the centre of `range`, relative to that of `origin_index`.
  void add_blocks(IndexRange range, std::int64_t origin_index, std::int64_t block_size) {
    for (const std::int64_t index : get_ends_and_centre(range)) {
      add_value(index / block_size - origin_index / block_size);
    }
  }

  const QueryPlan& plan_;
  std::optional<Region> first_region_;
  std::uint64_t hash_ = 0;
};

class TaskClassifier {
 public:
  explicit TaskClassifier(const QueryPlan& plan) : plan_(plan) {}

  Status visit_representatives(const TaskVisitor& visitor) {
    if (has_few_tasks()) {
      return visit_all_tasks(visitor);
    }
    // Longitude is first, because a tile of points may have no input at all.
    for (std::size_t axis = kAxisCount; axis-- > 0;) {
      move_reference_to_largest_task(axis);
    }
    for (std::size_t axis = 0; axis < kAxisCount; ++axis) {
      find_classes(axis);
    }
    return are_axes_independent_ && reference_cell_count_ > 0 ? visit_combinations(0, {}, visitor)
                                                              : visit_all_tasks(visitor);
  }

 private:
  Status visit_task(TaskId task, const TaskVisitor& visitor) const {
    return check_task_region_count(plan_, task).map([&] { visitor(task); });
  }

  bool has_few_tasks() const {
    std::int64_t task_count = 0;
    for (std::int64_t segment_id = 0; segment_id < plan_.result_tiling.get_tile_count() &&
                                      task_count <= kMaxUnclassifiedTaskCount;
         ++segment_id) {
      task_count += plan_.get_task_count(segment_id);
    }
    return task_count <= kMaxUnclassifiedTaskCount;
  }

  Status visit_all_tasks(const TaskVisitor& visitor) const {
    for (TaskId task; task.segment_id < plan_.result_tiling.get_tile_count(); ++task.segment_id) {
      const std::int64_t task_count = plan_.get_task_count(task.segment_id);
      for (task.task_index = 0; task.task_index < task_count; ++task.task_index) {
        NEARCUT_RETURN_IF_ERROR(visit_task(task, visitor));
      }
    }
    return {};
  }

  /// Combines `position` with every class of `axis` and of the later axes.
  Status visit_combinations(std::size_t axis, TaskPosition position,
                            const TaskVisitor& visitor) const {
    if (axis == kAxisCount) {
      const ResultSegment segment(plan_, position);
      return visit_task({segment.id, segment.get_task_index(position)}, visitor);
    }
    for (const AxisPosition& representative : classes_[axis]) {
      position[axis] = representative;
      NEARCUT_RETURN_IF_ERROR(visit_combinations(axis + 1, position, visitor));
    }
    return {};
  }

  /// Calls `visitor(segment, position)` for the tasks that differ from the reference only on
  /// `axis`.
  template <typename Visitor>
  void visit_axis(std::size_t axis, const Visitor& visitor) {
    TaskPosition position = reference_;
    AxisValues expected_counts = ResultSegment(plan_, position).window_counts;
    auto& [tile_index, window_index] = position[axis];
    for (tile_index = 0; tile_index < count_tiles(plan_.result_tiling)[axis]; ++tile_index) {
      const ResultSegment segment(plan_, position);
      expected_counts[axis] = segment.window_counts[axis];
      are_axes_independent_ &= segment.window_counts == expected_counts;
      for (window_index = 0; window_index < segment.window_counts[axis]; ++window_index) {
        visitor(segment, position);
      }
    }
  }

  /// In a small or empty task, differences along the other axes would not show.
  void move_reference_to_largest_task(std::size_t axis) {
    visit_axis(axis, [this](const ResultSegment& segment, const TaskPosition& position) {
      double cell_count = 0;
      visit_merged_source_regions(
          segment.get_task_pipeline(position), [&](const Region& region, double request_count) {
            cell_count += request_count * static_cast<double>(region.get_cell_count());
          });
      if (cell_count > reference_cell_count_) {
        reference_cell_count_ = cell_count;
        reference_ = position;
      }
    });
  }

  void find_classes(std::size_t axis) {
    std::set<std::uint64_t> hashes;
    visit_axis(axis, [&](const ResultSegment& segment, const TaskPosition& position) {
      if (hashes.insert(TaskSignature(plan_, segment, position).get_hash()).second) {
        classes_[axis].push_back(position[axis]);
      }
    });
  }

  const QueryPlan& plan_;
  TaskPosition reference_{};
  double reference_cell_count_ = 0;
  bool are_axes_independent_ = true;
  /// The first position of each class.
  std::array<std::vector<AxisPosition>, kAxisCount> classes_;
};

}  // namespace

Status visit_representative_tasks(const QueryPlan& plan,
                                  const InterruptionCheck& check_interruption,
                                  const std::function<void(TaskId)>& visitor) {
  return run_monitored({check_interruption},
                       [&] { return TaskClassifier(plan).visit_representatives(visitor); });
}

}  // namespace nearcut
