#include "filters/registry.h"

namespace nearcut {

// Each function is defined in the source file of its filter.
FilterDefinition define_anomaly_filter();
FilterDefinition define_convert_units_filter();
FilterDefinition define_correlation_filter();
FilterDefinition define_derive_filter();
FilterDefinition define_difference_filter();
FilterDefinition define_find_level_filter();
FilterDefinition define_gradient_filter();
FilterDefinition define_histogram_filter();
FilterDefinition define_levels_filter();
FilterDefinition define_marine_heatwave_filter();
FilterDefinition define_mask_filter();
FilterDefinition define_point_filter();
FilterDefinition define_points_filter();
FilterDefinition define_polygon_filter();
FilterDefinition define_reduce_levels_filter();
FilterDefinition define_reduce_regions_filter();
FilterDefinition define_reduce_space_filter();
FilterDefinition define_reduce_time_filter();
FilterDefinition define_regression_filter();
FilterDefinition define_regrid_filter();
FilterDefinition define_rolling_mean_filter();
FilterDefinition define_rolling_sum_filter();
FilterDefinition define_select_steps_filter();
FilterDefinition define_stride_filter();
FilterDefinition define_track_filter();

std::span<const FilterDefinition> get_builtin_filters() {
  // clang-format off
  static const std::vector<FilterDefinition> definitions = {
      define_anomaly_filter(),
      define_convert_units_filter(),
      define_correlation_filter(),
      define_decode_filter(),
      define_derive_filter(),
      define_difference_filter(),
      define_find_level_filter(),
      define_gradient_filter(),
      define_histogram_filter(),
      define_levels_filter(),
      define_marine_heatwave_filter(),
      define_mask_filter(),
      define_point_filter(),
      define_points_filter(),
      define_polygon_filter(),
      define_reduce_levels_filter(),
      define_reduce_regions_filter(),
      define_reduce_space_filter(),
      define_reduce_time_filter(),
      define_regression_filter(),
      define_regrid_filter(),
      define_rolling_mean_filter(),
      define_rolling_sum_filter(),
      define_select_steps_filter(),
      define_stride_filter(),
      define_track_filter(),
  };
  // clang-format on
  return definitions;
}

}  // namespace nearcut
