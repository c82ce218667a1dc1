#pragma once

#include <memory>
#include <vector>

#include "filters/time/heatwave_thresholds.h"
#include "stream/filter.h"

namespace nearcut {

enum class HeatwaveOutput : std::uint8_t { flag, intensity, category, threshold, climatology };

inline constexpr int kMaxHeatwaveCategory = 4;

struct HeatwaveSettings {
  ThresholdSettings thresholds;
  std::int64_t min_duration_days = 1;
  std::int64_t max_gap_days = 0;
  std::int64_t max_missing_days = 0;
  std::size_t variable_index = 0;
  DataType column_type = DataType::float64;
  /// For each time step, its calendar day, and its day on an axis whose long gaps are shortened.
  std::vector<std::int32_t> phases;
  std::vector<std::int64_t> days;
  IndexRange baseline_steps;
  std::vector<HeatwaveOutput> outputs;
  /// The input variable of each field of HeatwaveThresholds. If empty, the baseline gives them.
  std::vector<std::size_t> field_variable_indices;

  [[nodiscard]] std::int64_t get_halo_step_count() const {
    return (min_duration_days - 1) * (max_missing_days + 1) + max_gap_days;
  }

  /// Adds the steps that can decide whether one of `output_steps` is in a heatwave.
  [[nodiscard]] IndexRange add_halo(IndexRange output_steps) const {
    const std::int64_t halo = get_halo_step_count();
    return intersect_ranges({output_steps.begin - halo, output_steps.end + halo},
                            {0, std::ssize(days)});
  }

  /// The margins make the days before the first run and after the last one a long gap.
  [[nodiscard]] IndexRange get_days_with_margins(IndexRange output_steps) const {
    const IndexRange steps = add_halo(output_steps);
    return {days[steps.begin] - max_gap_days - 1, days[steps.end - 1] + max_gap_days + 2};
  }
};

/// `output_schema` has one variable for each of HeatwaveSettings::outputs.
[[nodiscard]] std::unique_ptr<FilterPlan> create_heatwave_detector_plan(Schema output_schema,
                                                                        HeatwaveSettings settings);

}  // namespace nearcut
