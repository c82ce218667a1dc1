#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "filters/registry.h"
#include "filters/time/periods.h"
#include "filters/time/step_lattice.h"

namespace nearcut {

/// Shorter bounds may state the time of an overpass instead of the period of the step.
inline constexpr double kMinPeriodSeconds = 0.9 * kSecondsPerDay;

/// The only definition of the period that a time step stands for, and of the steps that a series
/// lacks; see docs/reference/time-analysis.md. It follows from the whole series, so no box changes
/// it.
class Cadence {
 public:
  /// `series` outlives this object. Steps are numbered from `steps.begin` of it.
  Cadence(Calendar calendar, const Axis& series, IndexRange steps);

  /// Requires an input that passes check_time_axis(), and outlives this object.
  explicit Cadence(const FilterArguments& arguments);

  /// Returns ErrorCode::invalid_argument if the series leaves the period of a step open. `user` is
  /// a phrase such as "filter 'rolling_mean'".
  [[nodiscard]] Status check_periods(std::string_view user) const;

  /// Returns 1 plus the number of steps that are absent between steps `step` - 1 and `step`.
  [[nodiscard]] std::int64_t count_intervals_before(std::int64_t step) const;

  /// Requires a finite `extent`. An irregular series lacks no step.
  [[nodiscard]] double count_absent_steps(TimePeriod extent) const;

  [[nodiscard]] bool is_regular(std::int64_t step) const;

  /// Returns the usual seconds between the steps around `step`: a day for a lone step.
  [[nodiscard]] double get_spacing(std::int64_t step) const;

  /// Returns the seconds that `step` stands for if it has no bounds.
  [[nodiscard]] double get_duration(std::int64_t step) const;

  /// Returns whether `step` stands for a day, a month or a year.
  [[nodiscard]] std::optional<PeriodUnit> get_period_unit(std::int64_t step) const;

  /// Returns whether `time`, which lies outside the bounds of `step`, is nearer to it than to its
  /// present or absent neighbours, and outside their bounds.
  [[nodiscard]] bool is_nearest_step(std::int64_t step, double time) const;

 private:
  /// Consecutive steps with one spacing.
  struct Section {
    std::int64_t first_step = 0;
    std::optional<StepLattice> lattice;
    double spacing = kSecondsPerDay;
    /// The median length of the steps' bounds, or 0.
    double duration = 0;
  };

  void add_section(IndexRange steps, std::optional<double> run_spacing);
  [[nodiscard]] const Section& find_section(std::int64_t series_step) const;
  [[nodiscard]] double count_absent_steps_after(std::int64_t series_step) const;
  /// Is negative before the first step.
  [[nodiscard]] double count_absent_steps_before(double time) const;

  Calendar calendar_;
  const Axis& series_;
  IndexRange steps_;
  std::vector<Section> sections_;
  /// The following have one element per step of the series.
  std::vector<double> midpoints_;
  std::vector<double> earlier_absent_counts_;
  std::vector<bool> is_ambiguous_;
};

/// Returns every `stride`-th step of `series`, among which is the first of `kept`. Bounds shrink to
/// their midpoints, since the steps that a stride skips are not absent.
[[nodiscard]] Axis subsample_series(const Axis& series, const Axis& kept, std::int64_t stride);

}  // namespace nearcut
