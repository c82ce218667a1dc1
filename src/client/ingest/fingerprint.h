#pragma once

#include <string>

#include "sources/series/source_series.h"

namespace nearcut {

/// Returns IngestRequest::fingerprint: the signatures of the files.
/// Does not depend on the order or the directories of the files, which may differ
/// between hosts.
[[nodiscard]] std::string compute_fingerprint(const SourceSeries& series);

}  // namespace nearcut
