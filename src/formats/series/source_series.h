#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "formats/cf/cf_file.h"

namespace nearcut {

inline constexpr std::int32_t kNoSourceFile = -1;

struct SourceFile {
  std::string path;
  /// The result of compute_source_signature() before the file was first read.
  std::string signature;
};

/// Source files that form one dataset. Holds no file open.
struct SourceSeries {
  /// Has a name and a layout only if it continues an existing dataset.
  Dataset dataset;
  std::vector<SourceFile> files;
  /// For each variable and element of `dataset.grid.time`, an index into `files`. It is
  /// kNoSourceFile for a step that only the existing dataset has.
  std::vector<std::vector<std::int32_t>> file_indices;
  CfOptions options;
  /// The decompressed size of the largest source chunk.
  std::size_t max_chunk_bytes = 0;
  std::vector<std::string> warnings;
};

/// The dataset that a series continues.
struct ExistingDataset {
  /// May omit early steps.
  Dataset suffix;
  /// Is called only if a source has a step before those of `suffix`.
  std::function<Result<Dataset>()> load_all_steps;
};

/// Reads the metadata of all `paths` and orders their time steps. The earliest file defines the
/// grid, unless the series continues `existing_dataset`. A step that the existing dataset has keeps
/// its metadata; other steps must follow its last one.
///
/// Every error names the file: one that is unreadable, repeats a time step, lacks a variable, or
/// conflicts with the others.
[[nodiscard]] Result<SourceSeries> scan_source_series(
    const std::vector<std::filesystem::path>& paths, const CfOptions& options,
    std::optional<ExistingDataset> existing_dataset = std::nullopt,
    const std::function<void(std::size_t scanned_count)>& report_progress = {});

/// Returns the index of the element of `times` (sorted, not empty) that is nearest to `time_value`.
/// The times of a file may differ from those of its series by rounding errors.
[[nodiscard]] std::int64_t find_nearest_step(const std::vector<double>& times, double time_value);

/// Opens a file of the series, aligned to its grid, and checks that it has not changed.
[[nodiscard]] Result<CfFile> open_series_file(const SourceSeries& series, std::int32_t file_index);

/// Returns ErrorCode::failed_precondition if the signature of `file` has changed.
[[nodiscard]] Status check_source_unchanged(const SourceFile& file);

/// Prefixes the message of `error` with the path of `file`.
[[nodiscard]] Error add_source_path(const SourceFile& file, Error error);

}  // namespace nearcut
