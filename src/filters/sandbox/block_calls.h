#pragma once

#include "filters/sandbox/protocol.h"
#include "nearcut/filter.h"

namespace nearcut::sandbox {

/// Runs in the host. Calls the function of `filter` that `request` names for each block that
/// `control` describes. Returns nullptr, or the message of the first call that fails.
[[nodiscard]] const char* call_filter_function(const nearcut_filter& filter, Request request,
                                               ControlBlock& control);

}  // namespace nearcut::sandbox
