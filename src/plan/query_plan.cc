#include "plan/query_plan.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/hash.h"
#include "base/text.h"
#include "filters/common/quantity.h"
#include "filters/regrid/coverage.h"
#include "grid/version_identity.h"
#include "plan/baseline_extension.h"
#include "plan/chain_rules.h"
#include "plan/implied_filters.h"
#include "plan/query.h"
#include "plan/region_limit.h"
#include "plan/sources.h"
#include "plan/tiling.h"
#include "stream/planning_monitor.h"
#include "stream/result_buffer.h"

namespace nearcut {
namespace {

/// Increase this when a change to a filter, the tiling or the result frames can alter a result's
/// bytes: cursors and nodes of different kernel versions then refuse each other.
constexpr int kKernelVersion = 8;
constexpr std::int64_t kMaxCopyCount = 10000;

Schema project_schema(const Schema& schema, const std::vector<std::size_t>& columns) {
  Schema projected = schema;
  projected.variables.clear();
  for (const std::size_t column : columns) {
    projected.variables.push_back(schema.variables[column]);
  }
  return projected;
}

/// Returns the columns that are outputs or coverages, or that one of `consumers` mentions.
std::vector<std::size_t> get_needed_columns(const Schema& schema,
                                            std::span<const FilterRequest> consumers) {
  const std::vector<std::string> names = get_variable_names(schema);
  std::vector<bool> is_referenced(names.size());
  for (std::size_t index = 0; index < consumers.size(); ++index) {
    for (const std::string& reference : consumers[index].referenced_names) {
      for (const std::size_t column :
           find_needed_variables(names, consumers.first(index), reference)) {
        is_referenced[column] = true;
      }
    }
  }
  std::vector<std::size_t> columns;
  for (std::size_t column = 0; column < names.size(); ++column) {
    if (is_referenced[column] || schema.variables[column].is_output ||
        is_coverage_column(schema.variables[column])) {
      columns.push_back(column);
    }
  }
  return columns;
}

/// Saturates, since a chain may expand its input beyond 64 bits.
std::uint64_t get_stream_bytes(const Schema& schema) {
  auto byte_count = static_cast<double>(get_cell_bytes(schema));
  for (const auto& axis : {schema.grid.time, schema.grid.level, schema.grid.lat, schema.grid.lon}) {
    byte_count *= static_cast<double>(axis->size());
  }
  return static_cast<std::uint64_t>(std::min(byte_count, 0x1p63));
}

/// Data never returns from compute nodes to storage nodes.
void order_placements(std::vector<Stage>& stages) {
  const auto first_compute = std::ranges::find(stages, Placement::compute, &Stage::placement);
  for (auto stage = first_compute; stage != stages.end(); ++stage) {
    stage->placement = Placement::compute;
  }
  const auto last_storage =
      std::ranges::find(stages.rbegin(), stages.rend(), Placement::storage, &Stage::placement);
  for (auto stage = last_storage; stage != stages.rend(); ++stage) {
    stage->placement = Placement::storage;
  }
}

/// Passes the constraints of the masks that directly follow `decode` to the readers.
void push_down_constraints(std::span<const FilterRequest> filters, QueryPlan& plan) {
  std::vector<std::pair<ScanRequest*, std::size_t>> scan_by_column;
  for (Source& source : plan.sources) {
    for (std::size_t index = 0; index < source.scan.variable_indices.size(); ++index) {
      scan_by_column.emplace_back(&source.scan, index);
    }
  }
  const Schema& source_schema = *plan.stages.front().input_schema;
  std::vector<bool> is_read_by_earlier_mask(scan_by_column.size());
  for (std::size_t index = 1; index < filters.size() && plan.stages[index].name == "mask";
       ++index) {
    const Stage& stage = plan.stages[index];
    const std::vector<std::size_t>& later_columns =
        &stage == &plan.stages.back() ? plan.result_columns : (&stage + 1)->input_columns;
    for (ValueConstraint constraint : stage.plan->get_value_constraints()) {
      const std::size_t column = *find_variable(
          source_schema, stage.input_schema->variables[constraint.variable_index].name);
      const auto [scan, scan_index] = scan_by_column[column];
      constraint.is_only_use = constraint.is_only_use && !is_read_by_earlier_mask[column] &&
                               std::ranges::count(later_columns, constraint.variable_index) == 0;
      constraint.variable_index = scan_index;
      scan->constraints.push_back(constraint);
    }
    for (const std::string& name : filters[index].referenced_names) {
      is_read_by_earlier_mask[*find_variable(
          source_schema,
          stage.input_schema->variables[*find_variable(*stage.input_schema, name)].name)] = true;
    }
  }
}

/// Cursors, tasks and partials name tiles by their indices. The tilings follow from memory
/// estimates, which two builds of one kernel version may compute differently.
std::string compute_computation_id(std::string_view input_hash, const QueryPlan& plan) {
  std::string identity =
      fmt::format("{} {} ", input_hash, plan.merge_stage_index.value_or(plan.stages.size()));
  for (const Tiling* tiling : {&plan.result_tiling, &plan.task_tiling}) {
    for (const auto* edges : {&tiling->time_edges, &tiling->lat_edges, &tiling->lon_edges}) {
      identity += compute_sha256(std::as_bytes(std::span(*edges)));
    }
  }
  return compute_sha256(as_byte_span(identity)).substr(0, 32);
}

class Planner {
 public:
  Planner(const PlanCatalog& catalog, PinnedVersions requested_versions)
      : catalog_(catalog), requested_versions_(std::move(requested_versions)) {}

