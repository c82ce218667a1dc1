#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sources/series/source_series.h"
#include "stream/region_reader.h"

namespace nearcut {

/// The stored values of local source files, in memory.
struct LocalDataset {
  std::shared_ptr<const Dataset> dataset;
  /// One dense (time, level, lat, lon) array per variable.
  std::vector<std::vector<std::byte>> arrays;
};

/// `path_arguments` are those of find_source_paths().
[[nodiscard]] Result<LocalDataset> read_local_dataset(
    const std::string& name, const std::vector<std::string>& path_arguments,
    const SeriesOptions& options, const std::optional<BlockShape>& segment_shape);

/// Both arguments must outlive the reader.
[[nodiscard]] std::unique_ptr<RegionReader> create_local_reader(const LocalDataset& local,
                                                                const ScanRequest& scan);

}  // namespace nearcut
