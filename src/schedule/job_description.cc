#include "schedule/job_description.h"

#include <algorithm>

#include "base/hash.h"
#include "grid/time_segments.h"
#include "plan/inputs/planned_input.h"
#include "plan/sources.h"
#include "plan/work_regions.h"
#include "stream/region_traversal.h"

namespace nearcut {
namespace {

/// Typical of the default codec on satellite data. The first tasks replace both by measurements.
constexpr double kAssumedCompressionRatio = 3.5;
constexpr double kAssumedReadNanosecondsPerByte = 0.4;
/// The touched stack and the bookkeeping of the thread of running work.
constexpr std::size_t kWorkThreadBytes = 64 * kKibibyte;

void apply_explicit_placement(const QueryPlan& plan, ChainProfile& profile) {
  profile.max_cut_index = profile.task_stage_count;
  for (std::size_t index = 0; index < plan.stages.size(); ++index) {
    const Stage& stage = plan.stages[index];
    if (stage.placement == Placement::storage) {
      profile.min_cut_index = std::min(index + 1, profile.task_stage_count);
      if (index + 1 >= profile.task_stage_count) {
        profile.combiner_placement = Placement::storage;
      }
      continue;
    }
    if (stage.placement == Placement::compute) {
      profile.max_cut_index = std::min(profile.max_cut_index, index);
      profile.combiner_placement = Placement::compute;
    }
    profile.copy_count = std::max<std::size_t>(profile.copy_count, stage.copy_count);
  }
}

bool can_share_scans(const QueryPlan& plan, const ChainProfile& profile) {
  constexpr double kMaxFilterCostOverReadCost = 4;
  double filter_nanoseconds = 0;
  for (std::size_t index = 0; index < profile.task_stage_count; ++index) {
    // A filter in another process can block within a buffer, where a member cannot leave its scan.
    if (plan.stages[index].traits.is_external) {
      return false;
    }
    filter_nanoseconds += profile.stage_nanoseconds[index];
  }
  // Without a merge stage, tasks run at the speed of their clients. A join that reads its input
  // blocks within a buffer too.
  return plan.merge_stage_index && !runs_inputs_in_tasks(plan) &&
         filter_nanoseconds <= kMaxFilterCostOverReadCost * profile.read_nanoseconds;
}

ScanKey make_scan_key(const QueryPlan& plan, const ChainProfile& profile,
                      const SegmentPosition& position) {
  const Dataset& dataset = *plan.sources.front().scan.dataset;
  const IndexRange run = find_run_time(dataset, get_segment_region(dataset, position).time.begin);
  return {profile.scan_box.dataset_hash, {run.begin, position.level, position.lat, position.lon}};
}

ScanBox make_scan_box(const QueryPlan& plan) {
  const Source& source = plan.sources.front();
  const Dataset& dataset = *source.scan.dataset;
  const Grid& grid = plan.stages.front().input_schema->grid;
  const BlockShape& shape = dataset.layout.segment_shape;
  const std::int64_t lon_count = dataset.grid.lon->size();
  const auto locate_cell = [&](std::int64_t time, std::int64_t level, std::int64_t lat,
                               std::int64_t lon) {
    return AxisValues{find_run_time(dataset, source.time_offset + time).begin,
                      source.level_offset + level, (source.lat_offset + lat) / shape.lat,
                      wrap_index(source.lon_offset + lon, lon_count) / shape.lon};
  };
  // A box around the globe can end in the tile in which it starts.
  const std::int64_t max_width = lon_count - wrap_index(source.lon_offset, lon_count) % shape.lon;
  // Readers find out per step whether two versions have the same shards.
  return {compute_crc32c(as_byte_span(dataset.uuid)), locate_cell(0, 0, 0, 0),
          locate_cell(grid.time->size() - 1, grid.level->size() - 1, grid.lat->size() - 1,
                      std::min(grid.lon->size(), max_width) - 1)};
}

double estimate_scan_bytes(const QueryPlan& plan) {
  constexpr double kMaxScanBytesOverChunkBytes = 4;
  const Source& source = plan.sources.front();
  const Dataset& dataset = *source.scan.dataset;
  const BlockShape& shape = dataset.layout.segment_shape;
  const Grid& grid = plan.stages.front().input_schema->grid;
  const Region cells = to_dataset_region(
      source, {{0, grid.time->size()}, 0, {0, grid.lat->size()}, {0, grid.lon->size()}});
  const Region tiles = get_touched_blocks(dataset, shape, cells);
  const std::int64_t step_count = find_run_time(dataset, cells.time.end - 1).end -
                                  find_run_time(dataset, cells.time.begin).begin;
  const double run_cell_count =
      static_cast<double>(step_count * grid.level->size()) *
      static_cast<double>(std::min(tiles.lat.size() * shape.lat, dataset.grid.lat->size()) *
                          std::min(tiles.lon.size() * shape.lon, dataset.grid.lon->size()));
  const auto chunk_bytes = static_cast<double>(plan.chunk_bytes);
  return std::clamp(
      run_cell_count * static_cast<double>(get_cell_bytes(*plan.stages.front().input_schema)),
      chunk_bytes, kMaxScanBytesOverChunkBytes * chunk_bytes);
}

ChainProfile build_chain_profile(const QueryPlan& plan) {
  const auto chunk_bytes = static_cast<double>(plan.chunk_bytes);
  ChainProfile profile{.task_stage_count = plan.get_task_stage_count(),
                       .input_bytes = std::max(1.0, static_cast<double>(plan.selected_bytes)),
                       .cut_bytes = {chunk_bytes / kAssumedCompressionRatio},
                       .result_bytes = static_cast<double>(plan.stream_bytes.back()),
                       .read_nanoseconds = chunk_bytes * kAssumedReadNanosecondsPerByte};
  for (std::size_t index = 0; index < plan.stages.size(); ++index) {
    const Stage& stage = plan.stages[index];
    const auto stream_bytes = static_cast<double>(plan.stream_bytes[index]);
    if (index > 0 && index < profile.task_stage_count) {
      profile.cut_bytes.push_back(stream_bytes);
    }
    const double cell_count =
        stream_bytes / std::max(1.0, static_cast<double>(get_cell_bytes(*stage.input_schema)));
    profile.stage_nanoseconds.push_back(cell_count * stage.plan->get_nanoseconds_per_input_cell());
    profile.has_external_filter |= stage.traits.is_external;
    if (stage.traits.is_external && index < profile.task_stage_count) {
      profile.registered_filters.emplace_back(index, stage.name);
    }
  }
  apply_explicit_placement(plan, profile);
  profile.can_share_scans = can_share_scans(plan, profile);
  profile.scan_box = make_scan_box(plan);
  profile.scan_bytes = estimate_scan_bytes(plan);
  profile.segment_chunk_bytes = chunk_bytes / static_cast<double>(plan.input_segment_count);
  const Tiling& tiling = plan.result_tiling;
  profile.segment_counts = {std::ssize(tiling.time_edges) - 1, tiling.levels.size(),
                            std::ssize(tiling.lat_edges) - 1, std::ssize(tiling.lon_edges) - 1};
  profile.has_edge_partials = plan.has_edge_partials;
  for (const QueryPlan* part : list_all_plans(plan)) {
    for (const Source& source : part->sources) {
      profile.dataset_uuids.push_back(source.scan.dataset->uuid);
    }
  }
  return profile;
}

}  // namespace

PlannedJob::PlannedJob(std::shared_ptr<const QueryPlan> plan, ReplicaLocator locate_replicas)
    : plan_(std::move(plan)),
      locate_replicas_(std::move(locate_replicas)),
      profile_(build_chain_profile(*plan_)) {}

void PlannedJob::restrict_to_storage_nodes() {
  if (profile_.combiner_placement != Placement::compute) {
    profile_.min_cut_index = profile_.task_stage_count;
    profile_.combiner_placement = Placement::storage;
  }
}

std::int64_t PlannedJob::get_segment_count() const { return plan_->result_tiling.get_tile_count(); }

std::int64_t PlannedJob::get_task_count(std::int64_t segment_id) const {
  return plan_->get_task_count(segment_id);
}

MergeTree PlannedJob::build_merge_tree(std::int64_t segment_id) const {
  return nearcut::build_merge_tree(*plan_, segment_id);
}

std::vector<TaskId> PlannedJob::list_edge_tasks(std::int64_t segment_id) const {
  return nearcut::list_edge_tasks(*plan_, segment_id);
}

std::int64_t PlannedJob::get_tile_index(std::int64_t segment_id) const {
  return plan_->get_tile_index(segment_id);
}

std::int64_t PlannedJob::get_segment_id(std::int64_t tile_index) const {
  return get_result_segment_id(*plan_, tile_index);
}

TaskLocation PlannedJob::locate_task(TaskId task) const {
  const TaskDescription description = plan_->describe_task(task);
  return {locate_replicas_(description.primary_segment), description.input_bytes,
          make_scan_key(*plan_, profile_, description.primary_segment)};
}

std::vector<std::int64_t> PlannedJob::list_run_segment_ids(TaskId task) const {
  const Source& source = plan_->sources.front();
  const Dataset& dataset = *source.scan.dataset;
  const std::int64_t time_end =
      source.time_offset + plan_->stages.front().input_schema->grid.time->size();
  SegmentPosition position = plan_->describe_task(task).primary_segment;
  const IndexRange run = find_run_time(dataset, get_segment_region(dataset, position).time.begin);
  std::vector<std::int64_t> segment_ids;
  for (const TimeSegment& segment :
       list_time_segments(dataset, intersect_ranges(run, {source.time_offset, time_end}))) {
    position.time = segment.position;
    segment_ids.push_back(nearcut::get_segment_id(dataset, position));
  }
  return segment_ids;
}

ScanKey PlannedJob::get_scan_key(TaskId task) const {
  return make_scan_key(*plan_, profile_, plan_->describe_task(task).primary_segment);
}

IndexRange PlannedJob::get_scan_steps(TaskId task) const {
  std::optional<Region> bounds;
  visit_merged_source_regions(get_task_pipeline(*plan_, task), [&](const Region& region, double) {
    bounds = extend_bounds(bounds, region);
  });
  return shift_range(bounds.value_or(Region()).time, plan_->sources.front().time_offset);
}

std::size_t PlannedJob::get_work_memory_bytes(const Work& work) const {
  return nearcut::get_work_memory_bytes(*plan_, work) + kWorkThreadBytes;
}

std::size_t PlannedJob::get_partial_memory_bytes(std::int64_t segment_id) const {
  return get_block_capacity(plan_->get_partial_bytes(segment_id));
}

std::size_t PlannedJob::get_frame_memory_bytes(const Block& frame) const {
  return get_block_capacity(frame.size());
}

}  // namespace nearcut
