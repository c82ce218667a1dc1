#pragma once

#include <functional>

#include "catalog/records/record_removal.h"

namespace nearcut {

/// Calls `visitor` once for each distinct extent of the readable versions, and stops at its first
/// error. A version that cannot be loaded is skipped, and its error is returned at the end.
[[nodiscard]] Status visit_extents(
    const VersionLoader& load_version, const DataSnapshot& snapshot,
    const std::function<Status(const Dataset&, const TimeExtent&)>& visitor);

}  // namespace nearcut
