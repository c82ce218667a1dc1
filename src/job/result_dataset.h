#pragma once

#include <cstdint>
#include <string>

#include "plan/query_plan.h"

namespace nearcut {

enum class ResultUse : std::uint8_t {
  /// It is read whole, and never changed.
  download,
  /// It has shallow time segments, so that a refresh replaces little more than the changed steps.
  dataset,
};

/// Describes a dataset that holds the result of `plan`, with the same cell indices, variable
/// indices and types. A query of the whole dataset returns the same bits. It has one extent; the
/// ingest attempt replaces its uuid and generation.
[[nodiscard]] Result<Dataset> make_result_dataset(const QueryPlan& plan, std::string name,
                                                  ResultUse use);

/// Sets the provenance and the attributes of `dataset`. They name the inputs of `plan`, and the
/// given query and computation, of whose result that of `plan` may be a part.
[[nodiscard]] Status set_provenance(const QueryPlan& plan, const std::string& query_text,
                                    const std::string& computation_id, Dataset& dataset);

}  // namespace nearcut
