// The filter `find_level`: the first level at which a variable, or its difference from a reference
// level, reaches a threshold.

#include <algorithm>
#include <cmath>
#include <numeric>

#include "filters/common/column_kernels.h"
#include "filters/common/deterministic_math.h"
#include "filters/common/variables.h"
#include "filters/registry.h"
#include "filters/statistics/selection_kernels.h"
#include "filters/vertical/crossing_kernel.h"
#include "filters/vertical/level_sweep.h"
#include "grid/axis_factory.h"
#include "grid/axis_kind.h"
#include "grid/coordinates.h"

namespace nearcut {
namespace {

struct SearchSettings {
  std::size_t variable_index = 0;
  double threshold = 0;
  /// In the order of the search. With a reference, the first is the reference level, although the
  /// first values are those of the level before it.
  std::vector<double> levels;
  /// With a reference: the share of the second level in its value.
  std::optional<double> reference_share;
};

class LevelSearch final : public LevelState {
 public:
  explicit LevelSearch(const SearchSettings& settings) : settings_(settings) {}

  void allocate_rows(std::int64_t row_count, std::int64_t width, Arena& arena) override {
    width_ = width;
    for (std::span<double>* array : {&search_.references, &search_.differences, &search_.levels}) {
      *array = arena.allocate_array<double>(row_count * get_row_stride(width));
    }
    values_ = arena.allocate_array<double>(
        get_max_buffer_cells({.lat = {0, row_count}, .lon = {0, width}}));
  }

  void reset_rows(IndexRange rows) override {
    const CrossingSearch search = select_rows(rows);
    std::ranges::fill(search.levels, kNan);
    std::ranges::fill(search.differences, settings_.reference_share ? 0 : kNan);
    for (std::int64_t row = rows.begin; row < rows.end && !settings_.reference_share; ++row) {
      const std::span<double> references = select_rows({row, row + 1}).references;
      std::ranges::fill(references.first(width_), settings_.threshold);
      std::ranges::fill(references.subspan(width_), kNan);
    }
  }

  bool add_level(std::size_t position, IndexRange rows, const Buffer& input) override {
    const CrossingSearch search = select_rows(rows);
    const Column& column = input.columns[settings_.variable_index];
    const std::optional<double> share = settings_.reference_share;
    if (share && position == 0) {
      unpack_column_with_fill(column, kNan, search.references);
      return true;
    }
    unpack_column_with_fill(column, kNan, values_.first(search.levels.size()));
    for (std::size_t cell = 0; position == 1 && share > 0 && cell < search.levels.size(); ++cell) {
      search.references[cell] += (values_[cell] - search.references[cell]) * *share;
    }
    CrossingStep step{settings_.levels[std::max<std::size_t>(position, 1) - 1],
                      settings_.levels[position]};
    if (share) {
      step.lower_threshold = -std::abs(settings_.threshold);
      step.upper_threshold = settings_.threshold > 0 ? settings_.threshold : kNan;
    }
    return advance_crossing_search(search, values_.data(), step);
  }

  void write_rows(IndexRange rows, const OutputBuffer& output) const override {
    const std::span<const double> levels = select_rows(rows).levels;
    const MutableColumn column = output.get_column(0);
    std::ranges::copy(levels, static_cast<double*>(column.values));
    select_in_cell_ranges(levels, levels.data(), levels.data(), column.validity);
  }

 private:
  CrossingSearch select_rows(IndexRange rows) const {
    const auto select_cells = [&](std::span<double> array) {
      return array.subspan(rows.begin * get_row_stride(width_),
                           rows.size() * get_row_stride(width_));
    };
    return {select_cells(search_.references), select_cells(search_.differences),
            select_cells(search_.levels)};
  }

