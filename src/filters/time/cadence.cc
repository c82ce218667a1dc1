#include "filters/time/cadence.h"

#include <algorithm>
#include <cmath>

#include "filters/time/time_axis.h"

namespace nearcut {
namespace {

/// This many single intervals establish a spacing, even if most steps are absent.
constexpr std::int64_t kSufficientIntervalCount = 8;
/// The distances in a year of months. Steps that are absent at random form no such run.
constexpr std::int64_t kMinRunLength = 11;

/// Consecutive steps at similar distances.
struct SpacingRun {
  std::int64_t first_step = 0;
  double spacing = 0;
  /// Whether the steps may equally be the remainder of a finer series.
  bool is_ambiguous = false;
};

std::vector<double> list_sorted_distances(std::span<const double> times) {
  std::vector<double> distances;
  for (std::size_t step = 1; step < times.size(); ++step) {
    if (times[step] > times[step - 1]) {
      distances.push_back(times[step] - times[step - 1]);
    }
  }
  std::ranges::sort(distances);
  return distances;
}

double get_median(std::span<const double> sorted_values) {
  return sorted_values[(sorted_values.size() - 1) / 2];
}

double get_bounds_length(const Axis& series, std::int64_t step) {
  return series.lower_bounds.empty() ? 0 : series.upper_bounds[step] - series.lower_bounds[step];
}

bool is_adjoining_next(const Axis& series, std::int64_t step) {
  return get_bounds_length(series, step) > 0 &&
         series.upper_bounds[step] == series.lower_bounds[step + 1];
}

/// Returns the index that the first step of `part` has in `series`.
std::int64_t find_first_step(const Axis& series, const Axis& part) {
  return std::ranges::lower_bound(series.values, part.values.front()) - series.values.begin();
}

std::vector<SpacingRun> list_runs(std::span<const double> times) {
  std::vector<SpacingRun> runs;
  for (std::int64_t first = 0, last = 1; last < std::ssize(times); first = last++) {
    const double distance = times[last] - times[first];
    while (last + 1 < std::ssize(times) &&
           is_similar_spacing(times[last + 1] - times[last], distance)) {
      ++last;
    }
    if (last - first >= kMinRunLength && distance > 0) {
      runs.push_back(
          {first, get_median(list_sorted_distances(times.subspan(first, last - first + 1)))});
    }
  }
  return runs;
}

/// Returns the first run, and each one at which the series changes its spacing.
std::vector<SpacingRun> list_spacing_changes(const Axis& series, std::span<const double> times) {
  const std::vector<SpacingRun> runs = list_runs(times);
  if (runs.empty()) {
    return {};
  }
  const double finest = std::ranges::min(runs, {}, &SpacingRun::spacing).spacing;
  const auto is_finest = [&](const SpacingRun& run) {
    return is_similar_spacing(run.spacing, finest);
  };
  const std::int64_t first_finest_step = std::ranges::find_if(runs, is_finest)->first_step;
  const std::int64_t last_finest_step =
      std::find_if(runs.rbegin(), runs.rend(), is_finest)->first_step;
  std::vector<SpacingRun> changes;
  for (SpacingRun run : runs) {
    const double duration = get_bounds_length(series, run.first_step + kMinRunLength / 2);
    if (!is_finest(run) && duration < (1 - kMaxJitter) * run.spacing) {
      if (is_similar_spacing(duration, finest) ||
          (first_finest_step < run.first_step && run.first_step < last_finest_step)) {
        run.spacing = finest;
      }
      run.is_ambiguous = run.spacing >= (2 - kMaxJitter) * finest;
    }
    if (changes.empty() || !is_similar_spacing(run.spacing, changes.back().spacing)) {
      changes.push_back(run);
    }
  }
  return changes;
}

std::optional<StepLattice> fit_distances(Calendar calendar, std::span<const double> times,
                                         std::span<const double> sorted_distances,
                                         std::optional<double> run_spacing) {
  if (sorted_distances.empty()) {
    return std::nullopt;
  }
  const auto shortest_end = std::ranges::upper_bound(sorted_distances, 1.5 * sorted_distances[0]);
  const double shortest = get_median({sorted_distances.begin(), shortest_end});
  const double median = get_median(sorted_distances);
  for (const double estimate : {run_spacing.value_or(median), median,
                                sorted_distances[sorted_distances.size() / 4], shortest}) {
    const std::optional<StepLattice> lattice = StepLattice::fit_times(calendar, times, estimate);
    if (!lattice) {
      continue;
    }
    const auto single_count = std::ranges::count_if(sorted_distances, [&](double distance) {
      return is_similar_spacing(distance, lattice->get_spacing());
    });
    // A few irregular times are near the multiples of their shortest distance by chance.
    const bool is_established =
        2 * single_count >= std::ssize(sorted_distances) ||
        single_count >= kSufficientIntervalCount ||
        (estimate == shortest && (find_period_unit(calendar, lattice->get_spacing()) ||
                                  (single_count > 1 && lattice->has_whole_distances(times, 0.01))));
    if (is_established) {
      return lattice;
    }
  }
  return std::nullopt;
}

}  // namespace

Cadence::Cadence(Calendar calendar, const Axis& series, IndexRange steps)
    : calendar_(calendar),
      series_(series),
      steps_(steps),
      earlier_absent_counts_(series.size()),
      is_ambiguous_(series.size()) {
  for (std::int64_t step = 0; step < series.size(); ++step) {
    midpoints_.push_back(get_step_midpoint(series, step));
  }
  const std::vector<SpacingRun> changes = list_spacing_changes(series, midpoints_);
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const IndexRange range{
        index == 0 ? 0 : changes[index].first_step,
        index + 1 == changes.size() ? series.size() : changes[index + 1].first_step};
    std::fill_n(is_ambiguous_.begin() + range.begin, range.size(), changes[index].is_ambiguous);
    add_section(range, changes[index].spacing);
  }
  if (changes.empty()) {
    add_section({0, series.size()}, std::nullopt);
  }
  for (std::int64_t step = 0; step + 1 < series.size(); ++step) {
    const Section& section = find_section(step);
    const bool is_complete = !section.lattice || (&section != &find_section(step + 1) &&
                                                  is_adjoining_next(series, step));
    earlier_absent_counts_[step + 1] =
        earlier_absent_counts_[step] +
        (is_complete
             ? 0
             : section.lattice->count_intervals(midpoints_[step], midpoints_[step + 1]) - 1);
    // Three steps within one interval have a finer spacing, which they are too few to establish.
    if (section.lattice && step > section.first_step && &section == &find_section(step + 1) &&
        midpoints_[step + 1] - midpoints_[step - 1] < (1 - kMaxJitter) * section.spacing) {
      std::fill_n(is_ambiguous_.begin() + step - 1, 3, true);
    }
  }
}

