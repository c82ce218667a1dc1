#include "plan/sources.h"

#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "filters/common/quantity.h"
#include "filters/time/periods.h"
#include "filters/time/time_axis.h"
#include "grid/axis_factory.h"
#include "grid/metadata_corrections.h"
#include "grid/time_segments.h"

namespace nearcut {
namespace {

tl::unexpected<Error> make_unknown_variable_error(const Dataset& dataset, std::string_view name) {
  return make_error(ErrorCode::invalid_argument,
                    "unknown variable '{}' in dataset '{}'; valid variables: {}", name,
                    dataset.name, join_names(get_stored_variable_names(dataset)));
}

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

/// Returns whether an override has made all `flag_values` missing, so the rest are measurements.
bool has_only_missing_flags(const DatasetVariable& stored) {
  const auto flags = get_attribute<std::vector<double>>(stored.attributes, "flag_values");
  return !flags.empty() && std::ranges::all_of(flags, [&](double flag) {
    return stored.packings.front().is_missing_value(flag);
  });
}

StreamVariable describe_stored_variable(const DatasetVariable& stored) {
  Attributes attributes = stored.attributes;
  if (Packing unused_packing; !stored.is_flag && has_only_missing_flags(stored)) {
    mark_sentinel_flags_missing(attributes, unused_packing);
  }
  const bool keeps_type = stored.is_flag || stored.stored_type == DataType::float64;
  return {.name = stored.name,
          .column_type = stored.stored_type,
          .output_type = keeps_type ? stored.stored_type : DataType::float32,
          .attributes = std::move(attributes),
          .stored_variable = &stored,
          .packed_origins = {{&stored}}};
}

void add_variable(Source& source, std::size_t variable_index, std::string name, bool is_output,
                  Schema& schema) {
  source.scan.variable_indices.push_back(variable_index);
  StreamVariable& variable = schema.variables.emplace_back(
      describe_stored_variable(source.scan.dataset->variables[variable_index]));
  variable.name = std::move(name);
  variable.is_output = is_output;
  variable.stored_time_offset = source.time_offset;
}

bool is_second_dataset_reference(const std::string& reference) {
  return reference.find(':') != std::string::npos;
}

Status add_primary_variables(const Query& query, const SourceVariableRequest& request,
                             Source& source, Schema& schema) {
  const Dataset& dataset = *source.scan.dataset;
  const std::vector<std::string> names = get_stored_variable_names(dataset);
  const auto add_once = [&](std::size_t index, bool is_output) {
    if (std::ranges::count(source.scan.variable_indices, index) == 0) {
      add_variable(source, index, names[index], is_output, schema);
    }
  };
  // A name that the dataset lacks may be created by a filter; the chain checks that.
  for (const std::string& name : query.variable_names) {
    if (const auto index = find_name(names, name)) {
      add_once(*index, /*is_output=*/true);
    }
  }
  std::vector<bool> is_referenced(names.size());
  for (const std::string& reference : request.referenced_names) {
    for (const std::size_t index : find_referenced_variables(names, reference)) {
      is_referenced[index] = true;
    }
  }
  for (std::size_t index = 0; index < names.size(); ++index) {
    const bool is_auxiliary = is_referenced[index] && dataset.variables[index].is_flag &&
                              !request.outputs_referenced_flags && names.size() > 1;
    const bool is_output =
        query.variable_names.empty() && !is_auxiliary &&
        !(request.averages_variables &&
          is_categorical_variable(describe_stored_variable(dataset.variables[index])));
    if (is_output || is_referenced[index]) {
      add_once(index, is_output);
    }
  }
  if (!schema.variables.empty()) {
    return {};
  }
  if (std::ranges::any_of(request.referenced_names, is_second_dataset_reference)) {
    // Tasks follow the segments of the query's dataset, so they read one of its variables.
    add_once(0, /*is_output=*/false);
    return {};
  }
  if (query.variable_names.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "dataset '{}' has only flag variables ({}), which are averaged only if "
                      "'variables' names them",
                      dataset.name, join_names(names));
  }
  return make_unknown_variable_error(dataset, query.variable_names.front());
}

Status check_same_axis(const Axis& expected, const Axis& actual, const auto& is_same_cell,
                       const auto& format_coordinate) {
  if (expected.size() != actual.size()) {
    return make_error(ErrorCode::invalid_argument, "the box has {} and {} cells along axis '{}'",
                      expected.size(), actual.size(), expected.name);
  }
  for (std::int64_t index = 0; index < expected.size(); ++index) {
    if (!is_same_cell(index)) {
      return make_error(ErrorCode::invalid_argument,
                        "index {} of axis '{}' has the coordinates {} and {}", index, expected.name,
                        format_coordinate(expected, index), format_coordinate(actual, index));
    }
  }
  return {};
}

Status check_same_coordinates(const Axis& expected, const Axis& actual) {
  const double tolerance =
      std::max(get_coordinate_tolerance(expected), get_coordinate_tolerance(actual));
  return check_same_axis(
      expected, actual,
      [&](std::int64_t index) {
        return std::abs(expected.values[index] - actual.values[index]) <= tolerance;
      },
      [](const Axis& axis, std::int64_t index) { return axis.values[index]; });
}

/// Returns whether the coordinate of a step of `bounded` names its period in a series without
/// bounds too. The label at the end of a day or a longer period would name the next one.
bool is_labelled_within_period(const Axis& bounded, std::int64_t step) {
  const double lower = bounded.lower_bounds[step];
  const double upper = bounded.upper_bounds[step];
  return upper - lower < kMinPeriodSeconds ||
         (lower <= bounded.values[step] && bounded.values[step] < upper);
}

/// Daily, monthly and annual products label the same period with different times.
Status check_same_times(const Grid& grid, const Cadence& expected_cadence, const Axis& actual,
                        const Cadence& actual_cadence) {
  const Axis& expected = *grid.time;
  const auto is_same_time = [&](std::int64_t step) {
    if (expected.lower_bounds.empty() == actual.lower_bounds.empty()) {
      return std::abs(get_step_midpoint(expected, step) - get_step_midpoint(actual, step)) <= 0.5;
    }
    return std::abs(expected.values[step] - actual.values[step]) <= 0.5 &&
           is_labelled_within_period(actual.lower_bounds.empty() ? expected : actual, step);
  };
  const auto is_same_period = [&](std::int64_t step) {
    const std::optional<PeriodUnit> unit = expected_cadence.get_period_unit(step);
    return unit && unit == actual_cadence.get_period_unit(step) &&
           get_period_number(grid.calendar, *unit, get_step_midpoint(expected, step)) ==
               get_period_number(grid.calendar, *unit, get_step_midpoint(actual, step));
  };
  const auto format_step = [&](const Axis& time, std::int64_t step) {
    const std::string label = format_time_value(grid.calendar, time.values[step]);
    return time.lower_bounds.empty()
               ? label
               : fmt::format("{} (bounds {} to {})", label,
                             format_time_value(grid.calendar, time.lower_bounds[step]),
                             format_time_value(grid.calendar, time.upper_bounds[step]));
  };
  return check_same_axis(
      expected, actual,
      [&](std::int64_t step) { return is_same_time(step) || is_same_period(step); }, format_step);
}

Status check_same_grid(const Grid& expected, const Source& expected_source, const Grid& actual,
                       const Source& actual_source) {
  const auto is_gregorian = [](Calendar calendar) {
    return calendar == Calendar::standard || calendar == Calendar::proleptic_gregorian;
  };
  if (expected.calendar != actual.calendar &&
      !(is_gregorian(expected.calendar) && is_gregorian(actual.calendar))) {
    return make_error(ErrorCode::invalid_argument, "the calendars are '{}' and '{}'",
                      get_calendar_name(expected.calendar), get_calendar_name(actual.calendar));
  }
  const auto make_cadence = [](const Grid& grid, const Source& source) {
    return Cadence(grid.calendar, *source.scan.dataset->grid.time,
                   shift_range({0, grid.time->size()}, source.time_offset));
  };
  NEARCUT_RETURN_IF_ERROR(check_same_times(expected, make_cadence(expected, expected_source),
                                           *actual.time, make_cadence(actual, actual_source)));
  NEARCUT_RETURN_IF_ERROR(check_same_coordinates(*expected.level, *actual.level));
  NEARCUT_RETURN_IF_ERROR(check_same_coordinates(*expected.lat, *actual.lat));
  return check_same_coordinates(*expected.lon, *actual.lon);
}

/// Adds the source of `reference`, which has the form "DATASET:VARIABLE", unless it exists.
Status add_second_source(const std::string& reference, const Query& query,
                         const DatasetResolver& resolve_dataset, QueryPlan& plan, Schema& schema) {
  const std::size_t separator = reference.find(':');
  NEARCUT_ASSIGN_OR_RETURN(const auto dataset, resolve_dataset(reference.substr(0, separator)));
  const std::string name = reference.substr(separator + 1);
  const auto indices = find_referenced_variables(get_stored_variable_names(*dataset), name);
  if (indices.empty()) {
    return make_unknown_variable_error(*dataset, name);
  }
  const std::size_t variable_index = std::ranges::max(
      indices, {}, [&](std::size_t index) { return dataset->variables[index].name.size(); });
  const std::string column_name =
      reference.substr(0, separator + 1) + dataset->variables[variable_index].name;
  if (std::ranges::count(schema.variables, column_name, &StreamVariable::name) != 0) {
    return {};
  }
  Box box = query.box;
  if (!box.lon) {
    // Starts the selection at the same cell if the datasets differ in longitude convention.
    const double west = schema.grid.lon->lower_bounds.front();
    box.lon = {west, west + kFullCircle};
  }
  NEARCUT_ASSIGN_OR_RETURN(const Selection selection, select_box(dataset->grid, box));
  Source source = make_source(dataset, selection);
  if (const Status status =
          check_same_grid(schema.grid, plan.sources.front(), selection.grid, source);
      !status) {
    return make_error(ErrorCode::invalid_argument, "datasets '{}' and '{}' are not on one grid: {}",
                      query.dataset_name, dataset->name, status.error().message);
  }
  add_variable(plan.sources.emplace_back(std::move(source)), variable_index, column_name,
               /*is_output=*/false, schema);
  return {};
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

std::vector<std::string> get_variable_names(const Schema& schema) {
  std::vector<std::string> names;
  for (const StreamVariable& variable : schema.variables) {
    names.push_back(variable.name);
  }
  return names;
}

std::vector<std::string> get_stored_variable_names(const Dataset& dataset) {
  std::vector<std::string> names;
  for (const DatasetVariable& variable : dataset.variables) {
    names.push_back(variable.name);
  }
  return names;
}

Result<Schema> plan_sources(const Query& query, const SourceVariableRequest& request,
                            const DatasetResolver& resolve_dataset, QueryPlan& plan) {
  NEARCUT_ASSIGN_OR_RETURN(const auto dataset, resolve_dataset(query.dataset_name));
  NEARCUT_ASSIGN_OR_RETURN(const Selection selection, select_box(dataset->grid, query.box));
  Schema schema = make_source_schema(*dataset, selection);
  plan.sources.push_back(make_source(dataset, selection));
  NEARCUT_RETURN_IF_ERROR(add_primary_variables(query, request, plan.sources.front(), schema));
  for (const std::string& reference : request.referenced_names) {
    if (is_second_dataset_reference(reference)) {
      NEARCUT_RETURN_IF_ERROR(add_second_source(reference, query, resolve_dataset, plan, schema));
    }
  }
  set_input_sizes(schema, plan);
  return schema;
}

std::vector<std::size_t> find_referenced_variables(const std::vector<std::string>& variable_names,
                                                   const std::string& reference) {
  if (const auto index = find_name(variable_names, reference)) {
    return {*index};
  }
  std::vector<std::size_t> indices;
  const std::string lower_case_reference = to_lower_case(reference);
  for (std::size_t index = 0; index < variable_names.size(); ++index) {
    if (lower_case_reference.starts_with(to_lower_case(variable_names[index]) + "_")) {
      indices.push_back(index);
    }
  }
  return indices;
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
