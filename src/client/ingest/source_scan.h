#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "client/ingest/ingest.h"

// Reads the metadata of the sources of an ingest, and reports the progress and the warnings.

namespace nearcut {

[[nodiscard]] Result<std::vector<std::filesystem::path>> find_ingest_paths(
    const IngestOptions& options);

[[nodiscard]] Result<SourceSeries> scan_new_sources(
    const IngestOptions& options, const std::vector<std::filesystem::path>& paths);

/// `suffix` is the result of fetch_dataset_suffix().
[[nodiscard]] Result<SourceSeries> scan_added_sources(
    const Connection& connection, const IngestOptions& options,
    const std::vector<std::filesystem::path>& paths, const Dataset& suffix);

/// These return the profile that the ingest would store, with its open questions, as TOML.
[[nodiscard]] Result<std::string> inspect_new_sources(const IngestOptions& options);
[[nodiscard]] Result<std::string> inspect_added_sources(const Connection& connection,
                                                        const IngestOptions& options);

}  // namespace nearcut
