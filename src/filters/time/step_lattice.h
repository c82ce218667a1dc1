#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "grid/calendar.h"

namespace nearcut {

/// As a fraction of the spacing. Covers unequal months and dekads, and varying overpass times.
inline constexpr double kMaxJitter = 0.25;

[[nodiscard]] bool is_similar_spacing(double distance, double spacing);

/// The intervals of a regular series, each of which holds one step or lacks it.
class StepLattice {
 public:
  /// Returns the lattice with intervals of about `estimate` seconds on which `times` lie, if any.
  /// `times` increase and are not empty.
  [[nodiscard]] static std::optional<StepLattice> fit_times(Calendar calendar,
                                                            std::span<const double> times,
                                                            double estimate);

  /// Returns the mean length of an interval in seconds.
  [[nodiscard]] double get_spacing() const { return spacing_; }

  /// Returns the number of the interval that holds `time`, plus its elapsed fraction.
  [[nodiscard]] double get_position(double time) const;

  /// Returns 1 plus the number of absent steps between the consecutive steps `earlier` and `later`.
  [[nodiscard]] double count_intervals(double earlier, double later) const;

  /// Returns the seconds of the interval that holds `time`, if the calendar defines its bounds.
  [[nodiscard]] std::optional<double> get_duration(double time) const;

  /// Returns whether nine in ten distances between `times` are whole intervals within `tolerance`.
  [[nodiscard]] bool has_whole_distances(std::span<const double> times, double tolerance) const;

 private:
  enum class Kind : std::uint8_t {
    /// Only the distances between steps count.
    floating,
    /// A day, or an equal part of it.
    clock,
    /// A whole number of months.
    months,
    /// Sixths, thirds or halves of a month; the last part has the remaining days.
    month_parts,
    /// A whole number of days, counted anew from each 1 January.
    year_parts
  };

  struct Interval {
    double number = 0;
    TimePeriod period;
  };

  StepLattice(Calendar calendar, Kind kind, double spacing, double origin)
      : calendar_(calendar), kind_(kind), spacing_(spacing), origin_(origin) {}

  /// For Kind::months, the interval is a single month.
  [[nodiscard]] Interval find_interval(double time) const;
  [[nodiscard]] double get_month_count() const;
  [[nodiscard]] bool separates_steps(std::span<const double> times) const;
  [[nodiscard]] bool has_constant_offset(std::span<const double> times) const;
  [[nodiscard]] bool omits_short_last_part(std::span<const double> times) const;

  Calendar calendar_;
  Kind kind_;
  double spacing_;
  /// The start of an interval: a time value, or for Kind::months the number of a month. For
  /// Kind::month_parts, the seconds by which each later part of a month starts early.
  double origin_;
  /// For Kind::year_parts: the last whole part includes the remaining days, as in 52 weeks.
  bool has_long_last_part_ = false;
};

}  // namespace nearcut
