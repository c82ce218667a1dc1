#pragma once

#include <functional>

#include "sources/series/source_series.h"
#include "sources/swath/page_reader.h"
#include "sources/swath/swath_layout.h"

namespace nearcut {

struct GranuleSource {
  /// A generated granule has only a name in `path`, and a signature.
  SourceFile file;
  /// Thread-safe. Empty for a file.
  std::function<ArraySource()> generate_arrays;
};

[[nodiscard]] Result<std::vector<GranuleSource>> list_granule_files(
    const std::vector<std::filesystem::path>& paths);

/// Returns ErrorCode::failed_precondition if a file has changed since it was listed.
[[nodiscard]] Status check_granule_unchanged(const GranuleSource& source);

/// Granules whose metadata agree. Holds no file open.
struct GranuleSeries {
  std::vector<GranuleSource> sources;
  /// One per source.
  std::vector<GranuleShape> shapes;
  /// Has no time steps, and arbitrary packings. A new dataset has no layout or horizontal axes
  /// either.
  Dataset dataset;
  /// Has the profile that applies, and names all variables.
  CfOptions options;
  std::vector<OpenQuestion> open_questions;
  /// The decompressed size of the largest source chunk.
  std::size_t max_chunk_bytes = 0;
  std::vector<std::string> warnings;
};

/// Like scan_source_series(). The first granule or the `existing` dataset, which may be null,
/// decides the variables.
[[nodiscard]] Result<GranuleSeries> scan_granule_series(
    std::vector<GranuleSource> sources, const SeriesOptions& options, const Dataset* existing,
    const std::function<void(std::size_t scanned_count)>& report_progress);

/// Its arrays are the variables of the dataset. Errors name the file.
[[nodiscard]] Result<Granule> open_granule(const GranuleSeries& series, std::size_t source_index);

/// What the metadata of a dataset need of the values of a granule.
struct GranuleSummary {
  /// Only those with pixels, in the order of list_page_origins().
  std::vector<GranulePage> pages;
  /// One per variable.
  std::vector<Packing> packings;
  DroppedCells dropped;
  /// The pixels outside GranuleIdentity::stored_lines.
  std::int64_t repeated_pixel_count = 0;
};

/// Reads all values of a granule. `reader` has the dataset of `series`, with its layout.
[[nodiscard]] Result<GranuleSummary> summarize_granule(const GranuleSeries& series,
                                                       std::size_t source_index,
                                                       PageReader& reader);

/// Makes `summary`, which has pages, that of the stored lines of `identity`.
[[nodiscard]] Status restrict_summary(const GranuleSeries& series, std::size_t source_index,
                                      GranuleIdentity identity, GranuleSummary& summary);

}  // namespace nearcut
