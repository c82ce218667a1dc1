#include "executor/input_probe.h"

#include "grid/time_segments.h"
#include "plan/inputs/join_plan.h"
#include "plan/sources.h"
#include "plan/work_regions.h"
#include "stream/buffer_storage.h"

namespace nearcut {
namespace {

/// Splits `range`, whose indices are taken modulo the size of `axis`, at segment boundaries.
std::vector<IndexRange> split_range(IndexRange range, const Axis& axis, std::int64_t segment_size) {
  std::vector<IndexRange> parts;
  while (!range.empty()) {
    const std::int64_t index = wrap_index(range.begin, axis.size());
    const std::int64_t size =
        std::min({segment_size - index % segment_size, axis.size() - index, range.size()});
    parts.push_back({range.begin, range.begin + size});
    range.begin += size;
  }
  return parts;
}

Status read_region(const ScanRequest& scan, const Region& region, WorkEnvironment& environment) {
  NEARCUT_ASSIGN_OR_RETURN(const auto reader, environment.create_reader(scan));
  NEARCUT_RETURN_IF_ERROR(reader->open_region(region));
  const Block scratch(get_max_buffer_cells(region) * sizeof(double));
  const std::vector<std::byte*> destinations(scan.variable_indices.size(), scratch.data());
  return for_each_buffer(region, [&](std::int64_t time_index, IndexRange lat) -> Status {
    NEARCUT_RETURN_IF_ERROR(environment.yield_cpu());
    return reader->read_rows(time_index, lat, destinations);
  });
}

Status probe_region(const ScanRequest& scan, const Region& region, WorkEnvironment& environment) {
  const Grid& grid = scan.dataset->grid;
  const BlockShape& shape = scan.dataset->layout.segment_shape;
  for (const TimeSegment& segment : list_time_segments(*scan.dataset, region.time)) {
    const IndexRange time = intersect_ranges(segment.time, region.time);
    for (const IndexRange lat : split_range(region.lat, *grid.lat, shape.lat)) {
      for (const IndexRange lon : split_range(region.lon, *grid.lon, shape.lon)) {
        Status status = read_region(scan, {time, region.level_index, lat, lon}, environment);
        if (!status && status.error().code != ErrorCode::unreadable_segments) {
          return status;
        }
      }
    }
  }
  return {};
}

}  // namespace

Status probe_task_input(const QueryPlan& plan, TaskId task, WorkEnvironment& environment) {
  Status status;
  const auto probe_sources = [&](const QueryPlan& part, const Region& region, double = 1) {
    for (const Source& source : part.sources) {
      if (status) {
        status = probe_region(source.scan, to_dataset_region(source, region), environment);
      }
    }
  };
  const Pipeline pipeline = get_task_pipeline(plan, task);
  pipeline.visit_source_regions([&](const Region& region) { probe_sources(plan, region); });
  visit_input_reads(pipeline, probe_sources);
  if (const auto root = get_root_pipeline(plan, plan.get_result_region(task.segment_id));
      root && task.task_index == 0) {
    visit_input_reads(*root, probe_sources);
  }
  return status;
}

}  // namespace nearcut
