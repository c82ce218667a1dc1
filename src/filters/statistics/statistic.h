#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/json.h"
#include "filters/normal_form.h"
#include "filters/statistics/moment_accumulator.h"
#include "stream/schema.h"

namespace nearcut {

struct Statistic {
  /// The suffix of the output variable.
  std::string name;
  /// Moment::count for a percentile.
  Moment moment = Moment::count;
  /// From 0 to 100.
  std::optional<double> percentile;

  [[nodiscard]] bool is_average() const {
    return moment != Moment::count && moment != Moment::min && moment != Moment::max && !is_time();
  }
  /// With weights, these depend on the size of the domain.
  [[nodiscard]] bool is_integral() const {
    return moment == Moment::sum || moment == Moment::total_weight;
  }
  [[nodiscard]] bool is_time() const {
    return moment == Moment::time_of_min || moment == Moment::time_of_max;
  }
  /// Without another covariate, these are fitted against time.
  [[nodiscard]] bool is_trend() const {
    return moment == Moment::slope || moment == Moment::slope_error;
  }
};

enum class ReducedDomain : std::uint8_t { time, space, level, window };

/// Reads the member "statistics", which defaults to the mean, and drops repeated names. Records an
/// error in `parameters` for an empty list or a name that `domain` lacks.
[[nodiscard]] std::vector<Statistic> read_statistics(JsonObjectReader& parameters,
                                                     ReducedDomain domain);

[[nodiscard]] std::vector<Moment> list_moments(std::span<const Statistic> statistics);

void write_statistics(std::span<const Statistic> statistics, NormalForm& form);

/// What the attributes of a statistic state about its reduction.
struct ReductionDescription {
  /// A name in the attribute cell_methods, such as "time" or "area".
  std::string axis_name;
  /// Both are empty if the weights are equal.
  std::string weight_name;
  std::string weight_units;
  /// The variable against which lines are fitted. Null stands for time.
  const StreamVariable* covariate = nullptr;
  /// The input's grid, for the statistics that are times.
  const Grid* grid = nullptr;
};

/// Returns the names, types and CF attributes of all statistics of the first of `sources`, then of
/// the next.
[[nodiscard]] Result<std::vector<StreamVariable>> describe_statistics(
    std::span<const StreamVariable> sources, std::span<const Statistic> statistics,
    const ReductionDescription& reduction);

}  // namespace nearcut
