// The filter `reduce_levels`: statistics of each column, weighted by the thickness of its layers.

#include <algorithm>
#include <cmath>

#include "filters/registry.h"
#include "filters/statistics/statistic.h"
#include "filters/vertical/level_sweep.h"
#include "grid/axis_factory.h"
#include "grid/axis_kind.h"

namespace nearcut {
namespace {

class LevelMoments final : public LevelState {
 public:
  LevelMoments(std::size_t variable_count, std::span<const Moment> moments,
               std::span<const double> thicknesses)
      : moments_(moments),
        thicknesses_(thicknesses),
        is_weighted_(std::ranges::any_of(
            moments,
            [](Moment moment) { return moment != Moment::sum && moment != Moment::count; })),
        accumulators_(variable_count) {}

  void allocate_rows(std::int64_t row_count, std::int64_t width, Arena& arena) override {
    for (MomentAccumulator& accumulator : accumulators_) {
      accumulator = allocate_moments(moments_, is_weighted_, row_count, width, arena);
    }
  }

  void reset_rows(IndexRange) override { std::ranges::for_each(accumulators_, reset_moments); }

  bool add_level(std::size_t position, IndexRange rows, const Buffer& input) override {
    for (std::size_t index = 0; index < accumulators_.size(); ++index) {
      Column column = input.columns[index];
      SampleProperties properties{.weight = thicknesses_[position]};
      if (!is_weighted_) {
        column.scale *= properties.weight;
        column.offset *= std::exchange(properties.weight, 1);
      }
      accumulate_moments(accumulators_[index], rows, column, properties);
    }
    return true;
  }

  void write_rows(IndexRange rows, const OutputBuffer& output) const override {
    std::size_t column_index = 0;
    for (const MomentAccumulator& accumulator : accumulators_) {
      for (const Moment moment : moments_) {
        write_moment(accumulator, moment, rows, output.get_column(column_index++));
      }
    }
  }

 private:
  std::span<const Moment> moments_;
  std::span<const double> thicknesses_;
  /// An integral alone is the plain sum of scaled values, whose state is smaller.
  bool is_weighted_;
  std::vector<MomentAccumulator> accumulators_;
};

struct LevelParameters {
  std::vector<Statistic> statistics;
  std::optional<ValueRange> range;
};

/// Gives an axis without bounds the midpoints between its levels. The outer bounds extend by half a
/// spacing, but not across 0.
Axis add_layer_bounds(Axis axis) {
  if (!axis.lower_bounds.empty()) {
    return axis;
  }
  const std::vector<double>& values = axis.values;
  axis.lower_bounds = axis.upper_bounds = values;
  for (std::size_t index = 1; index < values.size(); ++index) {
    axis.upper_bounds[index - 1] = axis.lower_bounds[index] =
        (values[index - 1] + values[index]) / 2;
  }
  const double lowest = 2 * values.front() - axis.upper_bounds.front();
  const double highest = 2 * values.back() - axis.lower_bounds.back();
  axis.lower_bounds.front() = values.front() >= 0 ? std::max(lowest, 0.0) : lowest;
  axis.upper_bounds.back() = values.back() <= 0 ? std::min(highest, 0.0) : highest;
  return axis;
}

/// The levels to be read, and the part of each layer that counts.
struct Layers {
  std::vector<std::int64_t> level_indices;
  std::vector<double> thicknesses;
  /// Has the clipped bounds.
  Axis axis;
};

/// The bounds are those of the dataset's whole axis, so that no box changes a thickness.
Result<Layers> select_layers(const LevelParameters& parameters, const FilterArguments& arguments) {
  const Grid& grid = arguments.input_schema.grid;
  const std::vector<double>& levels = grid.level->values;
  const Axis whole =
      add_layer_bounds(arguments.whole_levels != nullptr ? *arguments.whole_levels : *grid.level);
  const auto [first, last] = parameters.range.value_or(ValueRange());
  Layers layers{.axis = {.name = whole.name, .attributes = whole.attributes}};
  for (std::int64_t index = 0; index < whole.size(); ++index) {
    const double level = whole.values[index];
    const double lower = std::max(whole.lower_bounds[index], first);
    const double upper = std::min(whole.upper_bounds[index], last);
    // Bounds that were stored as float32 may miss an end of the range by their rounding.
    if (parameters.range && upper - lower <= 0x1p-22 * std::abs(upper)) {
      continue;
    }
    if (const auto found = std::ranges::lower_bound(levels, level);
        found != levels.end() && *found == level) {
      layers.level_indices.push_back(found - levels.begin());
      layers.thicknesses.push_back(upper - lower);
      layers.axis.values.push_back(level);
      layers.axis.lower_bounds.push_back(lower);
      layers.axis.upper_bounds.push_back(upper);
    } else if (parameters.range ||
               (std::ranges::any_of(parameters.statistics, &Statistic::is_integral) &&
                levels.front() < level && level < levels.back())) {
      return make_error(
          ErrorCode::invalid_argument,
          "filter 'reduce_levels' needs level {} for the layer from {} to {}, but the box or an "
          "earlier filter omits it; select all levels, since only those within 'range' are read",
          format_coordinate(grid, whole, index), lower, upper);
    }
  }
  if (layers.level_indices.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "empty selection: 'range' of filter 'reduce_levels' is [{}, {}], but the "
                      "layers span {} to {}",
                      first, last, whole.lower_bounds.front(), whole.upper_bounds.back());
  }
  if (std::ranges::max(layers.thicknesses) == 0) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'reduce_levels': the levels from {} to {} have no thickness, as a "
                      "single level without bounds has none",
                      layers.axis.values.front(), layers.axis.values.back());
  }
  return layers;
}

