#pragma once

#include <cstddef>
#include <functional>

#include "base/result.h"

namespace nearcut {

/// Calls `run_iteration` for each index below `count`, on up to `thread_count` threads. After an
/// error no further call begins, and the result is the error of the lowest index.
[[nodiscard]] Status run_parallel_loop(
    std::size_t count, std::size_t thread_count,
    const std::function<Status(std::size_t index)>& run_iteration);

}  // namespace nearcut
