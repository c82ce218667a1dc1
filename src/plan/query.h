#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/json.h"
#include "grid/box.h"

namespace nearcut {

inline constexpr std::size_t kMaxQueryBytes = 4 * kMebibyte;
inline constexpr std::size_t kMaxFilterCount = 32;
inline constexpr std::size_t kMaxVariableCount = 256;
inline constexpr std::string_view kPixelCountsKey = "pixel_counts";

/// A query's syntax, before any name is resolved.
struct Query {
  std::string dataset_name;
  std::optional<std::int64_t> dataset_version;
  /// Empty unless `version` is the name of a tag.
  std::string dataset_tag;
  /// Empty if the query omits them.
  std::vector<std::string> variable_names;
  Box box;
  /// Refer to the parsed document.
  std::vector<const Json*> filters;
  std::map<std::string, const Json*> inputs;
  std::optional<DataType> floating_point_type;
  /// See QueryPlan::uses_cache.
  bool uses_cache = true;
  /// The gateway adds these to a query whose result is the pixels of a swath. With none, the result
  /// is the counts themselves. See filters/swath/list_pixels.h.
  std::optional<std::vector<std::int64_t>> pixel_counts;
};

/// Returns ErrorCode::invalid_argument if the output of a filter exceeds kMaxVariableCount.
[[nodiscard]] Status check_variable_count(std::string_view filter_name, std::size_t variable_count);

[[nodiscard]] Result<Query> parse_query(const Json& document);

}  // namespace nearcut
