#pragma once

#include "stream/region_reader.h"

namespace nearcut {

/// Returns true if both scans take the steps `time` from the same shards, and decode each variable
/// that both read alike. Their datasets may be different versions, for example on either side of an
/// append. A version number would not suffice either, since a catalog restore can reuse it.
[[nodiscard]] bool have_equal_steps(const ScanRequest& left, const ScanRequest& right,
                                    IndexRange time);

}  // namespace nearcut
