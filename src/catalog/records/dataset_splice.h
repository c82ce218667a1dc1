#pragma once

#include <optional>
#include <string>
#include <vector>

#include "grid/dataset.h"

// Derives one version of a dataset from another, without I/O. See journal/design/corrections.md.

namespace nearcut {

struct DatasetChange {
  /// The steps of its last extent replace those with equal times, or are inserted. Its variables
  /// begin with those of the base. One that has no shards in that extent keeps its values.
  std::optional<Dataset> source;
  /// Ascending time indices of the base, none of which the source has.
  std::vector<IndexRange> removed_steps;
};

struct SplicedDataset {
  Dataset dataset;
  /// The time indices that the uploaded shards state. They hold the source's steps consecutively.
  IndexRange upload_time;
  /// The time indices of those steps in `dataset`, ascending.
  std::vector<IndexRange> uploaded_steps;
  /// No earlier segment has changed.
  std::int64_t first_time_index = 0;
  bool discards_data = false;
  /// True if the change only adds steps after the last one.
  bool is_append = false;
  /// True if a step of the base has other time bounds now.
  bool has_corrected_bounds = false;
};

/// Returns whether splice_dataset() needs no more of the base than `suffix`, which has its last
/// segment.
[[nodiscard]] bool can_splice_suffix(const Dataset& suffix, const DatasetChange& change);

/// Applies a change that validate_change() accepts. The result uses the uploaded shards, of
/// `generation`, where they are a whole segment or the tail of an incomplete last one. Every other
/// changed segment gets one extent for which is_rewritten_by() holds.
[[nodiscard]] SplicedDataset splice_dataset(Dataset base, const DatasetChange& change,
                                            const std::string& generation);

/// Returns whether the commit of attempt `generation` builds the shards of `extent` from others.
[[nodiscard]] bool is_rewritten_by(const TimeExtent& extent, const std::string& generation);

/// Gives `dataset` the added variables, wider types and attributes of `variables`. Its shards and
/// decoded values stay as they are.
void adopt_variables(Dataset& dataset, const std::vector<DatasetVariable>& variables);

/// Keeps the first `step_count` steps. The last extent then still spans its last shard, which may
/// hold later steps.
void truncate_dataset(Dataset& dataset, std::int64_t step_count);

}  // namespace nearcut
