#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "grid/dataset.h"
#include "result/description.h"

// A dataset as arrays that clients address by index, as they do over OPeNDAP and Zarr.

namespace nearcut {

struct QueryPlan;

/// The indices first, first + stride, ... of one dimension.
struct IndexSlice {
  std::int64_t first = 0;
  std::int64_t stride = 1;
  std::int64_t count = 1;

  [[nodiscard]] std::int64_t get_index(std::int64_t position) const {
    return first + position * stride;
  }
  bool operator==(const IndexSlice&) const = default;
};

/// Describes the result of a query without a box or filters, with the dataset's own attributes.
[[nodiscard]] Result<ResultDescription> describe_whole_dataset(
    const std::shared_ptr<const Dataset>& dataset);

/// Returns the query that reads a variable at `slices`, one for each dimension of `dataset`.
[[nodiscard]] std::string format_hyperslab_query(const Dataset& dataset,
                                                 const std::string& variable_name,
                                                 std::span<const IndexSlice> slices);

/// Returns ErrorCode::not_found if `plan` reads another dataset than that with `expected_uuid`.
[[nodiscard]] Status check_planned_dataset(const QueryPlan& plan, const std::string& expected_uuid);

}  // namespace nearcut
