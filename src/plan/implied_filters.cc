#include "plan/implied_filters.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "filters/common/deterministic_math.h"
#include "filters/common/gather.h"
#include "filters/common/variables.h"
#include "filters/expression/compiler.h"
#include "filters/select/polygon.h"

namespace nearcut {
namespace {

constexpr std::string_view kRemovePadding = "remove_padding";

bool has_gap_after(const Axis& axis, std::int64_t index) {
  return index + 1 < axis.size() && !is_adjacent_to_next(axis, index);
}

struct PaddedAxis {
  std::shared_ptr<const Axis> axis;
  AxisMapping padding;
  AxisMapping removal;
};

/// Inserts `cell_count` cells with NaN coordinates into each gap of `source`.
PaddedAxis pad_axis(const Axis& source, std::int64_t cell_count) {
  Axis axis{.name = source.name, .is_periodic = source.is_periodic};
  AxisMapping padding(source);
  std::vector<Tap> source_cells;
  for (std::int64_t index = 0; index < source.size(); ++index) {
    const Tap tap{index};
    padding.append_target({&tap, 1});
    source_cells.push_back({axis.size()});
    axis.values.push_back(source.values[index]);
    for (std::int64_t cell = 0; cell < cell_count && has_gap_after(source, index); ++cell) {
      padding.append_target({});
      axis.values.push_back(kNan);
    }
  }
  axis.lower_bounds = axis.upper_bounds = axis.values;
  AxisMapping removal(axis);
  for (const Tap& tap : source_cells) {
    removal.append_target({&tap, 1});
  }
  return {std::make_shared<Axis>(std::move(axis)), std::move(padding), std::move(removal)};
}

FilterRequest make_gather_request(std::string_view name, const std::shared_ptr<const Axis>& lat,
                                  const std::shared_ptr<const Axis>& lon,
                                  const HorizontalMapping& mapping) {
  static const Json no_parameters = Json::object();
  const auto create_plan = [=](const FilterArguments& arguments) {
    Schema schema = arguments.input_schema;
    schema.grid.lat = lat;
    schema.grid.lon = lon;
    return create_gather_plan(std::move(schema), {.horizontal = mapping});
  };
  return {{std::string(name), create_plan}, {no_parameters, std::string(name)}};
}

bool is_registered_filter(const FilterRequest& filter) {
  return !filter.definition.code_hash.empty();
}

/// After `polygon`, only a count has no fill value. It is 0 where all input is missing.
bool is_count(const StreamVariable& variable) {
  return is_integer_variable(variable) && !variable.fill_value;
}

bool combines_cells(const FilterRequest& filter) {
  const std::string& name = filter.definition.name;
  return name == "reduce_space" || name == "histogram" || name == "regrid" || name == "gradient" ||
         is_registered_filter(filter);
}

/// Later filters change the type of a count, but only append to its name.
bool may_derive_from_count(const StreamVariable& variable) {
  return (variable.name + "_").find("_count_") != std::string::npos;
}

bool computes_count(const FilterRequest& filter) {
  JsonObjectReader parameters = filter.parameters;
  if (filter.definition.name != "reduce_time") {
    return filter.definition.name == "correlation";
  }
  const auto statistics = parameters.get_optional<std::vector<std::string>>("statistics");
  return statistics && std::ranges::count(*statistics, "count") != 0;
}

/// Unless `has_computed_count`, a name such as obs_count is that of an ordinary variable.
bool can_fill_missing_cells(const ExpressionProgram& program, const Schema& schema,
                            bool has_computed_count) {
  const std::vector<std::size_t> indices = program.list_variable_indices();
  const auto is_count_operand = [&](std::size_t index) {
    return has_computed_count && may_derive_from_count(schema.variables[index]);
  };
  const auto has_opcode = [&](Opcode opcode) {
    return std::ranges::count(program.instructions, opcode, &Instruction::opcode) != 0;
  };
  return std::ranges::all_of(indices, is_count_operand) ||
         (has_opcode(Opcode::select) && std::ranges::any_of(indices, is_count_operand)) ||
         has_opcode(Opcode::test_missing) || has_opcode(Opcode::test_nan);
}

/// Returns whether `filters` change the grid, and give a value to each cell that overlaps a valid
/// one.
bool fills_overlapping_cells(std::span<const FilterRequest> filters) {
  bool has_regrid = false;
  for (const FilterRequest& filter : filters) {
    JsonObjectReader parameters = filter.parameters;
    if (filter.definition.name == "regrid") {
      has_regrid = true;
      if (parameters.get_choice("method", {"conservative", "bilinear", "nearest"})
                  .value_or("conservative") != "conservative" ||
          parameters.get_optional<double>("min_valid_fraction") > 0) {
        return false;
      }
    } else if (filter.definition.name == "stride" &&
               (parameters.get_optional<std::int64_t>("lat") > 1 ||
                parameters.get_optional<std::int64_t>("lon") > 1)) {
      return false;
    }
  }
  return has_regrid;
}

/// Returns the variables that the first of `filters` can fill. A count stays 0 unless a later
/// filter would combine it with the counts of other cells.
Result<std::vector<std::string>> list_filled_variables(std::span<const FilterRequest> filters,
                                                       const Schema& input_schema,
                                                       const Schema& output_schema,
                                                       bool has_computed_count) {
  const FilterRequest& filter = filters.front();
  std::vector<std::string> names;
  if (filter.definition.name == "derive") {
    JsonObjectReader parameters = filter.parameters;
    NEARCUT_ASSIGN_OR_RETURN(
        const ExpressionProgram program,
        compile_expression(parameters.get_required<std::string>("expression"), input_schema));
    if (can_fill_missing_cells(program, input_schema, has_computed_count)) {
      names.push_back(parameters.get_required<std::string>("variable"));
    }
    return names;
  }
  const bool masks_counts =
      (filter.definition.name == "reduce_time" || filter.definition.name == "correlation") &&
      std::ranges::any_of(filters.subspan(1), combines_cells);
  for (const StreamVariable& variable : output_schema.variables) {
    if (is_registered_filter(filter) || (masks_counts && is_count(variable))) {
      names.push_back(variable.name);
    }
  }
  return names;
}

}  // namespace

void insert_gap_padding(std::vector<FilterRequest>& filters, std::size_t index, const Grid& grid) {
  // Clearing the halo keeps the filter from being padded again at its new index.
  const std::int64_t halo = std::exchange(filters[index].definition.halo, 0);
  if (halo == 0 || !check_horizontal_axes(grid, "") ||
      !(has_gaps(*grid.lat) || has_gaps(*grid.lon))) {
    return;
  }
  const PaddedAxis lat = pad_axis(*grid.lat, halo);
  const PaddedAxis lon = pad_axis(*grid.lon, halo);
  const auto position = static_cast<std::ptrdiff_t>(index);
  filters.insert(
      filters.begin() + position + 1,
      make_gather_request(kRemovePadding, grid.lat, grid.lon, {lat.removal, lon.removal}));
  filters.insert(filters.begin() + position,
                 make_gather_request("pad_gaps", lat.axis, lon.axis, {lat.padding, lon.padding}));
}

Status insert_polygon_masks(std::vector<FilterRequest>& filters, std::size_t index,
                            const Schema& input_schema, const Schema& output_schema) {
  if (filters[index].definition.name == "polygon") {
    filters[index].polygon_grid = output_schema.grid;
  }
  const auto is_polygon = [](const FilterRequest& filter) {
    return filter.polygon_grid.has_value();
  };
  if (std::ranges::none_of(std::span(filters).first(index), is_polygon) ||
      !check_horizontal_axes(output_schema.grid, "")) {
    return {};
  }
  const bool has_computed_count =
      std::ranges::any_of(std::span(filters).first(index), computes_count);
  NEARCUT_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                           list_filled_variables(std::span(filters).subspan(index), input_schema,
                                                 output_schema, has_computed_count));
  if (names.empty()) {
    return {};
  }
  std::vector<FilterRequest> masks;
  for (std::size_t earlier = 0; earlier < index; ++earlier) {
    if (const FilterRequest& filter = filters[earlier]; is_polygon(filter)) {
      const bool uses_overlap =
          fills_overlapping_cells(std::span(filters).first(index).subspan(earlier));
      masks.push_back(
          {define_polygon_mask_filter(names, uses_overlap ? filter.polygon_grid : std::nullopt),
           filter.parameters});
    }
  }
  auto position = filters.begin() + static_cast<std::ptrdiff_t>(index) + 1;
  if (position != filters.end() && position->definition.name == kRemovePadding) {
    ++position;
  }
  filters.insert(position, masks.begin(), masks.end());
  return {};
}

}  // namespace nearcut
