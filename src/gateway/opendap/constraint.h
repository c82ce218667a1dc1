#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/dataset_arrays.h"
#include "result/description.h"

namespace nearcut {

/// A hyperslab of a variable. It refers to a ResultDescription, which must outlive it.
struct DapArray {
  const ResultVariable* variable = nullptr;
  /// Null for a data variable.
  const ResultCoordinate* coordinate = nullptr;
  std::vector<IndexSlice> slices;
  /// Set instead of `coordinate` for an element of its `native_coordinates`.
  const ResultDescription* native_description = nullptr;

  /// Saturates at 2^53.
  [[nodiscard]] std::uint64_t get_element_count() const;
};

/// Returns the whole data variables of `description`, then its whole coordinates.
[[nodiscard]] std::vector<DapArray> list_dap_arrays(const ResultDescription& description);

/// Applies a URL-decoded DAP2 constraint expression, such as "sst[0][10:2:20][0:9],lat", to the
/// result of list_dap_arrays(), and keeps its order. An empty `expression` selects everything.
[[nodiscard]] Result<std::vector<DapArray>> apply_constraint(const std::vector<DapArray>& arrays,
                                                             std::string_view expression);

}  // namespace nearcut
