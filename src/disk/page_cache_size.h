#pragma once

#include <cstdint>
#include <filesystem>

namespace nearcut {

/// Returns the size to which this process can grow the page cache: the host's available memory, or
/// what the limits of its control groups leave beside its own memory. `root` contains `proc` and
/// `sys`. Accesses no disk.
[[nodiscard]] std::int64_t measure_page_cache_capacity(const std::filesystem::path& root = "/");

}  // namespace nearcut
