#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace nearcut {

/// How a saved dataset was computed.
struct Provenance {
  std::string query_text;
  /// See QueryPlan::pinned_versions.
  std::map<std::string, std::int64_t> pinned_versions;
  std::string computation_id;
  /// The datasets that the query has read, and those from which they were computed. Sorted.
  std::vector<std::string> input_names;
};

}  // namespace nearcut
