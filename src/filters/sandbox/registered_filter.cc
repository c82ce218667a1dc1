// Parses, binds and plans the filters whose code runs in the sandbox.

#include "filters/sandbox/registered_filter.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/base64.h"
#include "filters/common/variables.h"
#include "filters/sandbox/sandboxed_plan.h"
#include "filters/time/time_axis.h"
#include "grid/axis_kind.h"

namespace nearcut {
namespace {

struct SandboxedParameters {
  FilterManifest manifest;
  sandbox::CodeLoader load_code;
  std::shared_ptr<sandbox::ProcessPool> pool;
  std::vector<std::string> variable_names;
  std::vector<double> values;
  std::optional<PeriodLength> resample_period;
};

/// A filter with one input also applies to a variable of another name, if that is unambiguous.
Result<std::vector<std::size_t>> select_single_input(const FilterManifest& manifest,
                                                     const Schema& schema) {
  const Result<std::size_t> named_index = find_variable(schema, manifest.input_names.front());
  if (!named_index) {
    return select_variables(schema, {});
  }
  const std::string& name = schema.variables[*named_index].name;
  const auto output = std::ranges::find(schema.variables, true, &StreamVariable::is_output);
  if (!schema.variables[*named_index].is_output && output != schema.variables.end()) {
    return make_error(ErrorCode::invalid_argument,
                      "filter '{}' calls its input '{}', but the query selects '{}'; name one of "
                      "them in the filter's 'variables'",
                      manifest.name, name, output->name);
  }
  return std::vector{*named_index};
}

Result<std::vector<std::size_t>> select_inputs(const SandboxedParameters& parameters,
                                               const Schema& schema) {
  const FilterManifest& manifest = parameters.manifest;
  const bool has_names = !parameters.variable_names.empty();
  std::vector<std::size_t> indices;
  if (!has_names && manifest.input_names.empty()) {
    NEARCUT_ASSIGN_OR_RETURN(indices, select_variables(schema, {}));
  } else if (!has_names && manifest.input_count == 1) {
    NEARCUT_ASSIGN_OR_RETURN(indices, select_single_input(manifest, schema));
  } else {
    for (const std::string& name : has_names ? parameters.variable_names : manifest.input_names) {
      const Result<std::size_t> index = find_variable(schema, name);
      if (!index && !has_names) {
        return make_error(index.error().code, "filter '{}': {}; list its inputs in its 'variables'",
                          manifest.name, index.error().message);
      }
      NEARCUT_ASSIGN_OR_RETURN(indices.emplace_back(), index);
    }
  }
  if (std::ssize(indices) != manifest.input_count) {
    return make_error(ErrorCode::invalid_argument,
                      "filter '{}' has input_count={}, but {} variables are selected; list its "
                      "inputs in its 'variables'",
                      manifest.name, manifest.input_count, indices.size());
  }
  return indices;
}

/// Returns the indices of the inputs.
Result<std::vector<std::size_t>> bind_sandboxed_filter(const SandboxedParameters& parameters,
                                                       Schema& schema) {
  constexpr std::string_view kPlaceholder = "{input}";
  NEARCUT_ASSIGN_OR_RETURN(auto indices, select_inputs(parameters, schema));
  const StreamVariable& source = schema.variables[indices.front()];
  const std::string source_units = get_text_attribute(source, "units");
  std::vector<StreamVariable> variables;
  for (const FilterManifest::Output& output : parameters.manifest.outputs) {
    std::string units = output.units == kPlaceholder ? "" : output.units;
    if (const std::size_t offset = units.find(kPlaceholder); offset != std::string::npos) {
      units.replace(offset, kPlaceholder.size(),
                    source_units.empty() ? "1" : parenthesize_units(source_units));
    }
    StreamVariable& variable =
        variables.emplace_back(make_related_variable(source, output.suffix, output.title, units));
    if (parameters.manifest.omits_input_prefix) {
      variable.name = output.suffix;
      if (output.units.empty()) {
        variable.attributes.erase("units");
      }
    }
    variable.is_output = variable.lineage.fills_missing_cells = true;
    // The code may compute a temperature or a difference of two.
    set_variable_scale(variable, VariableScale::unknown);
    for (const std::size_t index : std::span(indices).subspan(1)) {
      variable.lineage.operand_ids.push_back(schema.variables[index].id);
    }
  }
  schema.variables = std::move(variables);
  return indices;
}

Status check_used_coordinates(const FilterManifest& manifest, const Grid& grid) {
  for (const std::string& name : manifest.used_coordinates) {
    if (std::ranges::none_of(list_axes(grid), [&](const Axis* axis) {
          return axis->name == name && (axis->is_dimension || !axis->lower_bounds.empty());
        })) {
      return make_error(ErrorCode::invalid_argument,
                        "filter '{}' uses the coordinate '{}', which is no axis of its input; the "
                        "dimensions are {}",
                        manifest.name, name, format_dimension_names(grid));
    }
  }
  return {};
}

FilterPlanResult create_sandboxed_plan(const SandboxedParameters& parameters,
                                       const FilterArguments& arguments) {
  const FilterManifest& manifest = parameters.manifest;
  const Schema& input = arguments.input_schema;
  NEARCUT_RETURN_IF_ERROR(check_used_coordinates(manifest, input.grid));
  Schema schema = input;
  SandboxedCall call{.manifest = manifest, .input_grid = input.grid, .pool = parameters.pool};
  NEARCUT_ASSIGN_OR_RETURN(call.input_indices, bind_sandboxed_filter(parameters, schema));
  for (const std::size_t index : call.input_indices) {
    call.input_types.push_back(input.variables[index].column_type);
  }
  call.program = std::make_shared<sandbox::Program>(sandbox::Program{
      {manifest.name, manifest.code_bytes, manifest.memory_bytes, parameters.values},
      manifest.code_sha256,
      parameters.load_code});
  NormalForm& form = arguments.normal_form;
  form.add_values("code", manifest.code_sha256);
  form.add_list("variables", call.input_indices);
  form.add_list("parameters", parameters.values);
  // The code of `apply` does not imply its declaration.
  form.add_values("shape", manifest.halo, manifest.state_count, manifest.outputs.size(),
                  manifest.series_axis, manifest.keeps_axis);
  if (manifest.series_axis == SeriesAxis::none) {
    return create_block_plan(std::move(call), std::move(schema));
  }
  std::optional<GroupedTime> periods;
  if (parameters.resample_period) {
    NEARCUT_RETURN_IF_ERROR(check_time_axis(input.grid, "'resample'"));
    NEARCUT_ASSIGN_OR_RETURN(periods, group_by_period(input.grid, *parameters.resample_period));
    form.add_values("resample", parameters.resample_period->unit,
                    parameters.resample_period->day_count);
  }
  return create_series_plan(std::move(call), std::move(schema), std::move(periods));
}

/// Reads the remaining members of `parameters`, which has its manifest, code and pool.
LogicalFilter parse_sandboxed_filter(SandboxedParameters parameters, JsonObjectReader& reader) {
  const FilterManifest& manifest = parameters.manifest;
  parameters.variable_names = read_variable_names(reader);
  for (const auto& [name, default_value] : manifest.parameters) {
    parameters.values.push_back(default_value
                                    ? reader.get_optional<double>(name).value_or(*default_value)
                                    : reader.get_required<double>(name));
  }
  if (manifest.series_axis == SeriesAxis::time) {
    parameters.resample_period = read_resample_period(reader);
  }
  LogicalFilter filter{
      .traits = {.is_external = true, .combines_cells = true, .halo = manifest.halo},
      .referenced_names =
          parameters.variable_names.empty() ? manifest.input_names : parameters.variable_names};
  return make_logical_filter(std::move(filter), std::move(parameters), create_sandboxed_plan,
                             bind_sandboxed_filter);
}

Result<LogicalFilter> parse_applied_filter(const std::shared_ptr<sandbox::ProcessPool>& pool,
                                           JsonObjectReader& reader) {
  const Json* declaration = reader.find_member("declaration");
  const auto code_text = reader.get_optional<std::string>("code");
  // It documents the computation in outputs and job records.
  std::ignore = reader.get_optional<std::string>("source");
  if (declaration == nullptr || !code_text) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'apply': 'declaration' and 'code' are required; Query.apply() of the "
                      "Python client writes them");
  }
  NEARCUT_ASSIGN_OR_RETURN(std::string bytes, decode_base64(*code_text));
  NEARCUT_ASSIGN_OR_RETURN(FilterManifest manifest, parse_filter_declaration(*declaration, bytes));
  const auto code = std::make_shared<const std::string>(std::move(bytes));
  return parse_sandboxed_filter(
      {std::move(manifest), [code] { return Result<std::string>(*code); }, pool}, reader);
}

}  // namespace

FilterDefinition define_registered_filter(const FilterManifest& manifest, std::int64_t version,
                                          const sandbox::CodeLoader& load_code,
                                          const std::shared_ptr<sandbox::ProcessPool>& pool) {
  return {manifest.name,
          std::bind_front(parse_sandboxed_filter, SandboxedParameters{manifest, load_code, pool}),
          version};
}

FilterDefinition define_applied_filter(const std::shared_ptr<sandbox::ProcessPool>& pool) {
  return {std::string(kAppliedFilterName), std::bind_front(parse_applied_filter, pool),
          /*version=*/1};
}

}  // namespace nearcut
