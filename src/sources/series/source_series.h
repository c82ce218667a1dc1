#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "sources/cf/cf_file.h"
#include "sources/profile/open_question.h"
#include "sources/series/source_stamp.h"

namespace nearcut {

inline constexpr std::int32_t kNoSourceFile = -1;

struct SourceFile {
  std::string path;
  /// From before the file was first read.
  SourceStamp stamp;
};

struct SeriesOptions {
  /// Its profile has only the fields that the user gave, which change the stored profile.
  CfOptions cf_options;
  /// True if that profile is complete, so that the stored one does not apply.
  bool replaces_stored_profile = false;
  /// True to list the open questions of all files, instead of refusing the first file with any.
  bool collects_questions = false;
};

/// Source files that form one dataset. Holds no file open.
struct SourceSeries {
  /// Has no extents, and a name, uuid, version and layout only if it continues an existing dataset.
  /// The packings are those of the files.
  Dataset dataset;
  std::vector<SourceFile> files;
  /// For each variable and element of `dataset.grid.time`, an index into `files`. It is
  /// kNoSourceFile where no file has the values.
  std::vector<std::vector<std::int32_t>> file_indices;
  /// For each element of `dataset.grid.time`, whether the existing dataset has it.
  std::vector<bool> is_step_stored;
  /// The existing dataset has this many of the first variables.
  std::size_t stored_variable_count = 0;
  /// For each variable, whether `options` exclude it, so that existing steps keep its values.
  std::vector<bool> is_variable_kept;
  /// The variables of the files that were not loaded only because the existing dataset lacks them.
  std::set<std::string> unloaded_names;
  /// Is set if a file has only `unloaded_names`. The series is then incomplete: the caller must
  /// scan again with those names, or return this error.
  std::optional<Error> skipped_file_error;
  /// Has the profile that applies.
  CfOptions options;
  /// Empty unless SeriesOptions::collects_questions is set.
  std::vector<OpenQuestion> open_questions;
  /// The decompressed size of the largest source chunk.
  std::size_t max_chunk_bytes = 0;
  std::vector<std::string> warnings;
};

/// The dataset that a series continues.
struct ExistingDataset {
  /// May omit early steps.
  Dataset suffix;
  /// Is called only if a source has a step before those of `suffix`, or `suffix` is very short.
  std::function<Result<Dataset>()> load_all_steps;
};

/// Reads the metadata of all `paths` and orders their time steps. The earliest file defines the
/// grid, unless the series continues `existing_dataset`. Its steps are then part of the series, and
/// keep their times and bounds.
///
/// Every error names the file: one that is unreadable, repeats a time step, lacks a variable,
/// raises an open question, or conflicts with the others.
[[nodiscard]] Result<SourceSeries> scan_source_series(
    const std::vector<std::filesystem::path>& paths, const SeriesOptions& options,
    std::optional<ExistingDataset> existing_dataset = std::nullopt,
    const std::function<void(std::size_t scanned_count)>& report_progress = {});

/// Keeps the attributes on which all files agree, and the distinct values of those that a user of
/// the data must cite.
void merge_global_attributes(const Attributes& attributes, Attributes& merged);

/// Returns a file that has element `step_index` of the time axis, or kNoSourceFile.
[[nodiscard]] std::int32_t find_step_file(const SourceSeries& series, std::int64_t step_index);

/// Opens a file of the series, aligned to its grid, and checks that it has not changed.
[[nodiscard]] Result<CfFile> open_series_file(const SourceSeries& series, std::int32_t file_index);

/// Returns ErrorCode::failed_precondition if the stamp of `file` has changed.
[[nodiscard]] Status check_source_unchanged(const SourceFile& file);

/// Prefixes the message of `error` with the path of `file`.
[[nodiscard]] Error add_source_path(const SourceFile& file, Error error);

}  // namespace nearcut
