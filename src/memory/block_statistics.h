#pragma once

#include <cstddef>

namespace nearcut {

/// Returns the maximum of get_live_block_bytes() since the previous call.
[[nodiscard]] std::size_t take_peak_block_bytes();

}  // namespace nearcut
