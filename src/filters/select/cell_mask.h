#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "stream/filter.h"

namespace nearcut {

/// The cells that a filter keeps, in every time step.
struct CellMask {
  /// For each input row, disjoint ranges of input columns.
  std::vector<std::vector<IndexRange>> rows;
  std::int64_t input_width = 0;
  /// The input indices of the output's first cell.
  std::int64_t lat_offset = 0;
  std::int64_t lon_offset = 0;
  /// The variables that are missing outside `rows`.
  std::vector<std::size_t> variable_indices;

  [[nodiscard]] Region get_input_region(const Region& region) const {
    return {region.time, region.level_index, shift_range(region.lat, lat_offset),
            shift_range(region.lon, lon_offset)};
  }
};

/// Returns the indices of the variables `column_ids`, or of all, and gives each a fill value.
[[nodiscard]] std::vector<std::size_t> prepare_masked_variables(
    Schema& schema, std::optional<std::span<const ColumnId>> column_ids = std::nullopt);

[[nodiscard]] std::unique_ptr<FilterPlan> create_cell_mask_plan(Schema output_schema,
                                                                CellMask mask);

}  // namespace nearcut
