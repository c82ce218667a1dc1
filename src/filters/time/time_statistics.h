#pragma once

#include <vector>

#include "base/json.h"
#include "filters/time/moment_accumulator.h"
#include "stream/schema.h"

namespace nearcut {

/// Reads the member "statistics", which defaults to the mean, and drops repeated names. Records an
/// error in `parameters` for an unknown name or an empty list.
[[nodiscard]] std::vector<Moment> read_time_statistics(JsonObjectReader& parameters);

/// Returns the name, types and CF attributes of a statistic of `source` over time.
[[nodiscard]] StreamVariable describe_time_statistic(const StreamVariable& source, Moment moment);

}  // namespace nearcut
