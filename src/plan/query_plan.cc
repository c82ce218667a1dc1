#include "plan/query_plan.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "plan/baseline_extension.h"
#include "plan/binder.h"
#include "plan/chain_rules.h"
#include "plan/computation_id.h"
#include "plan/fusion.h"
#include "plan/geometry_filters.h"
#include "plan/implied_filters.h"
#include "plan/inputs/named_input.h"
#include "plan/inputs/requested_versions.h"
#include "plan/position_pruning.h"
#include "plan/predicate_pushdown.h"
#include "plan/query.h"
#include "plan/region_limit.h"
#include "plan/sources.h"
#include "plan/stage_planner.h"
#include "plan/tiling.h"

namespace nearcut {
namespace {

/// The built-in filters whose names release 0.2.0 let users register, and which accept the numbers
/// that are all the parameters of a registered filter. Other new filters refuse such a call.
constexpr std::array<std::string_view, 3> kAmbiguousFilterNames = {"find_level", "reduce_levels",
                                                                   "rolling_sum"};

Status rewrite_query(BoundQuery& bound) {
  NEARCUT_RETURN_IF_ERROR(request_coverage_columns(bound));
  NEARCUT_RETURN_IF_ERROR(extend_to_baseline(bound));
  insert_geometry_filters(bound);
  // Region masks apply to the unpadded grid, so padding is inserted after them.
  insert_region_masks(bound);
  insert_gap_padding(bound);
  prune_columns(bound);
  NEARCUT_RETURN_IF_ERROR(check_flag_order(bound));
  return check_averaged_directions(bound);
}

/// Completes a plan that has its stages. Without `is_tiled`, it has no tasks.
Status finish_plan(QueryPlan& plan, bool is_tiled) {
  NEARCUT_RETURN_IF_ERROR(check_cell_region_count(plan));
  discount_unselected_cells(plan);
  if (is_tiled) {
    choose_tiling(plan);
  } else {
    set_merge_stage(plan, std::nullopt);
  }
  plan.computation_id = compute_computation_id(plan);
  return {};
}

class Planner {
 public:
  /// `parent` is the planner of the query of which this one's is a named input, or null.
  Planner(const PlanCatalog& catalog, PinnedVersions requested_versions, Planner* parent = nullptr)
      : catalog_(catalog),
        requested_versions_(std::move(requested_versions)),
        parent_(parent),
        has_earlier_plan_(parent != nullptr ? parent->has_earlier_plan_
                                            : !requested_versions_.empty()) {}

  /// Returns a plan for finish_plan().
  Result<QueryPlan> plan_text(std::string_view query_text) {
    NEARCUT_ASSIGN_OR_RETURN(const Json document, parse_json(query_text, "the query"));
    NEARCUT_ASSIGN_OR_RETURN(const Query query, parse_query(document));
    plan_.query_text = query_text;
    plan_.uses_cache = query.uses_cache;
    NEARCUT_RETURN_IF_ERROR(add_requested_versions(query, catalog_, requested_versions_));
    NEARCUT_RETURN_IF_ERROR(plan_chain(query));
    push_down_predicates(plan_);
    fuse_stages(plan_);
    return std::move(plan_);
  }

 private:
  Status plan_chain(const Query& query) {
    const DatasetResolver resolver = std::bind_front(&Planner::resolve_dataset, this);
    const InputContext context{
        [this](const std::string& text) {
          return Planner(catalog_, requested_versions_, this).plan_text(text);
        },
        finish_plan, resolver, plan_};
    BoundQuery bound;
    NEARCUT_RETURN_IF_ERROR(
        bind_query(query, std::bind_front(&Planner::resolve_filter, this), context, bound));
    NEARCUT_RETURN_IF_ERROR(rewrite_query(bound));
    NEARCUT_ASSIGN_OR_RETURN(const Schema source_schema, plan_sources(bound, plan_));
    NEARCUT_RETURN_IF_ERROR(
        plan_stages(bound, source_schema, resolver, [this] { return check_memory(); }, plan_));
    return plan_result(query.floating_point_type, plan_);
  }