Status bind_reduce_levels(const LevelParameters& parameters, Schema& schema) {
  const auto units = get_attribute<std::string>(schema.grid.level->attributes, "units");
  NEARCUT_ASSIGN_OR_RETURN(
      schema.variables, describe_statistics(schema.variables, parameters.statistics,
                                            {"level", "thickness", units.empty() ? "1" : units}));
  return {};
}

FilterPlanResult create_reduce_levels_plan(const LevelParameters& parameters,
                                           const FilterArguments& arguments) {
  Schema schema = arguments.input_schema;
  NEARCUT_RETURN_IF_ERROR(check_level_axis(schema.grid, "reduce_levels"));
  NEARCUT_ASSIGN_OR_RETURN(Layers layers, select_layers(parameters, arguments));
  NEARCUT_RETURN_IF_ERROR(bind_reduce_levels(parameters, schema));
  schema.grid.level = std::make_shared<Axis>(make_reduced_axis(layers.axis));
  write_statistics(parameters.statistics, arguments.normal_form);
  arguments.normal_form.add_list("levels", layers.axis.values);
  arguments.normal_form.add_list("thicknesses", layers.thicknesses);
  const std::size_t variable_count = arguments.input_schema.variables.size();
  const auto create_state = [variable_count, moments = list_moments(parameters.statistics),
                             thicknesses = std::move(layers.thicknesses)] {
    return std::make_unique<LevelMoments>(variable_count, moments, thicknesses);
  };
  return create_level_sweep_plan(std::move(schema),
                                 {std::move(layers.level_indices), create_state, variable_count});
}

std::optional<ValueRange> read_range(JsonObjectReader& reader) {
  const auto bounds = reader.get_optional<std::vector<double>>("range");
  if (!bounds) {
    return std::nullopt;
  }
  if (bounds->size() != 2 || bounds->front() == bounds->back()) {
    reader.record_error("'range' must be two different levels, such as [0, 700]");
    return std::nullopt;
  }
  return ValueRange{std::ranges::min(*bounds), std::ranges::max(*bounds)};
}

LogicalFilter parse_reduce_levels(JsonObjectReader& reader) {
  const LevelParameters parameters{read_statistics(reader, ReducedDomain::level),
                                   read_range(reader)};
  const bool averages_values = std::ranges::any_of(parameters.statistics, &Statistic::is_average);
  return make_logical_filter({.traits = {.averages_values = averages_values}}, parameters,
                             create_reduce_levels_plan, bind_reduce_levels);
}

}  // namespace

FilterDefinition define_reduce_levels_filter() { return {"reduce_levels", parse_reduce_levels}; }

}  // namespace nearcut
