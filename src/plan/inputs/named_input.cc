#include "plan/inputs/named_input.h"

#include <algorithm>
#include <cstdlib>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "filters/common/joined_columns.h"
#include "plan/inputs/inherited_box.h"
#include "plan/inputs/join_plan.h"
#include "plan/inputs/series_input.h"

namespace nearcut {
namespace {

/// Returns the limit for the tables of one query's inputs, which fits in the plan pool of a node of
/// 128 MiB. Tests and benchmarks may change it, on all nodes of a cluster.
double get_max_broadcast_bytes() {
  const char* value = std::getenv("NEARCUT_MAX_BROADCAST_BYTES");
  return value != nullptr ? std::strtod(value, nullptr) : 4 * kMebibyte;
}

double count_cells(const Grid& grid) {
  double cell_count = 1;
  for (const Axis* axis : list_axes(grid)) {
    cell_count *= static_cast<double>(axis->size());
  }
  return cell_count;
}

bool has_external_filter(const QueryPlan& plan) {
  return std::ranges::any_of(plan.stages,
                             [](const Stage& stage) { return stage.traits.is_external; });
}

/// Returns the indices of those of `names` that `schema` has, ascending and distinct.
std::vector<std::size_t> find_variables(const Schema& schema,
                                        const std::vector<std::string>& names) {
  std::vector<std::size_t> indices;
  for (const std::string& name : names) {
    if (const auto index = find_variable(schema, name);
        index && std::ranges::count(indices, *index) == 0) {
      indices.push_back(*index);
    }
  }
  std::ranges::sort(indices);
  return indices;
}

/// Returns the stored variables from which the outputs `names` of `plan` derive, or nothing if the
/// query needs all its outputs, or might mean something else without some of them.
std::vector<std::string> list_needed_variables(const QueryPlan& plan,
                                               const std::vector<std::string>& names) {
  const std::vector<StreamVariable>& variables = plan.result_schema.variables;
  std::vector<std::string> stored_names;
  for (const std::size_t index : find_variables(plan.result_schema, names)) {
    const ColumnLineage& lineage = variables[index].lineage;
    // Defaults select integers only in the absence of floating-point outputs.
    if (lineage.stored_origin == nullptr || lineage.input_index != 0 ||
        (lineage.stored_origin->is_flag && plan.stages.size() > 1) || has_external_filter(plan)) {
      return {};
    }
    if (std::ranges::count(stored_names, lineage.stored_origin->name) == 0) {
      stored_names.push_back(lineage.stored_origin->name);
    }
  }
  const bool needs_all = std::ranges::all_of(variables, [&](const StreamVariable& variable) {
    const DatasetVariable* origin = variable.lineage.stored_origin;
    return origin == nullptr || std::ranges::count(stored_names, origin->name) != 0;
  });
  return needs_all ? std::vector<std::string>() : stored_names;
}

/// Sets "baseline" in the filter of `query` that omits it. `plan` is that of `query` for any box.
void set_default_baseline(const QueryPlan& plan, const DateBounds& baseline, Json& query) {
  for (const Stage& stage : plan.stages) {
    for (Json& filter : query["filters"]) {
      if (stage.traits.has_default_baseline && filter.value("baseline", Json()).is_null() &&
          to_lower_case(trim_whitespace(filter.value("name", ""))) == stage.name) {
        filter["baseline"] = baseline;
      }
    }
  }
}

PlannedInput describe_query_input(const std::string& name, const QueryPlan& plan) {
  const Schema& last = plan.stages.back().plan->get_output_schema();
  const bool has_stored_steps = last.grid.time == plan.stages.front().input_schema->grid.time;
  PlannedInput input{
      .name = name,
      .mode = InputMode::in_tasks,
      .schema = {.grid = last.grid},
      .time_series = (has_stored_steps ? plan.sources.front().scan.dataset->grid : last.grid).time};
  for (const std::size_t column : plan.result_columns) {
    input.schema.variables.push_back(last.variables[column]);
  }
  return input;
}

Result<GridMatch> match_input(const PlannedInput& input, const FilterArguments& arguments) {
  const Grid& stream = arguments.input_schema.grid;
  Result<GridMatch> match = match_input_grid(
      {stream, arguments.time_series != nullptr ? *arguments.time_series : *stream.time},
      {input.schema.grid, *input.time_series});
  if (!match) {
    match.error().message = fmt::format(
        "it does not have the query's cells: {}{}", match.error().message,
        input.mode != InputMode::series
            ? "; its filters can align it: 'regrid' with 'grid', or 'reduce_time' with or without "
              "'resample'"
            : "");
  }
  return match;
}

void write_join_forms(const PlannedInput& input, std::span<const std::size_t> variable_indices,
                      const GridMatch& match, const FilterArguments& arguments) {
  arguments.normal_form.add_list("variables", variable_indices);
  NormalForm& form = arguments.selection_form;
  if (input.plan) {
    form.add_values("input", input.plan->computation_id);
  } else {
    const Block& values = *input.table->find_values();
    form.add_list("values", std::span(reinterpret_cast<const std::uint64_t*>(values.data()),
                                      values.size() / sizeof(std::uint64_t)));
  }
  for (const auto* indices : {&match.time, &match.level, &match.lat, &match.lon}) {
    form.add_list("cells", *indices);
  }
}

}  // namespace

Error add_input_name(const std::string& name, Error error) {
  error.message = fmt::format("input '{}': {}", name, error.message);
  return error;
}

Result<std::shared_ptr<NamedInput>> NamedInput::bind_input(
    const std::string& name, const Json& definition, const std::vector<std::string>& variable_names,
    const Box& box, Calendar calendar, const InputContext& context) {
  auto input = std::make_shared<NamedInput>(name, definition, context);
  const Status status =
      is_series_definition(definition)
          ? parse_series_input(name, definition, calendar).map([&](PlannedInput series) {
              input->bound_input_ = std::make_shared<const PlannedInput>(std::move(series));
            })
          : input->bind_query(variable_names, box);
  NEARCUT_RETURN_IF_ERROR(status.map_error(std::bind_front(add_input_name, name)));
  return input;
}

Status NamedInput::bind_query(const std::vector<std::string>& variable_names, const Box& box) {
  NEARCUT_ASSIGN_OR_RETURN(
      dataset_, context_.resolve_dataset(
                    JsonObjectReader(definition_, "query").get_required<std::string>("dataset")));
  // Only a plan tells which axes the result keeps. Most inputs keep all that they can inherit.
  const std::vector<AxisKind> candidates = list_inheritable_axes(definition_, dataset_->grid);
  inherited_axes_ = candidates;
  CoveringBox bound_box{box};
  Result<Variant*> variant = plan_variant(bound_box);
  if (!variant && variant.error().code == ErrorCode::invalid_argument) {
    bound_box = {};
    if (const Result<Variant*> unbounded = plan_variant(bound_box)) {
      variant = unbounded;
    }
  }
  NEARCUT_RETURN_IF_ERROR(variant);
  std::erase_if(inherited_axes_,
                [&](AxisKind kind) { return !has_box_axis((*variant)->input->schema.grid, kind); });
  if (!definition_.contains("variables")) {
    needed_variables_ = list_needed_variables((*variant)->plan, variable_names);
  }
  NEARCUT_ASSIGN_OR_RETURN(bound_variant_, plan_variant(bound_box));
  bound_input_ = bound_variant_->input;
  return {};
}

Result<NamedInput::Variant*> NamedInput::plan_variant(const CoveringBox& covering) {
  Json document = definition_;
  inherit_bounds(covering.box, inherited_axes_, document);
  if (covering.baseline && std::ranges::count(inherited_axes_, AxisKind::time) != 0) {
    set_default_baseline(bound_variant_->get_plan(), *covering.baseline, document);
  }
  if (!needed_variables_.empty()) {
    document["variables"] = needed_variables_;
  }
  document["dtype"] = "float64";
  if (!context_.plan.uses_cache) {
    document["cache"] = false;
  } else if (!document.contains("cache")) {
    document["cache"] = true;
  }
  const std::string text = format_json(document);
  if (const auto entry = variants_.find(text); entry != variants_.end()) {
    return &entry->second;
  }
  NEARCUT_ASSIGN_OR_RETURN(QueryPlan plan, context_.plan_stages(text));
  auto input = std::make_shared<PlannedInput>(describe_query_input(name_, plan));
  return &variants_.emplace(text, Variant{std::move(input), std::move(plan)}).first->second;
}

Result<NamedInput::Variant*> NamedInput::plan_covering_variant(const FilterArguments& arguments,
                                                               bool widens_all_axes) {
  // Each plan has more of the periods that a window reaches, and thus their lengths and edges.
  constexpr int kMaxPlanCount = 8;
  Variant* variant = bound_variant_;
  const Variant* previous = nullptr;
  CoveringBox covering;
  for (int count = 0; count < kMaxPlanCount && variant != previous; ++count) {
    previous = variant;
    NEARCUT_ASSIGN_OR_RETURN(covering,
                             compute_covering_box(arguments.box, arguments.input_schema.grid,
                                                  variant->get_plan(), widens_all_axes));
    NEARCUT_ASSIGN_OR_RETURN(variant, plan_variant({.box = covering.box}));
  }
  return plan_variant(covering);
}

Status NamedInput::choose_mode(Variant& variant, const Grid& stream) const {
  PlannedInput& input = *variant.input;
  const double table_bytes = InputTable::estimate_byte_count(variant.plan.result_schema);
  double all_table_bytes = table_bytes;
  for (const auto& other : context_.plan.inputs) {
    all_table_bytes += other->mode == InputMode::broadcast
                           ? static_cast<double>(other->table->get_byte_count())
                           : 0;
  }
  const bool is_repeated = count_cells(stream) >= 2 * count_cells(input.schema.grid);
  const bool is_reduced = static_cast<double>(sum_with_inputs(
                              variant.plan, &QueryPlan::selected_bytes)) >= 2 * table_bytes;
  if (all_table_bytes <= get_max_broadcast_bytes() && (is_repeated || is_reduced)) {
    input.mode = InputMode::broadcast;
    input.table = std::make_shared<InputTable>(variant.plan.result_schema);
  }
  NEARCUT_RETURN_IF_ERROR(context_.finish_plan(variant.plan, input.mode == InputMode::broadcast));
  input.plan = std::make_shared<const QueryPlan>(std::move(variant.plan));
  return {};
}

FilterPlanResult NamedInput::create_join_plan(const std::vector<std::string>& variable_names,
                                              const FilterArguments& arguments) {
  if (find_variables(bound_input_->schema, variable_names).empty()) {
    return nullptr;
  }
  const Grid& stream = arguments.input_schema.grid;
  std::shared_ptr<const PlannedInput> input = bound_input_;
  Result<GridMatch> match;
  if (!dataset_) {
    match = match_input(*input, arguments);
  } else {
    Variant* variant = nullptr;
    const auto match_variant = [&](bool widens_all_axes) -> Result<GridMatch> {
      NEARCUT_ASSIGN_OR_RETURN(variant, plan_covering_variant(arguments, widens_all_axes));
      return match_input(*variant->input, arguments);
    };
    match = match_variant(/*widens_all_axes=*/false);
    // A box selects by centres, which the outer cells of a resampled stream may have outside it.
    if (!match && match.error().code == ErrorCode::invalid_argument) {
      if (auto wider = match_variant(/*widens_all_axes=*/true);
          wider || wider.error().code != ErrorCode::invalid_argument) {
        match = std::move(wider);
      }
    }
    if (match) {
      NEARCUT_RETURN_IF_ERROR(variant->input->plan ? Status() : choose_mode(*variant, stream));
      input = variant->input;
    }
  }
  NEARCUT_RETURN_IF_ERROR(match);
  if (std::ranges::count(context_.plan.inputs, input) == 0) {
    context_.plan.inputs.push_back(input);
  }
  std::vector<std::size_t> indices = find_variables(input->schema, variable_names);
  write_join_forms(*input, indices, *match, arguments);
  return std::make_unique<JoinPlan>(arguments.input_schema, std::move(input), std::move(indices),
                                    *std::move(match), context_.plan.selected_bytes);
}

LogicalFilter NamedInput::make_join_filter(std::shared_ptr<NamedInput> input,
                                           std::vector<std::string> variable_names) {
  LogicalFilter filter{.traits = kJoinTraits};
  filter.traits.is_external = std::ranges::any_of(
      input->variants_, [](const auto& entry) { return has_external_filter(entry.second.plan); });
  filter.bind_columns = [bound = input->bound_input_, variable_names](Schema& schema) -> Status {
    // An earlier filter may have computed a variable such as "INPUT:VARIABLE_anomaly".
    for (const std::string& name : variable_names) {
      if (!find_variable(schema, fmt::format("{}:{}", bound->name, name))) {
        NEARCUT_RETURN_IF_ERROR(find_variable(bound->schema, name)
                                    .map_error(std::bind_front(add_input_name, bound->name)));
      }
    }
    std::vector<StreamVariable> variables =
        describe_joined_variables(*bound, find_variables(bound->schema, variable_names));
    for (const StreamVariable& variable : variables) {
      if (std::ranges::count(schema.variables, variable.name, &StreamVariable::name) != 0) {
        return make_error(ErrorCode::invalid_argument,
                          "an earlier filter changes '{}', but each filter that mentions an input "
                          "receives it unchanged; move that filter into input '{}'",
                          variable.name, bound->name);
      }
    }
    insert_joined_variables(std::move(variables), schema);
    return {};
  };
  filter.create_plan = [input = std::move(input), variable_names = std::move(variable_names)](
                           const FilterArguments& arguments) {
    return input->create_join_plan(variable_names, arguments)
        .map_error(std::bind_front(add_input_name, input->name_));
  };
  return filter;
}

}  // namespace nearcut
