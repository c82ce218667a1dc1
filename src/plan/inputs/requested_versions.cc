#include "plan/inputs/requested_versions.h"

#include <algorithm>

#include "plan/inputs/named_input.h"
#include "plan/inputs/series_input.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxInputCount = 16;
constexpr int kMaxInputDepth = 2;

Status append_input_queries(const Query& query, int depth, std::size_t& input_count,
                            std::vector<Query>& queries) {
  for (const auto& [name, definition] : query.inputs) {
    if (++input_count > kMaxInputCount || depth > kMaxInputDepth) {
      return make_error(ErrorCode::invalid_argument,
                        "input '{}' exceeds the limits of {} inputs in all, nested {} deep", name,
                        kMaxInputCount, kMaxInputDepth);
    }
    if (!is_series_definition(*definition)) {
      NEARCUT_ASSIGN_OR_RETURN(
          Query input, parse_query(*definition).map_error(std::bind_front(add_input_name, name)));
      NEARCUT_RETURN_IF_ERROR(append_input_queries(input, depth + 1, input_count, queries));
      queries.push_back(std::move(input));
    }
  }
  return {};
}

bool states_version(const Query& query) {
  return query.dataset_version || !query.dataset_tag.empty();
}

Result<std::int64_t> resolve_version(const Query& query, const PlanCatalog& catalog) {
  if (query.dataset_version) {
    return *query.dataset_version;
  }
  if (!catalog.resolve_tag) {
    return make_error(ErrorCode::invalid_argument,
                      "query: 'version' is \"{:.80}\", but dataset '{}' has no tags",
                      query.dataset_tag, query.dataset_name);
  }
  return catalog.resolve_tag(query.dataset_name, query.dataset_tag);
}

}  // namespace

Status add_requested_versions(const Query& query, const PlanCatalog& catalog,
                              PinnedVersions& versions) {
  std::vector<Query> queries;
  std::size_t input_count = 0;
  NEARCUT_RETURN_IF_ERROR(append_input_queries(query, /*depth=*/1, input_count, queries));
  queries.push_back(query);
  const PinnedVersions pinned = versions;
  for (const Query& part : queries) {
    const std::string key = "dataset/" + part.dataset_name;
    if (!states_version(part) || (pinned.contains(key) && !part.dataset_version)) {
      continue;
    }
    NEARCUT_ASSIGN_OR_RETURN(const std::int64_t version, resolve_version(part, catalog));
    // An input without a version follows that of the whole query, but no other input's.
    const bool is_stated_for_all =
        (query.dataset_name == part.dataset_name && states_version(query)) ||
        std::ranges::all_of(queries, [&](const Query& other) {
          return other.dataset_name != part.dataset_name || states_version(other);
        });
    if (!pinned.contains(key) &&
        (!is_stated_for_all || versions.try_emplace(key, version).first->second != version)) {
      return make_error(ErrorCode::invalid_argument,
                        "a query and its inputs read one version of dataset '{}', but only some of "
                        "them state version {}; state the same 'version' in all",
                        part.dataset_name, version);
    }
    versions[key] = version;
  }
  return {};
}

}  // namespace nearcut
