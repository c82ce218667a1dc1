#include "plan/geometry_filters.h"

#include <algorithm>

#include "filters/select/cell_mask.h"
#include "filters/space/area_weights.h"
#include "grid/geometry/native_grid.h"

namespace nearcut {
namespace {

using ColumnIds = std::optional<std::span<const ColumnId>>;

/// Returns no plan if `cells` are all cells.
FilterPlanResult create_mask_plan(const FilterArguments& arguments, CellRanges cells,
                                  ColumnIds column_ids) {
  Schema schema = arguments.input_schema;
  const std::vector whole_row = {IndexRange{0, schema.grid.lon->size()}};
  if (std::ranges::count(cells, whole_row) == std::ssize(cells)) {
    return nullptr;
  }
  CellMask mask{.rows = std::move(cells),
                .input_width = schema.grid.lon->size(),
                .variable_indices = prepare_masked_variables(schema, column_ids)};
  arguments.normal_form.add_list("variables", mask.variable_indices);
  return create_cell_mask_plan(std::move(schema), std::move(mask));
}

BoundFilter make_box_mask(const Box& box) {
  const auto create_plan = [box](const FilterArguments& arguments,
                                 ColumnIds column_ids) -> FilterPlanResult {
    const Grid& grid = arguments.input_schema.grid;
    if (!has_geometry(grid)) {
      return nullptr;
    }
    const auto [south, north, west, east] = get_box_extent(box);
    arguments.normal_form.add_values("box", south, north, west, east);
    return create_mask_plan(arguments, select_box_cells(grid, box), column_ids);
  };
  return {"box",
          {.traits = {.is_cellwise = true, .removes_cells = true},
           .create_plan =
               [create_plan](const FilterArguments& arguments) {
                 return create_plan(arguments, std::nullopt);
               },
           .create_region_mask_plan =
               [create_plan](const FilterArguments& arguments, std::span<const ColumnId> column_ids,
                             const Grid*) { return create_plan(arguments, column_ids); }}};
}

FilterPlanResult create_distinct_cells_plan(const FilterArguments& arguments) {
  const Grid& grid = arguments.input_schema.grid;
  if (!has_geometry(grid) || get_geometry(grid).get_header().has_excluded_cells == 0) {
    return nullptr;
  }
  return create_mask_plan(arguments, select_distinct_cells(grid), std::nullopt);
}

FilterPlanResult create_cell_area_plan(const FilterArguments& arguments) {
  return has_geometry(arguments.input_schema.grid) ? create_area_column_plan(arguments.input_schema)
                                                   : nullptr;
}

}  // namespace

void insert_geometry_filters(BoundQuery& bound) {
  if (!has_geometry(bound.inputs.front().dataset->grid)) {
    return;
  }
  if (const Box& box = bound.filters.front().box; box.lat || box.lon) {
    // The readers apply only the conditions of masks that follow `decode` directly.
    bound.filters.insert(std::find_if_not(std::next(bound.filters.begin()), bound.filters.end(),
                                          [](const BoundFilter& filter) {
                                            return filter.get_traits().is_predicate;
                                          }),
                         make_box_mask(box));
  }
  for (auto filter = bound.filters.begin(); filter != bound.filters.end(); ++filter) {
    const FilterTraits& traits = filter->get_traits();
    if (traits.combines_cells && !traits.resamples_cells) {
      bound.filters.insert(
          filter, {"distinct_cells",
                   {.traits = {.is_cellwise = true}, .create_plan = create_distinct_cells_plan}});
    }
    if (traits.weights_by_area) {
      bound.filters.insert(
          filter,
          {"cell_area", {.traits = {.is_cellwise = true}, .create_plan = create_cell_area_plan}});
    }
  }
}

}  // namespace nearcut
