#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <string>

#include "client/connection.h"

namespace nearcut {

struct StepRemoval {
  std::int64_t version = 0;
  std::int64_t removed_step_count = 0;
};

/// Commits a version without the time steps that a query with the bounds `time` selects, unless
/// there are none. An error of `confirm_removal` cancels that.
[[nodiscard]] Result<StepRemoval> remove_time_steps(
    const Connection& connection, const std::string& dataset_name,
    const std::array<std::string, 2>& time,
    const std::function<Status(std::int64_t step_count)>& confirm_removal);

}  // namespace nearcut
