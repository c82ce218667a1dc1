#pragma once

#include <string>
#include <vector>

#include "plan/query.h"
#include "plan/query_plan.h"

namespace nearcut {

struct SourceVariableRequest {
  /// The names that any filter mentions.
  std::vector<std::string> referenced_names;
  /// Whether the flag variables among them are outputs of a query that omits "variables".
  bool outputs_referenced_flags = true;
  /// Whether a filter averages all variables. Only "variables" then makes a flag variable an
  /// output.
  bool averages_variables = false;
};

/// Sets the sources of `plan` and their sizes, and returns the schema of stream 0.
[[nodiscard]] Result<Schema> plan_sources(const Query& query, const SourceVariableRequest& request,
                                          const DatasetResolver& resolve_dataset, QueryPlan& plan);

[[nodiscard]] std::vector<std::string> get_variable_names(const Schema& schema);
[[nodiscard]] std::vector<std::string> get_stored_variable_names(const Dataset& dataset);

/// Returns the indices of the `variable_names` that `reference` needs: the variable itself, or
/// else those of which it may be a statistic, as "sst_mean" is of "sst".
[[nodiscard]] std::vector<std::size_t> find_referenced_variables(
    const std::vector<std::string>& variable_names, const std::string& reference);

/// Converts a region of stream 0 to indices of the source's dataset. `lon.begin` is on the axis.
[[nodiscard]] Region to_dataset_region(const Source& source, const Region& stream_region);

/// Returns the indices of the blocks of `shape` that `dataset_region` touches. Longitude indices
/// continue to increase where the region wraps.
[[nodiscard]] Region get_touched_blocks(const Dataset& dataset, const BlockShape& shape,
                                        const Region& dataset_region);

/// Returns the uncompressed bytes of the chunks of all `sources` that `stream_region` touches.
[[nodiscard]] std::uint64_t get_chunk_bytes(const std::vector<Source>& sources,
                                            const Region& stream_region);

/// Returns the bytes of one cell over all columns.
[[nodiscard]] std::size_t get_cell_bytes(const Schema& schema);

}  // namespace nearcut