  Result<std::shared_ptr<const QueryPlan>> build_plan(std::string_view query_text, Json document) {
    NEARCUT_ASSIGN_OR_RETURN(const Query query, parse_query(document));
    plan_.query_text = query_text;
    NEARCUT_RETURN_IF_ERROR(request_dataset_version(query));
    NEARCUT_RETURN_IF_ERROR(read_filters(query));
    NEARCUT_RETURN_IF_ERROR(plan_stages(query));
    NEARCUT_RETURN_IF_ERROR(plan_result(query));
    order_placements(plan_.stages);
    push_down_constraints(filters_, plan_);
    const std::string input_hash = compute_identity(document);
    filters_.clear();
    document = nullptr;
    NEARCUT_RETURN_IF_ERROR(check_memory(/*has_all_stages=*/true));
    NEARCUT_RETURN_IF_ERROR(check_cell_region_count(plan_));
    choose_tiling(plan_);
    plan_.computation_id = compute_computation_id(input_hash, plan_);
    return std::make_shared<const QueryPlan>(std::move(plan_));
  }

 private:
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

  Result<FilterRequest> read_filter(const Json& object) {
    const auto written_name = JsonObjectReader(object, "filter").get_optional<std::string>("name");
    if (!written_name) {
      return make_error(ErrorCode::invalid_argument,
                        "query: filter {:.80} must be an object with a string 'name'",
                        format_json(object));
    }
    const std::string name = to_lower_case(trim_whitespace(*written_name));
    FilterRequest request{.parameters = JsonObjectReader(object, fmt::format("filter '{}'", name))};
    JsonObjectReader& parameters = request.parameters;
    std::ignore = parameters.find_member("name");
    NEARCUT_ASSIGN_OR_RETURN(request.definition, resolve_filter(name, parameters));
    const auto placement = parameters.get_choice("placement", {"storage", "compute", "auto"});
    if (placement && *placement != "auto") {
      request.placement = *placement == "storage" ? Placement::storage : Placement::compute;
    }
    request.copy_count =
        parameters.get_in_range<std::int64_t>("copies", 1, kMaxCopyCount).value_or(0);
    JsonObjectReader reader = parameters;
    if (request.definition.get_referenced_variables) {
      request.referenced_names = request.definition.get_referenced_variables(reader);
    }
    if (request.definition.has_baseline) {
      request.baseline = read_baseline(reader);
    }
    return request;
  }

  /// Puts exactly one `decode` first, since every other filter is defined on decoded values.
  Status read_filters(const Query& query) {
    static const Json implied_decode = {{"name", "decode"}};
    NEARCUT_ASSIGN_OR_RETURN(FilterRequest decode, read_filter(implied_decode));
    filters_.push_back(std::move(decode));
    for (const Json* object : query.filters) {
      NEARCUT_ASSIGN_OR_RETURN(FilterRequest request, read_filter(*object));
      if (request.definition.name != "decode") {
        filters_.push_back(std::move(request));
      } else if (object == query.filters.front()) {
        filters_.front() = std::move(request);
      } else {
        NEARCUT_RETURN_IF_ERROR(request.parameters.check_members());
      }
    }
    return {};
  }

