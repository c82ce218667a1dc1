#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "client/ingest/ingest.h"
#include "sources/swath/granule_series.h"

// Reads the metadata of the sources of an ingest, and reports the progress and the warnings.

namespace nearcut {

[[nodiscard]] Result<std::vector<std::filesystem::path>> find_ingest_paths(
    const IngestOptions& options);

/// `existing` is the dataset that a change continues, or nullptr.
[[nodiscard]] Result<SourceLayout> choose_source_layout(
    const IngestOptions& options, const std::vector<std::filesystem::path>& paths,
    const Dataset* existing);

[[nodiscard]] Result<GranuleSeries> scan_granules(const IngestOptions& options,
                                                  const std::vector<GranuleSource>& sources,
                                                  const Dataset* existing);

[[nodiscard]] Result<SourceSeries> scan_new_sources(
    const IngestOptions& options, const std::vector<std::filesystem::path>& paths);

/// `suffix` is the result of fetch_dataset_suffix().
[[nodiscard]] Result<SourceSeries> scan_added_sources(
    const Connection& connection, const IngestOptions& options,
    const std::vector<std::filesystem::path>& paths, const Dataset& suffix);

/// Returns the profile that the ingest would store, with its open questions, as TOML. Only a change
/// needs the cluster.
[[nodiscard]] Result<std::string> inspect_sources(const IngestOptions& options);

}  // namespace nearcut
