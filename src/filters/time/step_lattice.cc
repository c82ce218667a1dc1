#include "filters/time/step_lattice.h"

#include <algorithm>
#include <cmath>

#include "filters/time/periods.h"

namespace nearcut {
namespace {

constexpr double kMinWholeFraction = 0.9;
constexpr double kMonthsPerYear = 12;

/// Returns `seconds` as a positive whole number of `unit`, if it is within a tenth of `unit`.
std::optional<double> round_to_unit(double seconds, double unit) {
  const double count = std::round(seconds / unit);
  return count > 0 && std::abs(seconds / unit - count) <= 0.1 ? std::optional(count) : std::nullopt;
}

bool are_exact_multiples(std::span<const double> times, double spacing) {
  return std::ranges::adjacent_find(times, [&](double earlier, double later) {
           return std::abs(std::remainder(later - earlier, spacing)) > spacing / 1000;
         }) == times.end();
}

}  // namespace

bool is_similar_spacing(double distance, double spacing) {
  return std::abs(distance - spacing) <= kMaxJitter * spacing;
}

std::optional<StepLattice> StepLattice::fit_times(Calendar calendar, std::span<const double> times,
                                                  double estimate) {
  const double month_seconds = get_mean_seconds(calendar, PeriodUnit::month);
  const std::optional<double> month_count = round_to_unit(estimate, month_seconds);
  const std::optional<double> day_count = round_to_unit(estimate, kSecondsPerDay);
  const double rounded = month_count ? *month_count * month_seconds
                         : day_count ? *day_count * kSecondsPerDay
                                     : estimate;
  const double midnight = std::floor(times.front() / kSecondsPerDay) * kSecondsPerDay;
  const bool is_equidistant = are_exact_multiples(times, estimate);

  // Parts of the year fit such a series approximately, but have no 6-day step at a month's end.
  const StepLattice pentads(calendar, Kind::month_parts, month_seconds / 6, 0);
  const bool may_be_pentads = !is_equidistant && std::round(month_seconds / estimate) == 6 &&
                              pentads.separates_steps(times);
  const auto is_long_pentad = [](double earlier, double later) {
    return later - earlier == 6 * kSecondsPerDay;
  };
  if (may_be_pentads && pentads.has_constant_offset(times) &&
      std::ranges::adjacent_find(times, is_long_pentad) != times.end()) {
    return pentads;
  }
  if (month_count) {
    const auto first_month =
        static_cast<double>(get_period_number(calendar, PeriodUnit::month, times.front()));
    const StepLattice lattice(calendar, Kind::months, rounded,
                              *month_count == kMonthsPerYear ? 0 : first_month);
    // A label may lie anywhere in its day, month or year.
    if (lattice.separates_steps(times) &&
        (lattice.get_duration(times.front()) || lattice.has_whole_distances(times, kMaxJitter))) {
      return lattice;
    }
  } else if (rounded >= 60 && std::fmod(kSecondsPerDay, rounded) == 0) {
    const StepLattice lattice(calendar, Kind::clock, rounded, midnight);
    if (lattice.separates_steps(times) &&
        (day_count || lattice.has_whole_distances(times, kMaxJitter))) {
      return lattice;
    }
  } else if (day_count && !is_equidistant && rounded < 2 * month_seconds) {
    StepLattice lattice(calendar, Kind::year_parts, rounded, 0);
    lattice.has_long_last_part_ = lattice.omits_short_last_part(times);
    if (lattice.separates_steps(times) && lattice.has_whole_distances(times, 0.05)) {
      return lattice;
    }
  }
  if (const double part_count = std::round(month_seconds / estimate);
      (part_count == 2 || part_count == 3) &&
      std::abs(estimate - month_seconds / part_count) <= 2.5 * kSecondsPerDay) {
    // Products label their parts with the days 1, 11 and 21, or 1, 10 and 20.
    for (const double shift : {0.0, kSecondsPerDay}) {
      const StepLattice lattice(calendar, Kind::month_parts, month_seconds / part_count, shift);
      if (lattice.separates_steps(times) && lattice.has_whole_distances(times, kMaxJitter) &&
          (!is_equidistant || lattice.has_constant_offset(times))) {
        return lattice;
      }
    }
  }
  // Pentads differ so little from 5-day steps that they must fit exactly.
  if (may_be_pentads &&
      (pentads.has_constant_offset(times) || pentads.has_whole_distances(times, 0.001))) {
    return pentads;
  }
  for (const double spacing : {is_equidistant ? estimate : rounded, estimate}) {
    if (const StepLattice lattice(calendar, Kind::floating, spacing, midnight);
        lattice.has_whole_distances(times, kMaxJitter)) {
      return lattice;
    }
  }
  return std::nullopt;
}

double StepLattice::get_month_count() const {
  return std::round(spacing_ / get_mean_seconds(calendar_, PeriodUnit::month));
}

StepLattice::Interval StepLattice::find_interval(double time) const {
  const PeriodUnit unit = kind_ == Kind::year_parts ? PeriodUnit::year : PeriodUnit::month;
  const std::int64_t number = get_period_number(calendar_, unit, time);
  const double start = get_period_start(calendar_, unit, number);
  const double end = get_period_start(calendar_, unit, number + 1);
  if (kind_ == Kind::months) {
    return {static_cast<double>(number), {start, end}};
  }
  const double mean_days = get_mean_seconds(calendar_, unit) / kSecondsPerDay;
  const double part_days = std::floor(spacing_ / kSecondsPerDay);
  const double part_count =
      kind_ == Kind::year_parts
          ? std::ceil(std::floor(mean_days) / part_days) - (has_long_last_part_ ? 1 : 0)
          : std::round(mean_days / part_days);
  const double part_seconds = part_days * kSecondsPerDay;
  const double part = std::min(std::floor((time - start + origin_) / part_seconds), part_count - 1);
  const double part_start = start + part * part_seconds - origin_;
  return {static_cast<double>(number) * part_count + part,
          {std::max(start, part_start), part + 1 == part_count ? end : part_start + part_seconds}};
}

double StepLattice::get_position(double time) const {
  if (kind_ == Kind::floating || kind_ == Kind::clock) {
    return (time - origin_) / spacing_;
  }
  const auto [number, period] = find_interval(time);
  const double position =
      number + (time - period.inclusive_min) / (period.exclusive_max - period.inclusive_min);
  return kind_ == Kind::months ? (position - origin_) / get_month_count() : position;
}

double StepLattice::count_intervals(double earlier, double later) const {
  const double count = kind_ == Kind::floating
                           ? std::round((later - earlier) / spacing_)
                           : std::floor(get_position(later)) - std::floor(get_position(earlier));
  return std::clamp(count, 1.0, kMaxTimeValue);
}

std::optional<double> StepLattice::get_duration(double time) const {
  if (kind_ == Kind::clock) {
    return spacing_;
  }
  if (kind_ == Kind::months && get_month_count() == kMonthsPerYear) {
    const std::int64_t year = get_period_number(calendar_, PeriodUnit::year, time);
    return get_period_start(calendar_, PeriodUnit::year, year + 1) -
           get_period_start(calendar_, PeriodUnit::year, year);
  }
  if (kind_ == Kind::floating || (kind_ == Kind::months && get_month_count() != 1)) {
    return std::nullopt;
  }
  const TimePeriod period = find_interval(time).period;
  return period.exclusive_max - period.inclusive_min;
}

bool StepLattice::has_whole_distances(std::span<const double> times, double tolerance) const {
  double whole_count = 0;
  for (std::size_t step = 1; step < times.size(); ++step) {
    const double distance = get_position(times[step]) - get_position(times[step - 1]);
    whole_count += std::abs(distance - std::max(std::round(distance), 1.0)) <= tolerance ? 1 : 0;
  }
  return whole_count >= kMinWholeFraction * static_cast<double>(times.size() - 1);
}

/// Times that vary around the boundary between intervals share one, or skip one.
bool StepLattice::separates_steps(std::span<const double> times) const {
  return std::ranges::adjacent_find(times, [&](double earlier, double later) {
           const double count = std::floor(get_position(later)) - std::floor(get_position(earlier));
           return count < 1 || (count > 1 && later - earlier < (1 + kMaxJitter) * spacing_);
         }) == times.end();
}

bool StepLattice::omits_short_last_part(std::span<const double> times) const {
  const double year_days =
      std::floor(get_mean_seconds(calendar_, PeriodUnit::year) / kSecondsPerDay);
  const double remainder = std::fmod(year_days * kSecondsPerDay, spacing_);
  return remainder > 0 && remainder < kMaxJitter * spacing_ &&
         get_period_number(calendar_, PeriodUnit::year, times.front()) <
             get_period_number(calendar_, PeriodUnit::year, times.back()) &&
         std::ranges::all_of(times, [&](double time) { return get_duration(time) == spacing_; });
}

bool StepLattice::has_constant_offset(std::span<const double> times) const {
  const auto get_offset = [&](double time) {
    return time - find_interval(time).period.inclusive_min;
  };
  return std::ranges::all_of(
      times, [&](double time) { return get_offset(time) == get_offset(times.front()); });
}

}  // namespace nearcut
