#pragma once

#include <memory>
#include <vector>

#include "filters/common/axis_mapping.h"
#include "stream/filter.h"

namespace nearcut {

struct RegridWeights {
  HorizontalMapping mapping;
  /// A target cell is missing if its valid source cells have no more weight than the product of the
  /// factors of its row and its column.
  std::vector<double> row_threshold_factors;
  std::vector<double> column_threshold_factors;
  /// The fractions of each target row and column that source cells cover. Unless they are empty,
  /// the second half of the output columns are the coverage columns of the first.
  std::vector<double> row_coverages;
  std::vector<double> column_coverages;
  /// The result of find_block_size(), and unless that is 0 the weight of each source column.
  std::int64_t block_size = 0;
  double block_column_weight = 0;
};

/// Returns the plan of a filter that computes the weighted mean of the valid source cells of each
/// target cell. `output_schema` has the target axes, and still has the boundaries of the source.
[[nodiscard]] std::unique_ptr<FilterPlan> create_weighted_mean_plan(const Schema& input_schema,
                                                                    Schema output_schema,
                                                                    RegridWeights weights);

/// Returns nullptr unless create_weighted_mean_plan() has created `plan`.
[[nodiscard]] const RegridWeights* find_regrid_weights(const FilterPlan& plan);

}  // namespace nearcut