  const SearchSettings& settings_;
  std::int64_t width_ = 0;
  CrossingSearch search_;
  std::span<double> values_;
};

struct SearchParameters {
  std::vector<std::string> variable_names;
  double threshold = 0;
  std::optional<double> reference_level;
};

Result<std::size_t> bind_find_level(const SearchParameters& parameters, Schema& schema) {
  NEARCUT_ASSIGN_OR_RETURN(const std::size_t index,
                           select_single_variable(schema, parameters.variable_names));
  const StreamVariable& source = schema.variables[index];
  const auto units = get_attribute<std::string>(schema.grid.level->attributes, "units");
  StreamVariable level = make_related_variable(source, "level", "", units.empty() ? "1" : units);
  level.attributes["long_name"] =
      parameters.reference_level
          ? fmt::format("level at which {} differs by {} from its value at {}", source.name,
                        parameters.threshold, *parameters.reference_level)
          : fmt::format("level at which {} is {}", source.name, parameters.threshold);
  level.is_output = true;
  schema.variables = {level};
  return index;
}

/// The search begins at the end of the axis that is nearer to 0.
bool is_search_ascending(const Axis& whole) {
  return std::abs(whole.values.front()) <= std::abs(whole.values.back());
}

/// Removes the levels that precede the reference level from `indices`, except the last one.
/// Returns the share of the next level in the reference value.
Result<double> locate_reference(double reference, const Grid& grid, const Axis& whole,
                                std::vector<std::int64_t>& indices) {
  const Axis& axis = *grid.level;
  const double direction = is_search_ascending(whole) ? 1 : -1;
  const auto next = std::ranges::find_if(indices, [&](std::int64_t index) {
    return direction * (axis.values[index] - reference) > get_level_tolerance(axis, index);
  });
  const double first_level = axis.values[indices.front()];
  // The surface has the value of the dataset's first level.
  if (next == indices.begin() && direction * reference >= 0 &&
      first_level == (direction > 0 ? whole.values.front() : whole.values.back())) {
    return 0;
  }
  if (next == indices.begin() || next == indices.end()) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'find_level': 'reference_level' is {}, but the selected levels are "
                      "{} to {}; it needs one at or before it, and one beyond it",
                      reference, format_coordinate(grid, axis, indices.front()),
                      format_coordinate(grid, axis, indices.back()));
  }
  indices.erase(indices.begin(), std::prev(next));
  const double distance = reference - axis.values[indices[0]];
  return std::abs(distance) <= get_level_tolerance(axis, indices[0])
             ? 0
             : distance / (axis.values[indices[1]] - axis.values[indices[0]]);
}

FilterPlanResult create_find_level_plan(const SearchParameters& parameters,
                                        const FilterArguments& arguments) {
  const Grid& grid = arguments.input_schema.grid;
  NEARCUT_RETURN_IF_ERROR(check_level_axis(grid, "find_level"));
  if (grid.level->size() < 2) {
    return make_error(
        ErrorCode::invalid_argument,
        "filter 'find_level' needs at least 2 levels, but its input has only level {}",
        format_coordinate(grid, *grid.level, 0));
  }
  Schema schema = arguments.input_schema;
  SearchSettings settings{.threshold = parameters.threshold};
  NEARCUT_ASSIGN_OR_RETURN(settings.variable_index, bind_find_level(parameters, schema));
  const Axis& whole = arguments.whole_levels != nullptr ? *arguments.whole_levels : *grid.level;
  std::vector<std::int64_t> indices(grid.level->size());
  std::iota(indices.begin(), indices.end(), 0);
  if (!is_search_ascending(whole)) {
    std::ranges::reverse(indices);
  }
  if (parameters.reference_level) {
    NEARCUT_ASSIGN_OR_RETURN(settings.reference_share,
                             locate_reference(*parameters.reference_level, grid, whole, indices));
  }
  for (const std::int64_t index : indices) {
    settings.levels.push_back(grid.level->values[index]);
  }
  if (settings.reference_share > 0) {
    settings.levels.front() = *parameters.reference_level;
  }
  schema.grid.level = std::make_shared<Axis>(make_absent_axis("level"));
  NormalForm& form = arguments.normal_form;
  form.add_values("search", settings.variable_index, settings.threshold,
                  settings.reference_share.value_or(-1));
  form.add_list("levels", settings.levels);
  const auto create_state = [settings = std::move(settings)] {
    return std::make_unique<LevelSearch>(settings);
  };
  return create_level_sweep_plan(std::move(schema), {std::move(indices), create_state});
}

LogicalFilter parse_find_level(JsonObjectReader& reader) {
  const SearchParameters parameters{read_single_variable_name(reader),
                                    reader.get_required<double>("threshold"),
                                    reader.get_optional<double>("reference_level")};
  if (parameters.reference_level && parameters.threshold == 0) {
    reader.record_error(
        "'threshold' is 0, but with 'reference_level' it is a difference, such as 0.2");
  }
  return make_logical_filter({.referenced_names = parameters.variable_names}, parameters,
                             create_find_level_plan, bind_find_level);
}

}  // namespace

FilterDefinition define_find_level_filter() { return {"find_level", parse_find_level}; }

}  // namespace nearcut
