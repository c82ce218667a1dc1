#pragma once

#include <filesystem>
#include <string>

#include "cli/deploy/local_inventory.h"

namespace nearcut {

/// Creates or extends the cluster in `directory`, starts each of its processes that is not running,
/// and returns when those serve.
[[nodiscard]] Status start_local_cluster(const std::filesystem::path& directory,
                                         const LocalClusterOptions& options);

/// Returns when all processes have exited. The data stay.
[[nodiscard]] Status stop_local_cluster(const std::filesystem::path& directory);

[[nodiscard]] Status restart_local_node(const std::filesystem::path& directory,
                                        const std::string& node_id);

}  // namespace nearcut
