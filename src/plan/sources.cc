#include "plan/sources.h"

#include <algorithm>

#include "grid/axis_kind.h"
#include "grid/time_segments.h"
#include "plan/baseline_extension.h"
#include "plan/bound_query.h"
#include "plan/grid_matching.h"
#include "plan/swath/pixel_chain.h"

namespace nearcut {
namespace {

std::vector<Boundary> make_boundaries(IndexRange range, const Axis& dataset_axis,
                                      std::int64_t chunk_extent, std::int64_t segment_extent) {
  std::vector<Boundary> boundaries(range.size(), Boundary::none);
  for (std::int64_t index = range.begin; index < range.end;) {
    const std::int64_t stored_index = index % dataset_axis.size();
    Boundary& boundary = boundaries[index - range.begin];
    if (stored_index % segment_extent == 0) {
      boundary = Boundary::run;
    } else if (stored_index % chunk_extent == 0) {
      boundary = Boundary::chunk;
    }
    index +=
        std::min(chunk_extent - stored_index % chunk_extent, dataset_axis.size() - stored_index);
  }
  return boundaries;
}

std::vector<Boundary> make_time_boundaries(const Dataset& dataset, IndexRange range) {
  const SegmentLayout& layout = dataset.layout;
  std::vector<Boundary> boundaries(range.size(), Boundary::none);
  for (const TimeSegment& segment : list_time_segments(dataset, range)) {
    const std::int64_t first = segment.time.begin;
    for (std::int64_t index = first; index < segment.time.end; index += layout.chunk_shape.time) {
      if (range.contains(index)) {
        boundaries[index - range.begin] = Boundary::chunk;
      }
    }
    if (range.contains(first)) {
      const bool continues_run =
          first > 0 && find_time_segment(dataset, first - 1).position / layout.run_length ==
                           segment.position / layout.run_length;
      boundaries[first - range.begin] = continues_run ? Boundary::segment : Boundary::run;
    }
  }
  return boundaries;
}

std::vector<double> list_segment_end_times(const Dataset& dataset, std::int64_t end_index) {
  std::vector<double> end_times;
  for (const TimeSegment& segment : list_time_segments(dataset, {0, end_index})) {
    end_times.push_back(dataset.grid.time->values[segment.time.end - 1]);
  }
  return end_times;
}

Schema make_source_schema(const Dataset& dataset, const Selection& selection) {
  const auto& [segment, chunk, run_length] = dataset.layout;
  const Grid& grid = dataset.grid;
  return {.grid = selection.grid,
          .time_boundaries = make_time_boundaries(dataset, selection.time),
          .lat_boundaries = make_boundaries(selection.lat, *grid.lat, chunk.lat, segment.lat),
          .lon_boundaries = make_boundaries(selection.lon, *grid.lon, chunk.lon, segment.lon),
          .segment_end_times = std::make_shared<const std::vector<double>>(
              list_segment_end_times(dataset, selection.time.end))};
}

Source make_source(std::shared_ptr<const Dataset> dataset, const Selection& selection) {
  return {{.dataset = std::move(dataset)},
          selection.time.begin,
          selection.level.begin,
          selection.lat.begin,
          selection.lon.begin};
}

/// Returns the source of a further dataset, which must be on the grid of stream 0.
Result<Source> make_second_source(const std::shared_ptr<const Dataset>& dataset, Box box,
                                  const Source& first_source, const Schema& schema) {
  if (!box.lon && is_dimension_of_kind(*schema.grid.lon, AxisKind::lon) &&
      is_dimension_of_kind(*dataset->grid.lon, AxisKind::lon)) {
    // Starts the selection at the same cell if the datasets differ in longitude convention.
    const double west = schema.grid.lon->lower_bounds.front();
    box.lon = {west, west + kFullCircle};
  }
  NEARCUT_ASSIGN_OR_RETURN(const Selection selection, select_box(dataset->grid, box));
  Source source = make_source(dataset, selection);
  if (const Status status = check_same_grid({schema.grid, *first_source.scan.dataset->grid.time},
                                            {selection.grid, *dataset->grid.time});
      !status) {
    return make_error(ErrorCode::invalid_argument, "datasets '{}' and '{}' are not on one grid: {}",
                      first_source.scan.dataset->name, dataset->name, status.error().message);
  }
  return source;
}

void set_input_sizes(const Schema& schema, QueryPlan& plan) {
  const Grid& grid = schema.grid;
  const Region region{{0, grid.time->size()}, 0, {0, grid.lat->size()}, {0, grid.lon->size()}};
  plan.selected_bytes = region.get_cell_count() * grid.level->size() * get_cell_bytes(schema);
  plan.chunk_bytes = get_chunk_bytes(plan.sources, region) * grid.level->size();

  const Dataset& dataset = *plan.sources.front().scan.dataset;
  const BlockShape& shape = dataset.layout.segment_shape;
  const Region cells = to_dataset_region(plan.sources.front(), region);
  const Region segments = get_touched_blocks(dataset, shape, cells);
  // A selection that wraps may begin and end in the same segment.
  const std::int64_t lon_count =
      std::min(segments.lon.size(), divide_rounding_up(dataset.grid.lon->size(), shape.lon));
  plan.input_segment_count = std::ssize(list_time_segments(dataset, cells.time)) *
                             grid.level->size() * segments.lat.size() * lon_count;
}

}  // namespace

Result<Schema> plan_sources(const BoundQuery& bound, QueryPlan& plan) {
  const BoundFilter& decode = bound.filters.front();
  const std::shared_ptr<const Dataset>& dataset = bound.inputs.front().dataset;
  std::shared_ptr<const PixelScope> pixel_scope;
  NEARCUT_ASSIGN_OR_RETURN(const Selection selection,
                           select_stored_cells(dataset, decode.box, pixel_scope));
  Schema schema = make_source_schema(*dataset, selection);
  schema.pixel_scope = std::move(pixel_scope);
  plan.sources.push_back(make_source(dataset, selection));
  for (const StreamVariable& variable : bound.stored_variables) {
    if (!is_column_needed(decode, variable.id)) {
      continue;
    }
    if (const std::size_t input_index = variable.lineage.input_index; input_index > 0) {
      NEARCUT_ASSIGN_OR_RETURN(Source source,
                               make_second_source(bound.inputs[input_index].dataset, decode.box,
                                                  plan.sources.front(), schema));
      plan.sources.push_back(std::move(source));
    }
    Source& source = plan.sources.back();
    source.scan.variable_indices.push_back(variable.stored_variable -
                                           source.scan.dataset->variables.data());
    schema.variables.emplace_back(variable).stored_time_offset = source.time_offset;
  }
  set_input_sizes(schema, plan);
  if (decode.baseline_extension) {
    plan.selected_bytes = plan.selected_bytes / schema.grid.time->size() *
                          decode.baseline_extension->get_box_step_count();
  }
  return schema;
}

Region to_dataset_region(const Source& source, const Region& stream_region) {
  const std::int64_t lon_begin = wrap_index(stream_region.lon.begin + source.lon_offset,
                                            source.scan.dataset->grid.lon->size());
  return {shift_range(stream_region.time, source.time_offset),
          stream_region.level_index + source.level_offset,
          shift_range(stream_region.lat, source.lat_offset),
          {lon_begin, lon_begin + stream_region.lon.size()}};
}

Region get_touched_blocks(const Dataset& dataset, const BlockShape& shape,
                          const Region& dataset_region) {
  const auto get_blocks = [](IndexRange range, std::int64_t extent, const Axis& axis) {
    const auto get_block = [&](std::int64_t index) {
      return index / axis.size() * divide_rounding_up(axis.size(), extent) +
             index % axis.size() / extent;
    };
    return IndexRange{get_block(range.begin), get_block(range.end - 1) + 1};
  };
  return {get_blocks(dataset_region.time, shape.time, *dataset.grid.time),
          dataset_region.level_index, get_blocks(dataset_region.lat, shape.lat, *dataset.grid.lat),
          get_blocks(dataset_region.lon, shape.lon, *dataset.grid.lon)};
}

std::uint64_t get_chunk_bytes(const std::vector<Source>& sources, const Region& stream_region) {
  std::uint64_t byte_count = 0;
  for (const Source& source : sources) {
    const Dataset& dataset = *source.scan.dataset;
    const BlockShape& shape = dataset.layout.chunk_shape;
    const std::int64_t cell_count =
        get_touched_blocks(dataset, shape, to_dataset_region(source, stream_region))
            .get_cell_count() *
        shape.time * shape.lat * shape.lon;
    for (const std::size_t index : source.scan.variable_indices) {
      byte_count += cell_count * get_element_bytes(dataset.variables[index].stored_type);
    }
  }
  return byte_count;
}

std::size_t get_cell_bytes(const Schema& schema) {
  std::size_t cell_bytes = 0;
  for (const StreamVariable& variable : schema.variables) {
    cell_bytes += get_element_bytes(variable.column_type);
  }
  return cell_bytes;
}

}  // namespace nearcut
