#include "result/statistics.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

namespace nearcut {
namespace {

constexpr auto kPlanKeys =
    std::to_array<std::string_view>({"segment_count", "result_segment_count", "selected_bytes",
                                     "chunk_bytes", "estimated_input_bytes"});

void add_member(const std::string& key, Json& total, const Json& part) {
  if (key == "placement" && !total.is_null() && !part.is_null() && total != part) {
    total = "both";
  } else if (total.is_null() || std::ranges::count(kPlanKeys, key) == 0) {
    add_statistics(total, part);
  }
}

void add_elements(Json& total, const Json& part) {
  for (std::size_t index = 0; index < part.size(); ++index) {
    const Json& element = part[index];
    const auto has_same_node = [&](const Json& other) {
      return other.contains("node") && other["node"] == element["node"];
    };
    const std::size_t total_index =
        element.contains("node")
            ? std::find_if(total.begin(), total.end(), has_same_node) - total.begin()
            : index;
    add_statistics(total[total_index], element);
  }
}

}  // namespace

void add_statistics(Json& total, const Json& part) {
  if (total.is_null()) {
    total = part;
  } else if (total.is_number_integer() && part.is_number_integer()) {
    total = total.get<std::uint64_t>() + part.get<std::uint64_t>();
  } else if (total.is_number() && part.is_number()) {
    total = total.get<double>() + part.get<double>();
  } else if (total.is_array() && part.is_array()) {
    add_elements(total, part);
  } else if (total.is_object() && part.is_object()) {
    for (const auto& [key, value] : part.items()) {
      add_member(key, total[key], value);
    }
  }
}

}  // namespace nearcut