Cadence::Cadence(const FilterArguments& arguments)
    : Cadence(arguments.input_schema.grid.calendar,
              arguments.time_series != nullptr ? *arguments.time_series
                                               : *arguments.input_schema.grid.time,
              {}) {
  const Axis& time = *arguments.input_schema.grid.time;
  steps_ = shift_range({0, time.size()}, find_first_step(series_, time));
}

void Cadence::add_section(IndexRange steps, std::optional<double> run_spacing) {
  const auto times = std::span<const double>(midpoints_).subspan(steps.begin, steps.size());
  const std::vector<double> distances = list_sorted_distances(times);
  std::vector<double> durations;
  for (std::int64_t step = steps.begin; step < steps.end; ++step) {
    durations.push_back(get_bounds_length(series_, step));
  }
  std::ranges::sort(durations);
  Section section{.first_step = steps.begin,
                  .lattice = fit_distances(calendar_, times, distances, run_spacing),
                  .duration = durations[durations.size() / 2]};

  // Bounds that are shorter than the distances are either the period of a sparse series, or only a
  // part of it, as in a series of Januaries.
  if (section.duration > 0 &&
      (!section.lattice || section.lattice->get_spacing() > (1 + kMaxJitter) * section.duration)) {
    bool are_bounds_periods =
        section.duration >= kMinPeriodSeconds
            ? steps.size() <= 2 ||
                  !(section.lattice && section.lattice->has_whole_distances(times, 0.05))
            : steps.size() <= 2 && times.back() - times.front() < kMinPeriodSeconds;
    for (std::int64_t step = steps.begin; step + 1 < steps.end; ++step) {
      are_bounds_periods |=
          is_adjoining_next(series_, step) &&
          is_similar_spacing(midpoints_[step + 1] - midpoints_[step], section.duration);
    }
    if (are_bounds_periods) {
      const auto lattice = StepLattice::fit_times(calendar_, times, section.duration);
      section.lattice = lattice ? lattice : section.lattice;
    }
  }
  if (section.lattice || !distances.empty()) {
    section.spacing =
        section.lattice ? section.lattice->get_spacing() : distances[distances.size() / 2];
  }
  sections_.push_back(section);
}

const Cadence::Section& Cadence::find_section(std::int64_t series_step) const {
  return *(std::ranges::upper_bound(sections_, series_step, {}, &Section::first_step) - 1);
}

Status Cadence::check_periods(std::string_view user) const {
  for (std::int64_t step = steps_.begin; step < steps_.end; ++step) {
    if (is_ambiguous_[step]) {
      return make_error(
          ErrorCode::invalid_argument,
          "{} needs the period of each time step, but the dataset changes its spacing, so the step "
          "at {} may stand for {:.4g} days or for a shorter period; precede the filter by "
          "reduce_time with 'resample', which defines the periods",
          user, format_time_value(calendar_, series_.values[step]),
          find_section(step).spacing / kSecondsPerDay);
    }
  }
  return {};
}