  /// Extends `box` to the baseline of a filter, and crops the stream after that filter.
  Status include_baseline(const std::string& dataset_name, Box& box) {
    // Each such filter runs all earlier ones at least twice.
    const auto count = std::ranges::count_if(
        filters_, [](const FilterRequest& filter) { return filter.definition.has_baseline; });
    if (count > 1) {
      return make_error(ErrorCode::invalid_argument,
                        "the query has {} filters that use a baseline; the limit is 1", count);
    }
    const auto filter = std::ranges::find_if(
        filters_, [](const FilterRequest& request) { return request.baseline.has_value(); });
    if (filter == filters_.end()) {
      return {};
    }
    NEARCUT_ASSIGN_OR_RETURN(const auto dataset, resolve_dataset(dataset_name));
    NEARCUT_ASSIGN_OR_RETURN(
        extension_, BaselineExtension::create_extension(dataset->grid, box, *filter->baseline));
    if (extension_) {
      static const Json no_parameters = Json::object();
      box = extension_->get_extended_box();
      const auto create_plan = [&extension = *extension_](const FilterArguments& arguments) {
        return extension.create_crop_plan(arguments.input_schema);
      };
      filters_.insert(filter + 1, {{"crop_time", create_plan}, {no_parameters, "crop_time"}});
    }
    return {};
  }

  Status plan_stages(Query query) {
    const Box requested_box = query.box;
    NEARCUT_RETURN_IF_ERROR(include_baseline(query.dataset_name, query.box));
    const DatasetResolver resolver = [this](const std::string& name) {
      return resolve_dataset(name);
    };
    SourceVariableRequest request;
    for (const FilterRequest& filter : std::span(filters_).subspan(1)) {
      std::ranges::copy(filter.referenced_names, std::back_inserter(request.referenced_names));
      request.outputs_referenced_flags &= filter.definition.name == "mask";
      request.averages_variables |= is_averaging_filter(filter);
    }
    NEARCUT_ASSIGN_OR_RETURN(const Schema source_schema,
                             plan_sources(query, request, resolver, plan_));
    if (extension_) {
      plan_.selected_bytes =
          plan_.selected_bytes / source_schema.grid.time->size() * extension_->get_box_step_count();
    }
    NEARCUT_RETURN_IF_ERROR(check_flag_order(filters_, source_schema));
    filters_.front().referenced_names = get_variable_names(source_schema);
    const Schema* schema = &source_schema;
    std::shared_ptr<const Axis> time_series = plan_.sources.front().scan.dataset->grid.time;
    for (std::size_t index = 0; index < filters_.size(); ++index) {
      insert_gap_padding(filters_, index, schema->grid);
      FilterRequest& filter = filters_[index];
      Stage stage{.name = filter.definition.name,
                  .placement = filter.placement,
                  .copy_count = filter.copy_count};
      stage.input_columns = get_needed_columns(*schema, std::span(filters_).subspan(index));
      stage.input_schema =
          std::make_shared<const Schema>(project_schema(*schema, stage.input_columns));
      NEARCUT_RETURN_IF_ERROR(check_averaged_directions(filter, *stage.input_schema));
      NEARCUT_ASSIGN_OR_RETURN(const MergeAxes integrated_axes,
                               find_integrated_axes(filters_, index));
      auto filter_plan = filter.definition.create_plan(
          {filter.parameters, *stage.input_schema, resolver, query.box, time_series.get(),
           integrated_axes,
           extension_ ? std::optional(extension_->get_first_box_midpoint()) : std::nullopt});
      if (!filter_plan) {
        if (index > 0 && stage.input_columns.empty()) {
          NEARCUT_RETURN_IF_ERROR(check_output_names(query));
        }
        const bool has_all_variables =
            std::ranges::all_of(filter.referenced_names, [&](const std::string& name) {
              return find_variable(*stage.input_schema, name).has_value();
            });
        return tl::make_unexpected(has_all_variables ? filter_plan.error()
                                                     : add_dataset_variables(filter_plan.error()));
      }
      NEARCUT_RETURN_IF_ERROR(
          check_converted_operands(std::span(filters_).subspan(index), *stage.input_schema));
      stage.plan = *std::move(filter_plan);
      schema = &stage.plan->get_output_schema();
      if (stage.name == "crop_time") {
        query.box = requested_box;
      } else if (schema->grid.time != stage.input_schema->grid.time) {
        time_series = follow_time_axis(filter, *time_series, schema->grid.time);
      }
      if (schema->variables.size() > kMaxVariableCount) {
        return make_error(ErrorCode::invalid_argument,
                          "filter '{}' outputs {} variables; the limit is {}", stage.name,
                          schema->variables.size(), kMaxVariableCount);
      }
      NEARCUT_RETURN_IF_ERROR(insert_polygon_masks(filters_, index, *stage.input_schema, *schema));
      plan_.stream_bytes.push_back(get_stream_bytes(*stage.input_schema));
      plan_.stages.push_back(std::move(stage));
      poll_planning_interruption();
      NEARCUT_RETURN_IF_ERROR(check_memory(/*has_all_stages=*/false));
    }
    return {};
  }

