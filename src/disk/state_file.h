#pragma once

// Small files in the root of each data directory, which keep a node's state across restarts.

#include <string>
#include <string_view>
#include <vector>

#include "disk/disk_set.h"

namespace nearcut {

/// Replaces the file `name` on every healthy disk, and succeeds if one of them has stored it. It
/// may use the reserved space.
[[nodiscard]] Status write_state_files(const DiskSet& disks, std::string_view name,
                                       const std::string& contents);

/// Returns the contents of the file `name` of each disk on which it is readable.
[[nodiscard]] std::vector<std::string> read_state_files(const DiskSet& disks,
                                                        std::string_view name);

}  // namespace nearcut
