#pragma once

#include <span>
#include <vector>

#include "sources/swath/coincidence_rule.h"
#include "sources/swath/granule_series.h"

// Decides which granules an ingest stores, so that none counts twice.

namespace nearcut {

/// What happens to a granule that the dataset has with other values.
enum class GranuleConflictRule : std::uint8_t { refuse, keep_stored, replace };

struct GranuleChangeOptions {
  GranuleConflictRule conflict_rule = GranuleConflictRule::refuse;
  CoincidenceRule coincidence_rule = CoincidenceRule::refuse;
  /// Calls a function that reads a granule for each index below `count`, perhaps in parallel.
  std::function<Status(std::size_t count, const std::function<Status(std::size_t)>&)> run_loop;
};

struct GranuleChange {
  /// The dataset of the series, with the pages to upload as its time steps. It may have none.
  Dataset dataset;
  /// For each of those steps, an index into GranuleSeries::sources.
  std::vector<std::size_t> source_indices;
  /// The steps of the existing dataset that are discarded without a step of the same time.
  std::vector<IndexRange> removed_steps;
  std::int64_t new_granule_count = 0;
  /// The granules of the existing dataset that are discarded.
  std::int64_t replaced_granule_count = 0;
  /// The sources that the dataset has already, or that repeat another source.
  std::int64_t skipped_granule_count = 0;
  /// Of the stored granules, and of those without any pixel.
  DroppedCells dropped;
  std::int64_t repeated_pixel_count = 0;
};

/// `summaries` has one element per source, and loses the scan lines that other granules store.
/// `existing` is null, or has all its steps.
[[nodiscard]] Result<GranuleChange> plan_granule_change(const GranuleSeries& series,
                                                        std::span<GranuleSummary> summaries,
                                                        const Dataset* existing,
                                                        const GranuleChangeOptions& options);

}  // namespace nearcut
