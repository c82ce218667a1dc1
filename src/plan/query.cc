#include "plan/query.h"

#include <algorithm>
#include <cctype>
#include <cstdlib>
#include <nlohmann/json.hpp>

#include "filters/time/time_axis.h"
#include "grid/tag_name.h"

namespace nearcut {
namespace {

/// A single value is both bounds.
std::optional<std::array<double, 2>> read_bounds(JsonObjectReader& reader, std::string_view key) {
  const auto values = reader.get_optional<std::vector<double>>(key);
  if (!values) {
    return std::nullopt;
  }
  if (values->empty() || values->size() > 2) {
    reader.record_error(fmt::format("'{}' has {} bounds; expected 2", key, values->size()));
    return std::nullopt;
  }
  return std::array{values->front(), values->back()};
}

Result<Box> parse_box(const Json& object) {
  JsonObjectReader reader(object, "box");
  Box box{.time = read_date_bounds(reader, "time"),
          .level = read_bounds(reader, "level"),
          .lat = read_bounds(reader, "lat"),
          .lon = read_bounds(reader, "lon")};
  std::vector kinds(kResultAxisKinds.begin(), kResultAxisKinds.end());
  kinds.insert(kinds.end(), {AxisKind::y, AxisKind::x});
  for (const AxisKind kind : kinds) {
    if (const auto bounds = read_bounds(reader, get_axis_name(kind))) {
      box.result_axes[kind] = *bounds;
    }
  }
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  return box;
}

std::vector<const Json*> read_filters(JsonObjectReader& reader) {
  std::vector<const Json*> filters;
  const Json* member = reader.find_member("filters");
  if (member == nullptr) {
    return filters;
  }
  if (!member->is_array()) {
    reader.record_error(
        fmt::format("'filters' is {:.80}; expected an array", format_json(*member)));
  } else if (member->size() > kMaxFilterCount) {
    reader.record_error(
        fmt::format("'filters' has {} elements; the limit is {}", member->size(), kMaxFilterCount));
  } else {
    for (const Json& filter : *member) {
      filters.push_back(&filter);
    }
  }
  return filters;
}

std::map<std::string, const Json*> read_inputs(JsonObjectReader& reader) {
  constexpr std::size_t kMaxNameLength = 64;
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '_';
  };
  std::map<std::string, const Json*> inputs;
  const Json* member = reader.find_member("inputs");
  if (member == nullptr) {
    return inputs;
  }
  if (!member->is_object()) {
    reader.record_error(
        fmt::format("'inputs' is {:.80}; expected an object", format_json(*member)));
    return inputs;
  }
  for (const auto& [name, definition] : member->items()) {
    if (name.size() > kMaxNameLength || std::isalpha(static_cast<unsigned char>(name[0])) == 0 ||
        !std::ranges::all_of(name, is_name_character)) {
      reader.record_error(fmt::format(
          "the name of input '{:.80}' must start with a letter, and consist of at most {} letters, "
          "digits and underscores",
          name, kMaxNameLength));
    }
    inputs[name] = &definition;
  }
  return inputs;
}

/// Lets tests and benchmarks change the default on all nodes of a cluster, whatever its clients.
bool is_cache_used_by_default() {
  const char* value = std::getenv("NEARCUT_DEFAULT_CACHE");
  return value == nullptr || std::string_view(value) != "false";
}

}  // namespace

Status check_variable_count(std::string_view filter_name, std::size_t variable_count) {
  if (variable_count > kMaxVariableCount) {
    return make_error(ErrorCode::invalid_argument,
                      "filter '{}' outputs {} variables; the limit is {}", filter_name,
                      variable_count, kMaxVariableCount);
  }
  return {};
}

Result<Query> parse_query(const Json& document) {
  JsonObjectReader reader(document, "query");
  Query query;
  query.dataset_name = reader.get_required<std::string>("dataset");
  if (const Json* version = reader.find_member("version");
      version != nullptr && version->is_string() &&
      is_tag_name(version->get_ref<const std::string&>())) {
    query.dataset_tag = version->get<std::string>();
  } else {
    query.dataset_version = reader.get_optional<std::int64_t>("version");
  }
  if (auto names = reader.get_optional<std::vector<std::string>>("variables")) {
    if (names->empty() || names->size() > kMaxVariableCount) {
      reader.record_error(fmt::format("'variables' has {} elements; expected 1 to {}",
                                      names->size(), kMaxVariableCount));
    }
    query.variable_names = *std::move(names);
  }
  const Json* box = reader.find_member("box");
  query.inputs = read_inputs(reader);
  query.filters = read_filters(reader);
  if (const auto type_name = reader.get_choice("dtype", {"float32", "float64"})) {
    query.floating_point_type = *parse_data_type(*type_name);
  }
  query.uses_cache = reader.get_optional<bool>("cache").value_or(is_cache_used_by_default());
  // Users write no counts, so errors do not list them among the valid keys.
  if (document.contains(kPixelCountsKey)) {
    query.pixel_counts = reader.get_optional<std::vector<std::int64_t>>(kPixelCountsKey);
  }
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  if (box != nullptr) {
    NEARCUT_ASSIGN_OR_RETURN(query.box, parse_box(*box));
  }
  return query;
}

}  // namespace nearcut
