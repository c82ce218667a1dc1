#pragma once

#include <span>
#include <vector>

#include "sources/swath/granule_series.h"

// Decides which granules an ingest stores, so that none counts twice.

namespace nearcut {

/// Returns whether two files may hold the same observations, perhaps in different versions: they
/// are not from different platforms or instruments, and share over half of the time of the shorter
/// one and a quarter of the cells of the smaller one.
[[nodiscard]] bool are_same_granule(const GranuleIdentity& left, const GranuleIdentity& right);

/// What happens to a granule that the dataset has with other values.
enum class GranuleConflictRule : std::uint8_t { refuse, keep_stored, replace };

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
};

/// `summaries` has one element per source. `existing` is null, or has all its steps.
[[nodiscard]] Result<GranuleChange> plan_granule_change(const GranuleSeries& series,
                                                        std::span<const GranuleSummary> summaries,
                                                        const Dataset* existing,
                                                        GranuleConflictRule rule);

}  // namespace nearcut
