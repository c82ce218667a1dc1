#pragma once

#include <memory>

#include "stream/filter.h"

namespace nearcut {

class JoinPlan;
class WorkEnvironment;

[[nodiscard]] std::unique_ptr<Filter> create_join_filter(const JoinPlan& plan);

/// Lets `filter`, if it is that of a JoinPlan, read its input. See Pipeline::connect_filter.
void connect_join_filter(WorkEnvironment& environment, Filter& filter);

}  // namespace nearcut
