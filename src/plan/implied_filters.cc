#include "plan/implied_filters.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "filters/common/deterministic_math.h"
#include "filters/common/gather.h"

namespace nearcut {
namespace {

using FilterIterator = std::list<BoundFilter>::iterator;
using FilterRange = std::ranges::subrange<FilterIterator>;

bool has_trait(FilterRange filters, bool FilterTraits::* trait) {
  return std::ranges::any_of(filters,
                             [&](const BoundFilter& filter) { return filter.get_traits().*trait; });
}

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

/// Plans the padding of `grid`, or with `is_removal` the return to it.
FilterPlanResult create_padding_plan(const Grid& grid, std::int64_t halo, bool is_removal,
                                     const FilterArguments& arguments) {
  PaddedAxis lat = pad_axis(*grid.lat, halo);
  PaddedAxis lon = pad_axis(*grid.lon, halo);
  Schema schema = arguments.input_schema;
  schema.grid.lat = is_removal ? grid.lat : lat.axis;
  schema.grid.lon = is_removal ? grid.lon : lon.axis;
  HorizontalMapping mapping{std::move(is_removal ? lat.removal : lat.padding),
                            std::move(is_removal ? lon.removal : lon.padding)};
  arguments.normal_form.add_values("halo", halo);
  return create_gather_plan(std::move(schema), {.horizontal = std::move(mapping)});
}

/// Returns whether `filters` change the grid, and give a value to each cell that overlaps a valid
/// one.
bool fills_overlapping_cells(FilterRange filters) {
  return has_trait(filters, &FilterTraits::resamples_cells) &&
         std::ranges::all_of(filters, [](const BoundFilter& filter) {
           const FilterTraits& traits = filter.get_traits();
           return !traits.resamples_cells ||
                  (traits.measures_coverage && traits.fills_partial_cells);
         });
}

/// Returns the columns that `filter` can fill. A count stays 0 unless a later filter would combine
/// it with the counts of other cells.
std::vector<ColumnId> list_filled_columns(BoundQuery& bound, FilterIterator filter) {
  const bool masks_counts =
      has_trait({std::next(filter), bound.filters.end()}, &FilterTraits::combines_cells);
  std::vector<ColumnId> ids;
  for (const ColumnId id : filter->computed_ids) {
    const BoundColumn& column = bound.get_column(id);
    if (column.lineage.fills_missing_cells &&
        (masks_counts || column.kind != VariableKind::count)) {
      ids.push_back(id);
    }
  }
  return ids;
}

BoundFilter make_region_mask(const BoundFilter& region, const std::vector<ColumnId>& ids,
                             bool uses_overlap) {
  const auto create_plan = [&region, ids,
                            uses_overlap](const FilterArguments& arguments) -> FilterPlanResult {
    if (!check_horizontal_cells(arguments.input_schema.grid, "")) {
      return nullptr;
    }
    return region.logical.create_region_mask_plan(
        arguments, ids,
        uses_overlap && region.output_schema != nullptr ? &region.output_schema->grid : nullptr);
  };
  return {region.name + "_mask", {.traits = {.is_cellwise = true}, .create_plan = create_plan}};
}

Result<MergeAxes> find_integrated_axes(BoundQuery& bound, FilterIterator regrid) {
  const FilterTraits& traits = regrid->get_traits();
  const auto integral = std::find_if(regrid, bound.filters.end(), [](const BoundFilter& filter) {
    return filter.get_traits().integrates_area;
  });
  if (!traits.resamples_cells || integral == bound.filters.end()) {
    return MergeAxes();
  }
  const MergeAxes axes{.lat = integral->get_traits().integrates_covered_rows,
                       .lon = integral->get_traits().integrates_covered_columns};
  if (traits.measures_coverage && axes.any() &&
      std::all_of(std::next(regrid), integral, [](const BoundFilter& filter) {
        return filter.get_traits().preserves_coverage;
      })) {
    return axes;
  }
  if (traits.fills_partial_cells ||
      (traits.erodes_valid_area &&
       has_trait({bound.filters.begin(), regrid}, &FilterTraits::removes_cells))) {
    return make_error(
        ErrorCode::invalid_argument,
        "filter '{0}' cannot measure the valid area of cells that are partly missing before "
        "'{1}'; remove '{1}', since areas and integrals need none, or set its "
        "'min_valid_fraction' to choose the cells that count whole",
        integral->name, regrid->name);
  }
  return MergeAxes();
}

}  // namespace

void insert_gap_padding(BoundQuery& bound) {
  for (auto filter = bound.filters.begin(); filter != bound.filters.end(); ++filter) {
    const std::int64_t halo = filter->get_traits().halo;
    if (halo == 0) {
      continue;
    }
    const auto pad_gaps = [halo](const FilterArguments& arguments) -> FilterPlanResult {
      const Grid& grid = arguments.input_schema.grid;
      if (!check_horizontal_axes(grid, "") || !(has_gaps(*grid.lat) || has_gaps(*grid.lon))) {
        return nullptr;
      }
      return create_padding_plan(grid, halo, /*is_removal=*/false, arguments);
    };
    const BoundFilter& padding =
        *bound.filters.insert(filter, {"pad_gaps", {.create_plan = pad_gaps}});
    const auto remove_padding = [halo,
                                 &padding](const FilterArguments& arguments) -> FilterPlanResult {
      if (!padding.input_schema) {
        return nullptr;
      }
      return create_padding_plan(padding.input_schema->grid, halo, /*is_removal=*/true, arguments);
    };
    bound.filters.insert(std::next(filter), {"remove_padding", {.create_plan = remove_padding}});
  }
}

void insert_region_masks(BoundQuery& bound) {
  std::vector<FilterIterator> regions;
  for (auto filter = bound.filters.begin(); filter != bound.filters.end(); ++filter) {
    if (filter->logical.create_region_mask_plan) {
      regions.push_back(filter);
    }
    const std::vector<ColumnId> ids = list_filled_columns(bound, filter);
    const auto position = std::next(filter);
    for (std::size_t index = 0; index < regions.size() && !ids.empty(); ++index) {
      const bool uses_overlap = fills_overlapping_cells({regions[index], filter});
      bound.filters.insert(position, make_region_mask(*regions[index], ids, uses_overlap));
    }
  }
}

Status request_coverage_columns(BoundQuery& bound) {
  for (auto filter = bound.filters.begin(); filter != bound.filters.end(); ++filter) {
    NEARCUT_ASSIGN_OR_RETURN(filter->integrated_axes, find_integrated_axes(bound, filter));
  }
  return {};
}

}  // namespace nearcut
