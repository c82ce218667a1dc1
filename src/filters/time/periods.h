#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/json.h"
#include "stream/schema.h"

// Calendar periods, and the grouping of time steps by them.

namespace nearcut {

/// Seasons start in December, March, June and September.
enum class PeriodUnit : std::uint8_t { day, month, season, year };

/// A unit, or several days. Periods of several days start anew on 1 January. Every year has as many
/// as the calendar's shortest year needs, and the last one ends with the year.
struct PeriodLength {
  // NOLINTNEXTLINE(google-explicit-constructor)
  PeriodLength(PeriodUnit period_unit, int count = 1) : unit(period_unit), day_count(count) {}

  PeriodUnit unit;
  /// Is 1 unless `unit` is the day.
  int day_count;
};

inline constexpr int kMaxCycleLength = 366;

/// Returns the number of the period that holds `time_value`. Consecutive periods have consecutive
/// numbers.
[[nodiscard]] std::int64_t get_period_number(Calendar calendar, PeriodLength length,
                                             double time_value);
[[nodiscard]] double get_period_start(Calendar calendar, PeriodLength length,
                                      std::int64_t period_number);

/// Returns the number of periods in the calendar's longest year.
[[nodiscard]] int get_cycle_length(Calendar calendar, PeriodUnit unit);

/// Returns the phase of each time step: the index that its period has in the calendar's longest
/// year. A month and day thus have the same phase in every year.
[[nodiscard]] std::vector<std::int32_t> compute_phases(const Grid& grid, PeriodUnit unit);
[[nodiscard]] std::int32_t get_phase(Calendar calendar, PeriodUnit unit, double time_value);

[[nodiscard]] double get_mean_seconds(Calendar calendar, PeriodUnit unit);

/// Returns the day, month or year if `seconds` is the length of one.
[[nodiscard]] std::optional<PeriodUnit> find_period_unit(Calendar calendar, double seconds);

/// Reads the member "resample".
[[nodiscard]] std::optional<PeriodLength> read_resample_period(JsonObjectReader& parameters);
/// Reads the member "group_by". "none" is PeriodUnit::year, which has a single phase.
[[nodiscard]] std::optional<PeriodUnit> read_group_unit(JsonObjectReader& parameters);

/// An assignment of time steps to groups, some of which may be empty.
class TimeGroups {
 public:
  TimeGroups() = default;
  TimeGroups(std::vector<std::int32_t> group_by_step, std::int64_t group_count);

  [[nodiscard]] std::int64_t get_group_count() const { return std::ssize(offsets_) - 1; }
  [[nodiscard]] std::int64_t get_group(std::int64_t step) const { return group_by_step_[step]; }

  /// Returns whether all steps of each group precede those of the next group.
  [[nodiscard]] bool is_sequential() const { return is_sequential_; }

  /// The rank of a step is its index in the order of group, then time.
  [[nodiscard]] std::int64_t get_rank(std::int64_t step) const { return rank_by_step_[step]; }
  [[nodiscard]] IndexRange get_ranks(IndexRange groups) const {
    return {offsets_[groups.begin], offsets_[groups.end]};
  }

  [[nodiscard]] std::int64_t get_largest_size(IndexRange groups) const;

  /// Replaces the groups `group_region.time` by their steps, in the order of time.
  [[nodiscard]] std::vector<Region> list_step_regions(const Region& group_region) const;

  [[nodiscard]] std::vector<Boundary> map_step_boundaries(
      std::span<const Boundary> step_boundaries) const;

 private:
  std::vector<std::int32_t> group_by_step_;
  std::vector<std::int32_t> rank_by_step_;
  std::vector<std::int64_t> offsets_;
  bool is_sequential_ = true;
};

/// Groups, and the axis that has one element for each.
struct GroupedTime {
  TimeGroups groups;
  Axis axis;
};

/// Has a group for every period from that of the first step to that of the last.
[[nodiscard]] Result<GroupedTime> group_by_period(const Grid& grid, PeriodLength length);

/// Has a group for every phase that occurs. `unit` is not PeriodUnit::year.
[[nodiscard]] GroupedTime group_by_phase(const Grid& grid, PeriodUnit unit);

}  // namespace nearcut