  /// Returns the series of which `time`, by which `filter` has replaced its axis, is a range.
  std::shared_ptr<const Axis> follow_time_axis(FilterRequest& filter, const Axis& input_series,
                                               const std::shared_ptr<const Axis>& time) {
    if (filter.definition.name == "stride") {
      return std::make_shared<Axis>(subsample_series(
          input_series, *time, filter.parameters.get_required<std::int64_t>("time")));
    }
    if (extension_) {
      extension_->align_with_axis(*time);
    }
    return time;
  }

  /// A stream holds only the variables that the query uses, so its list of choices is incomplete.
  Error add_dataset_variables(Error error) const {
    const Dataset& dataset = *plan_.datasets.front();
    error.message += fmt::format("; dataset '{}' has: {}", dataset.name,
                                 join_names(get_stored_variable_names(dataset)));
    return error;
  }

  /// Requires that the dataset has each of the query's "variables", or that a stage creates it.
  Status check_output_names(const Query& query) const {
    std::vector<std::string> valid_names =
        get_stored_variable_names(*plan_.sources.front().scan.dataset);
    for (const StreamVariable& variable : plan_.stages.back().plan->get_output_schema().variables) {
      if (variable.is_output && !find_name(valid_names, variable.name)) {
        valid_names.push_back(variable.name);
      }
    }
    for (const std::string& name : query.variable_names) {
      if (std::ranges::none_of(plan_.stages, [&](const Stage& stage) {
            return find_variable(stage.plan->get_output_schema(), name).has_value();
          })) {
        return make_error(ErrorCode::invalid_argument,
                          "unknown variable '{}' in dataset '{}'; valid variables: {}", name,
                          query.dataset_name, join_names(valid_names));
      }
      if (std::ranges::none_of(plan_.stages, [&](const Stage& stage) {
            const Schema& schema = stage.plan->get_output_schema();
            const Result<std::size_t> index = find_variable(schema, name);
            return index && schema.variables[*index].is_output;
          })) {
        return make_error(ErrorCode::invalid_argument,
                          "'variables' has '{}', which only filters can read; name the variable "
                          "that it is computed from, or 'derive' a copy of it",
                          name);
      }
    }
    return {};
  }

  Status plan_result(const Query& query) {
    NEARCUT_RETURN_IF_ERROR(check_output_names(query));
    const Schema& schema = plan_.stages.back().plan->get_output_schema();
    plan_.result_columns = get_needed_columns(schema, {});
    if (plan_.result_columns.empty()) {
      return make_error(ErrorCode::invalid_argument,
                        "the query has no output variable; name one in 'variables'");
    }
    plan_.result_schema = project_schema(schema, plan_.result_columns);
    for (StreamVariable& variable : plan_.result_schema.variables) {
      if (std::ranges::count(plan_.result_schema.variables, variable.name, &StreamVariable::name) >
          1) {
        return make_error(ErrorCode::invalid_argument, "the query has two outputs named '{}'",
                          variable.name);
      }
      if (is_floating_point(variable.output_type)) {
        variable.output_type = query.floating_point_type.value_or(variable.output_type);
      }
      variable.column_type = variable.output_type;
    }
    for (StreamVariable& variable : plan_.result_schema.variables) {
      if (is_scale_kind_assumed(variable)) {
        set_scale_kind(variable, ScaleKind::on_scale);
      }
    }
    plan_.stream_bytes.push_back(get_stream_bytes(plan_.result_schema));
    return {};
  }

  /// Removes from `document` the members that do not affect the result.
  std::string compute_identity(Json& document) const {
    std::size_t erased_count = 0;
    for (Json& filter : document["filters"]) {
      erased_count += filter.erase("placement") + filter.erase("copies");
    }
    std::string identity =
        fmt::format("{} {} {} {}", kKernelVersion, kBufferCellCount, kMaxFrameBytes,
                    erased_count == 0 ? plan_.query_text : format_json(document));
    for (const auto& dataset : plan_.datasets) {
      const auto [uuid, version, step_count, generation_hash] = get_version_identity(*dataset);
      identity += fmt::format(" {}@{} {} {}", uuid, version, step_count, generation_hash);
    }
    for (const FilterRequest& filter : filters_) {
      identity += filter.definition.code_hash;
    }
    return compute_sha256(as_byte_span(identity));
  }

  const PlanCatalog& catalog_;
  PinnedVersions requested_versions_;
  std::map<std::string, std::shared_ptr<const Dataset>> datasets_by_name_;
  std::vector<FilterRequest> filters_;
  std::optional<BaselineExtension> extension_;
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
