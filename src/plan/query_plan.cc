#include "plan/query_plan.h"

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "plan/baseline_extension.h"
#include "plan/binder.h"
#include "plan/chain_rules.h"
#include "plan/computation_id.h"
#include "plan/fusion.h"
#include "plan/implied_filters.h"
#include "plan/position_pruning.h"
#include "plan/predicate_pushdown.h"
#include "plan/query.h"
#include "plan/region_limit.h"
#include "plan/sources.h"
#include "plan/stage_planner.h"
#include "plan/tiling.h"

namespace nearcut {
namespace {

Status rewrite_query(BoundQuery& bound) {
  NEARCUT_RETURN_IF_ERROR(request_coverage_columns(bound));
  NEARCUT_RETURN_IF_ERROR(extend_to_baseline(bound));
  // Region masks apply to the unpadded grid, so padding is inserted after them.
  insert_region_masks(bound);
  insert_gap_padding(bound);
  prune_columns(bound);
  NEARCUT_RETURN_IF_ERROR(check_flag_order(bound));
  return check_averaged_directions(bound);
}

class Planner {
 public:
  Planner(const PlanCatalog& catalog, PinnedVersions requested_versions)
      : catalog_(catalog), requested_versions_(std::move(requested_versions)) {}

  Result<std::shared_ptr<const QueryPlan>> build_plan(std::string_view query_text, Json document) {
    NEARCUT_ASSIGN_OR_RETURN(const Query query, parse_query(document));
    plan_.query_text = query_text;
    plan_.uses_cache = query.uses_cache;
    NEARCUT_RETURN_IF_ERROR(request_dataset_version(query));
    NEARCUT_RETURN_IF_ERROR(plan_chain(query));
    push_down_predicates(plan_);
    fuse_stages(plan_);
    document = nullptr;
    NEARCUT_RETURN_IF_ERROR(check_memory(/*has_all_stages=*/true));
    NEARCUT_RETURN_IF_ERROR(check_cell_region_count(plan_));
    discount_unselected_cells(plan_);
    choose_tiling(plan_);
    plan_.computation_id = compute_computation_id(plan_);
    return std::make_shared<const QueryPlan>(std::move(plan_));
  }

 private:
  Status plan_chain(const Query& query) {
    const DatasetResolver resolver = std::bind_front(&Planner::resolve_dataset, this);
    BoundQuery bound;
    NEARCUT_RETURN_IF_ERROR(
        bind_query(query, std::bind_front(&Planner::resolve_filter, this), resolver, bound));
    NEARCUT_RETURN_IF_ERROR(rewrite_query(bound));
    NEARCUT_ASSIGN_OR_RETURN(const Schema source_schema, plan_sources(bound, plan_));
    NEARCUT_RETURN_IF_ERROR(plan_stages(
        bound, source_schema, resolver, [this] { return check_memory(/*has_all_stages=*/false); },
        plan_));
    return plan_result(query.floating_point_type, plan_);
  }

  Status check_memory(bool has_all_stages) const {
    return catalog_.check_memory ? catalog_.check_memory(plan_, has_all_stages) : Status();
  }

  Status request_dataset_version(const Query& query) {
    const std::string key = "dataset/" + query.dataset_name;
    if (query.dataset_version) {
      requested_versions_[key] = *query.dataset_version;
    } else if (!query.dataset_tag.empty() && !requested_versions_.contains(key)) {
      if (!catalog_.resolve_tag) {
        return make_error(ErrorCode::invalid_argument,
                          "query: 'version' is \"{:.80}\", but dataset '{}' has no tags",
                          query.dataset_tag, query.dataset_name);
      }
      NEARCUT_ASSIGN_OR_RETURN(requested_versions_[key],
                               catalog_.resolve_tag(query.dataset_name, query.dataset_tag));
    }
    return {};
  }

  std::optional<std::int64_t> get_requested_version(const std::string& key) const {
    const auto entry = requested_versions_.find(key);
    return entry == requested_versions_.end() ? std::nullopt : std::optional(entry->second);
  }

  Result<std::shared_ptr<const Dataset>> resolve_dataset(const std::string& name) {
    std::shared_ptr<const Dataset>& dataset = datasets_by_name_[name];
    if (!dataset) {
      const std::string key = "dataset/" + name;
      NEARCUT_ASSIGN_OR_RETURN(dataset, catalog_.resolve_dataset(name, get_requested_version(key)));
      plan_.pinned_versions[key] = dataset->version;
      plan_.datasets.push_back(dataset);
    }
    return dataset;
  }

  Result<FilterDefinition> resolve_filter(const std::string& name, JsonObjectReader& parameters) {
    std::vector<std::string> builtin_names;
    for (const FilterDefinition& definition : get_builtin_filters()) {
      if (definition.name == name) {
        return definition;
      }
      builtin_names.push_back(definition.name);
    }
    std::string registry_message;
    if (catalog_.resolve_filter) {
      const std::string key = "filter/" + name;
      const auto explicit_version = parameters.get_optional<std::int64_t>("version");
      auto definition = catalog_.resolve_filter(
          name, explicit_version ? explicit_version : get_requested_version(key));
      if (definition && !explicit_version) {
        requested_versions_[key] = plan_.pinned_versions[key] = definition->version;
      }
      if (definition || definition.error().code != ErrorCode::not_found) {
        return definition;
      }
      registry_message = "; " + definition.error().message;
    }
    return make_error(ErrorCode::invalid_argument, "unknown filter '{}'; built-in filters: {}{}",
                      name, join_names(builtin_names), registry_message);
  }

  const PlanCatalog& catalog_;
  PinnedVersions requested_versions_;
  std::map<std::string, std::shared_ptr<const Dataset>> datasets_by_name_;
  QueryPlan plan_;
};

}  // namespace

Result<std::shared_ptr<const QueryPlan>> plan_query(std::string_view query_text,
                                                    const PlanCatalog& catalog,
                                                    const PinnedVersions& pinned_versions) {
  if (query_text.size() > kMaxQueryBytes) {
    return make_error(ErrorCode::invalid_argument, "the query has {} bytes; the limit is {}",
                      query_text.size(), kMaxQueryBytes);
  }
  NEARCUT_ASSIGN_OR_RETURN(Json document, parse_json(query_text, "the query"));
  return Planner(catalog, pinned_versions).build_plan(query_text, std::move(document));
}

}  // namespace nearcut
