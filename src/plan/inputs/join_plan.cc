#include "plan/inputs/join_plan.h"

#include <algorithm>
#include <set>

#include "filters/common/joined_columns.h"
#include "filters/common/variables.h"
#include "grid/axis_kind.h"
#include "plan/inputs/join_filter.h"
#include "stream/region_traversal.h"

namespace nearcut {
namespace {

double count_horizontal_cells(const Grid& grid) {
  return static_cast<double>(grid.lat->size() * grid.lon->size());
}

double count_cells(const Grid& grid) {
  return static_cast<double>(grid.time->size() * grid.level->size()) * count_horizontal_cells(grid);
}

DataType get_delivered_type(const PlannedInput& input, std::size_t variable_index) {
  const StreamVariable& variable = input.schema.variables[variable_index];
  if (input.mode == InputMode::in_tasks) {
    return variable.column_type;
  }
  return is_integer_variable(variable) ? variable.output_type : DataType::float64;
}

/// Returns whether tasks compute the input, and need all of it again for other dates of `stream`.
bool is_recomputed_along_time(const Grid& stream, const PlannedInput& input) {
  const Axis& time = *input.schema.grid.time;
  if (input.mode != InputMode::in_tasks || !is_dimension_of_kind(*stream.time, AxisKind::time) ||
      is_dimension_of_kind(time, AxisKind::time)) {
    return false;
  }
  // A task reads only its own months or days of a stored climatology.
  return !time.is_dimension || &time != input.plan->stages.front().input_schema->grid.time.get();
}

/// Removes the boundaries in time at which new tasks would spend too much on the input.
void remove_costly_boundaries(const PlannedInput& input, std::uint64_t query_bytes,
                              Schema& schema) {
  // The repeated input as a share of the query's bytes. A task that spans several runs reads the
  // query's own data from other nodes, which costs about as much (journal/design/named-inputs.md).
  constexpr double kMaxRunShare = 0.4;
  constexpr double kMaxSegmentShare = 0.1;
  double input_bytes = 0;
  for (const QueryPlan* plan : list_task_plans(*input.plan)) {
    input_bytes += static_cast<double>(plan->selected_bytes);
  }
  const double share = input_bytes / static_cast<double>(query_bytes) *
                       std::min(1.0, count_horizontal_cells(schema.grid) /
                                         count_horizontal_cells(input.schema.grid));
  for (const auto& [boundary, max_share] :
       {std::pair(Boundary::segment, kMaxSegmentShare), std::pair(Boundary::run, kMaxRunShare)}) {
    const auto cut_count =
        std::count_if(schema.time_boundaries.begin() + 1, schema.time_boundaries.end(),
                      [&](Boundary other) { return other >= boundary; });
    if (static_cast<double>(cut_count) * share > max_share) {
      std::ranges::replace(schema.time_boundaries, boundary, Boundary::chunk);
    }
  }
}

Schema make_output_schema(Schema schema, const PlannedInput& input,
                          std::span<const std::size_t> variable_indices,
                          std::uint64_t query_bytes) {
  if (is_recomputed_along_time(schema.grid, input)) {
    remove_costly_boundaries(input, query_bytes, schema);
  }
  insert_joined_variables(describe_joined_variables(input, variable_indices), schema);
  return schema;
}

}  // namespace

std::vector<StreamVariable> describe_joined_variables(
    const PlannedInput& input, std::span<const std::size_t> variable_indices) {
  std::vector<StreamVariable> variables;
  for (const std::size_t index : variable_indices) {
    StreamVariable& variable = variables.emplace_back(input.schema.variables[index]);
    variable.name = fmt::format("{}:{}", input.name, variable.name);
    variable.column_type = get_delivered_type(input, index);
    if (count_horizontal_cells(input.schema.grid) == 1) {
      mark_as_uniform(variable);
    }
  }
  return variables;
}

JoinPlan::JoinPlan(const Schema& stream, std::shared_ptr<const PlannedInput> input,
                   std::vector<std::size_t> variable_indices, GridMatch match,
                   std::uint64_t query_bytes)
    : FilterPlan(make_output_schema(stream, *input, variable_indices, query_bytes)),
      input_(std::move(input)),
      variable_indices_(std::move(variable_indices)),
      match_(std::move(match)) {
  if (!input_->schema.grid.time->is_dimension || is_recomputed_along_time(stream.grid, *input_)) {
    std::set steps(match_.time.begin(), match_.time.end());
    steps.erase(GridMatch::kNoCell);
    resident_steps_.assign(steps.begin(), steps.end());
  }
}

std::size_t JoinPlan::get_first_column() const {
  const std::vector<StreamVariable>& variables = get_output_schema().variables;
  return std::ranges::count(variables, ColumnRole::value, &StreamVariable::role) -
         variable_indices_.size();
}

DataType JoinPlan::get_source_type(std::size_t index) const {
  return get_delivered_type(*input_, variable_indices_[index]);
}

JoinPlan::Window JoinPlan::find_window(const Region& region) const {
  const Grid& grid = input_->schema.grid;
  const auto get_column = [&](std::int64_t x) -> std::int64_t {
    return match_.lon[wrap_index(x, std::ssize(match_.lon))];
  };
  const std::int64_t first = get_column(region.lon.begin);
  IndexRange bounds{first, first + 1};
  bool is_consecutive = true;
  for (std::int64_t x = 1; x < region.lon.size() && grid.lon->size() > 1; ++x) {
    const std::int64_t column = get_column(region.lon.begin + x);
    bounds = {std::min(bounds.begin, column), std::max(bounds.end, column + 1)};
    is_consecutive = is_consecutive && column == (first + x) % grid.lon->size();
  }
  // Only the filters that keep both horizontal axes accept a region that wraps.
  const bool can_wrap =
      input_->mode == InputMode::in_tasks && grid.lon->is_periodic && grid.lat->is_dimension;
  const IndexRange columns{first, first + region.lon.size()};
  const bool has_same_columns =
      is_consecutive && (columns == bounds || (can_wrap && grid.lon->size() > 1));
  return {{.level_index = match_.level[region.level_index],
           .lat = {match_.lat[region.lat.begin], match_.lat[region.lat.end - 1] + 1},
           .lon = has_same_columns ? columns : bounds},
          has_same_columns};
}

std::vector<Region> JoinPlan::list_input_regions(const Region& region,
                                                 std::int32_t loaded_step) const {
  const Region window = find_window(region).region;
  std::vector<Region> regions;
  for (const std::int32_t step :
       resident_steps_.empty()
           ? std::span(match_.time).subspan(region.time.begin, region.time.size())
           : std::span(resident_steps_)) {
    if (step == GridMatch::kNoCell || step == loaded_step) {
      continue;
    }
    // A region spans absent days, since a new one would repeat a baseline of the input. Resident
    // steps are phases, of which a box of one winter leaves out most.
    if (regions.empty() || step < loaded_step ||
        (!resident_steps_.empty() && step > loaded_step + 1)) {
      regions.emplace_back(window).time.begin = step;
    }
    regions.back().time.end = step + 1;
    loaded_step = step;
  }
  return regions;
}

std::unique_ptr<Filter> JoinPlan::create_filter() const { return create_join_filter(*this); }

double JoinPlan::get_nanoseconds_per_input_cell() const {
  constexpr double kCopyNanosecondsPerCell = 0.3;
  const Grid& grid = input_->schema.grid;
  double nanoseconds = kCopyNanosecondsPerCell * static_cast<double>(variable_indices_.size());
  if (input_->mode == InputMode::in_tasks) {
    for (const Stage& stage : input_->plan->stages) {
      nanoseconds += stage.plan->get_nanoseconds_per_input_cell() *
                     count_cells(stage.input_schema->grid) / count_cells(grid);
    }
  }
  return nanoseconds * std::min(1.0, count_cells(grid) / count_cells(get_output_schema().grid));
}

void visit_input_reads(const Pipeline& pipeline, const InputReadVisitor& visitor) {
  const auto find_join = [](const Stage& stage) {
    const auto* join = dynamic_cast<const JoinPlan*>(stage.plan.get());
    return join != nullptr && join->get_input().mode == InputMode::in_tasks ? join : nullptr;
  };
  if (std::ranges::none_of(pipeline.stages, find_join)) {
    return;
  }
  std::vector<Region> last_windows(pipeline.stages.size() + 1);
  visit_merged_regions(pipeline, [&](std::size_t stream_index, const Region& region, double count) {
    const JoinPlan* join =
        stream_index > 0 ? find_join(pipeline.stages[stream_index - 1]) : nullptr;
    if (join == nullptr) {
      return true;
    }
    if (!join->get_resident_steps().empty()) {
      const Region window = join->find_window(region).region;
      if (std::exchange(last_windows[stream_index], window) == window) {
        return true;
      }
      count = 1;
    }
    const QueryPlan& plan = *join->get_input().plan;
    for (const Region& input_region : join->list_input_regions(region)) {
      const Pipeline input{plan.stages, input_region};
      visit_merged_source_regions(input, [&](const Region& read, double read_count) {
        visitor(plan, read, count * read_count);
      });
      visit_input_reads(input, [&](const QueryPlan& nested, const Region& read, double read_count) {
        visitor(nested, read, count * read_count);
      });
    }
    return true;
  });
}

}  // namespace nearcut