double Cadence::count_absent_steps_after(std::int64_t series_step) const {
  return earlier_absent_counts_[series_step + 1] - earlier_absent_counts_[series_step];
}

std::int64_t Cadence::count_intervals_before(std::int64_t step) const {
  return 1 + static_cast<std::int64_t>(count_absent_steps_after(steps_.begin + step - 1));
}

double Cadence::count_absent_steps_before(double time) const {
  constexpr double kPositionTolerance = 1e-9;
  const std::int64_t present_count = count_steps_before(series_, time);
  const std::int64_t step = std::max<std::int64_t>(present_count - 1, 0);
  const std::optional<StepLattice>& lattice = find_section(step).lattice;
  if (!lattice) {
    return earlier_absent_counts_[step];
  }
  const double count = std::ceil(lattice->get_position(time) -
                                 lattice->get_position(midpoints_[step]) - kPositionTolerance);
  if (present_count == 0) {
    return count;
  }
  const double limit = present_count == series_.size() ? HUGE_VAL : count_absent_steps_after(step);
  return earlier_absent_counts_[step] + std::clamp(count - 1, 0.0, limit);
}

double Cadence::count_absent_steps(TimePeriod extent) const {
  return std::max(0.0, count_absent_steps_before(extent.exclusive_max) -
                           count_absent_steps_before(extent.inclusive_min));
}

bool Cadence::is_regular(std::int64_t step) const {
  return find_section(steps_.begin + step).lattice.has_value();
}

double Cadence::get_spacing(std::int64_t step) const {
  return find_section(steps_.begin + step).spacing;
}

double Cadence::get_duration(std::int64_t step) const {
  step += steps_.begin;
  const Section& section = find_section(step);
  if (const auto duration =
          section.lattice ? section.lattice->get_duration(midpoints_[step]) : std::nullopt) {
    return *duration;
  }
  if (series_.size() == 1) {
    return section.spacing;
  }
  const auto get_interval_after = [&](std::int64_t earlier) {
    earlier = std::clamp<std::int64_t>(earlier, 0, series_.size() - 2);
    return (midpoints_[earlier + 1] - midpoints_[earlier]) /
           (1 + count_absent_steps_after(earlier));
  };
  return (get_interval_after(step - 1) + get_interval_after(step)) / 2;
}

std::optional<PeriodUnit> Cadence::get_period_unit(std::int64_t step) const {
  const Section& section = find_section(steps_.begin + step);
  if (section.duration >= kMinPeriodSeconds &&
      section.duration < (1 - kMaxJitter) * section.spacing) {
    return find_period_unit(calendar_, section.duration);
  }
  if (series_.size() == 1 && section.duration < 2 * kSecondsPerDay) {
    return PeriodUnit::day;
  }
  // The early part of a daily series, such as that of SMMR and SSM/I, may have alternate days.
  const auto is_daily = [&](const Section& other) {
    return other.lattice && find_period_unit(calendar_, other.spacing) == PeriodUnit::day;
  };
  if (find_period_unit(calendar_, section.spacing / 2) == PeriodUnit::day &&
      section.duration < 1.5 * kSecondsPerDay && std::ranges::any_of(sections_, is_daily)) {
    return PeriodUnit::day;
  }
  return section.lattice ? find_period_unit(calendar_, section.spacing) : std::nullopt;
}

bool Cadence::is_nearest_step(std::int64_t step, double time) const {
  const std::int64_t series_step = steps_.begin + step;
  const double midpoint = midpoints_[series_step];
  const std::int64_t earlier = time < midpoint ? series_step - 1 : series_step;
  double interval = is_regular(step) ? get_duration(step) : get_spacing(step);
  if (series_.size() == 1) {
    interval = std::max(interval, kSecondsPerDay);
  } else if (earlier >= 0 && earlier + 1 < series_.size()) {
    if (is_adjoining_next(series_, earlier)) {
      return false;
    }
    const double distance = midpoints_[earlier + 1] - midpoints_[earlier];
    const bool has_neighbour = is_regular(step) && count_absent_steps_after(earlier) == 0;
    interval = has_neighbour ? distance : std::min(interval, distance);
  }
  return std::abs(time - midpoint) <= interval / 2;
}

Axis subsample_series(const Axis& series, const Axis& kept, std::int64_t stride) {
  Axis subsample{.name = series.name};
  const std::int64_t first = find_first_step(series, kept) % stride;
  for (std::int64_t index = 0; index <= (series.size() - 1 - first) / stride; ++index) {
    subsample.values.push_back(series.values[first + index * stride]);
    subsample.lower_bounds.push_back(get_step_midpoint(series, first + index * stride));
  }
  subsample.upper_bounds = subsample.lower_bounds;
  return subsample;
}

}  // namespace nearcut