  Status check_memory() const {
    return catalog_.check_memory ? catalog_.check_memory(plan_, /*has_all_stages=*/false)
                                 : Status();
  }

  std::optional<std::int64_t> get_requested_version(const std::string& key) const {
    const auto entry = requested_versions_.find(key);
    return entry == requested_versions_.end() ? std::nullopt : std::optional(entry->second);
  }

  Result<std::shared_ptr<const Dataset>> resolve_dataset(const std::string& name) {
    std::shared_ptr<const Dataset>& dataset = datasets_by_name_[name];
    if (!dataset) {
      const std::string key = "dataset/" + name;
      NEARCUT_ASSIGN_OR_RETURN(
          dataset, parent_ != nullptr ? parent_->resolve_dataset(name)
                                      : catalog_.resolve_dataset(name, get_requested_version(key)));
      plan_.pinned_versions[key] = dataset->version;
      plan_.datasets.push_back(dataset);
    }
    return dataset;
  }

  /// Returns `builtin`, or the filter that an earlier release registered under its name.
  Result<FilterDefinition> resolve_builtin_name(const FilterDefinition& builtin,
                                                JsonObjectReader& parameters) const {
    if (!catalog_.resolve_filter) {
      return builtin;
    }
    // The copy keeps `version` out of the valid keys that errors list.
    if (JsonObjectReader(parameters).find_member("version") != nullptr) {
      const std::int64_t version = parameters.get_optional<std::int64_t>("version").value_or(0);
      if (version == 0) {
        return builtin;
      }
      return catalog_.resolve_filter(builtin.name, version).map_error([&](Error error) {
        return error.code != ErrorCode::not_found
                   ? error
                   : Error{
                         ErrorCode::invalid_argument,
                         fmt::format(
                             "filter '{}': unknown key 'version'; only registered filters have one",
                             builtin.name)};
      });
    }
    if (has_earlier_plan_ || std::ranges::count(kAmbiguousFilterNames, builtin.name) == 0) {
      return builtin;
    }
    const Result<FilterDefinition> registered = catalog_.resolve_filter(builtin.name, std::nullopt);
    if (!registered) {
      return registered.error().code == ErrorCode::not_found ? builtin : registered;
    }
    return make_error(ErrorCode::invalid_argument,
                      "filter '{}' is both built in and registered; add \"version\": {} for the "
                      "registered filter, or \"version\": 0 for the built-in one",
                      builtin.name, registered->version);
  }

  Result<FilterDefinition> resolve_filter(const std::string& name, JsonObjectReader& parameters) {
    std::vector<std::string> builtin_names;
    for (const FilterDefinition& definition : get_builtin_filters()) {
      if (definition.name == name) {
        return resolve_builtin_name(definition, parameters);
      }
      builtin_names.push_back(definition.name);
    }
    std::string registry_message;
    if (catalog_.resolve_filter) {
      const std::string key = "filter/" + name;
      const auto explicit_version = parameters.get_optional<std::int64_t>("version");
      auto definition = catalog_.resolve_filter(
          name, explicit_version ? explicit_version : get_requested_version(key));
      for (Planner* planner = this; definition && !explicit_version && planner != nullptr;
           planner = planner->parent_) {
        planner->requested_versions_[key] = planner->plan_.pinned_versions[key] =
            definition->version;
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
  Planner* const parent_;
  /// Whether a gateway has accepted this query before, and so has checked its filter names.
  const bool has_earlier_plan_;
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
  NEARCUT_ASSIGN_OR_RETURN(QueryPlan plan, Planner(catalog, pinned_versions).plan_text(query_text));
  if (catalog.check_memory) {
    NEARCUT_RETURN_IF_ERROR(catalog.check_memory(plan, /*has_all_stages=*/true));
  }
  NEARCUT_RETURN_IF_ERROR(finish_plan(plan, /*is_tiled=*/true));
  return std::make_shared<const QueryPlan>(std::move(plan));
}

}  // namespace nearcut
