#pragma once

#include <cstdint>
#include <string_view>

#include "grid/dataset.h"

// A step id names the values of a time step: in two versions of one uuid, steps with equal times
// and ids have equal decoded values. Unlike a generation, it survives the rewriting of a segment.

namespace nearcut {

/// Returns a hash of `text` that is not 0.
[[nodiscard]] std::uint64_t compute_step_id(std::string_view text);

/// Returns the element of Dataset::step_ids, or 0. Requires that the step is not omitted.
[[nodiscard]] std::uint64_t get_stored_step_id(const Dataset& dataset, std::int64_t time_index);
void set_stored_step_id(std::int64_t time_index, std::uint64_t step_id, Dataset& dataset);

/// Requires that the step is not omitted.
[[nodiscard]] std::uint64_t get_step_id(const Dataset& dataset, std::int64_t time_index);

}  // namespace nearcut
