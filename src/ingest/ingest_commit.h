#pragma once

#include <string>

#include "replica/data_context.h"

namespace nearcut {

/// Advances the commit of attempt `generation`, for about a second unless a node is unreachable.
/// Polls the commit jobs of all storage nodes, writes around those that do not answer, and
/// publishes the version once every replica is complete. Idempotent and without state.
[[nodiscard]] Result<CommitProgress> advance_commit(DataContext& data,
                                                    const std::string& generation,
                                                    const std::string& commit_id);

}  // namespace nearcut
