#pragma once

// A node's saved catalog. A small one is a serialized CatalogSnapshot, like a backup. A large one
// is a log, so that saving a change does not rewrite it: a header line, and zstd frames that each
// hold a CatalogChanges.

#include <filesystem>
#include <functional>
#include <string_view>

#include "catalog/replication/catalog_state.h"

namespace nearcut {

inline constexpr std::string_view kSnapshotLogHeader = "nearcut catalog log version=1\n";

/// Passes the frames that lead from `earlier` to `state` to `write_frame`, until its first error.
[[nodiscard]] Status encode_log_frames(const CatalogState& earlier, const CatalogState& state,
                                       const std::function<Status(std::string)>& write_frame);

/// Accepts both forms. Of a log with a torn or damaged end, it returns the last complete state.
/// Fails like parse_catalog_snapshot().
[[nodiscard]] Result<CatalogState> parse_snapshot_file(std::string_view contents,
                                                       std::string_view source);

[[nodiscard]] Result<CatalogState> read_snapshot_state(const std::filesystem::path& path);
[[nodiscard]] Result<CatalogSnapshot> read_catalog_snapshot(const std::filesystem::path& path);

}  // namespace nearcut
