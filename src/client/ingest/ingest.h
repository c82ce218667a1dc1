#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/connection.h"
#include "sources/series/source_series.h"
#include "sources/swath/coincidence_rule.h"

namespace nearcut {

enum class IngestMode : std::uint8_t {
  /// Replaces an existing dataset only if validate_replacement() accepts the sources.
  create,
  replace,
  /// Steps that the dataset already has must have the same values in the sources, and others must
  /// follow its last one.
  append,
  /// Steps that the dataset already has are not read. Others are inserted wherever they belong.
  append_new_steps,
  /// Steps that the dataset already has are replaced.
  update,
};

[[nodiscard]] inline bool is_change_mode(IngestMode mode) {
  return mode != IngestMode::create && mode != IngestMode::replace;
}

struct IngestOptions {
  std::string dataset_name;
  /// The arguments of find_source_paths().
  std::vector<std::string> path_arguments;
  IngestMode mode = IngestMode::create;
  SeriesOptions series_options;
  CoincidenceRule coincidence_rule = CoincidenceRule::refuse;
  std::optional<BlockShape> segment_shape;
  /// The argument of choose_quality_variable().
  std::optional<std::string> quality_variable;
  /// See BeginIngestRequest.
  std::int64_t replica_count = 0;
  std::size_t memory_bytes = kGibibyte;
  /// The most threads that read at once. The default is one per processor.
  std::optional<std::int64_t> max_reader_count;
  /// Several hosts can each upload one part of the segments. The index starts at 0.
  std::int64_t part_index = 0;
  std::int64_t part_count = 1;
  /// These are called by one thread at a time.
  std::function<void(double fraction, std::string_view text)> report_progress;
  std::function<void(std::string_view message)> report_warning;
  /// See IngestRequest::confirm_replacement.
  std::function<Status()> confirm_replacement;
  /// Is called instead in an update that replaces time steps or granules, which `noun` names.
  std::function<Status(std::int64_t replaced_count, std::string_view noun)> confirm_update;
};

struct PixelCounts {
  std::int64_t stored = 0;
  /// The cells of the granules that are not stored.
  std::int64_t without_position = 0;
  std::int64_t without_time = 0;
  /// The pixels of scan lines that an adjacent granule stores.
  std::int64_t repeated = 0;
};

/// For a swath, the counts of steps are those of granules, and new ones include replacements.
struct IngestSummary {
  /// The version that holds the sources, or 0 while other parts are missing.
  std::int64_t version = 0;
  std::int64_t missing_shard_count = 0;
  std::size_t file_count = 0;
  std::vector<std::string> variable_names;
  std::int64_t new_step_count = 0;
  std::int64_t replaced_step_count = 0;
  /// The steps of the sources that the dataset had, and that stay as they are.
  std::int64_t existing_step_count = 0;
  std::int64_t uploaded_segment_count = 0;
  /// The segments that an interrupted ingest had already stored.
  std::int64_t reused_segment_count = 0;
  /// Before compression.
  std::uint64_t uploaded_bytes = 0;
  std::uint64_t spill_file_bytes = 0;
  /// Only for a swath.
  std::optional<PixelCounts> pixels;
};

/// Stores NetCDF and Zarr sources as a new version of a dataset. After an error or a crash, the
/// dataset is unchanged, and the same call continues the work if the sources are unchanged too.
[[nodiscard]] Result<IngestSummary> ingest_sources(const Connection& connection,
                                                   const IngestOptions& options);

}  // namespace nearcut
