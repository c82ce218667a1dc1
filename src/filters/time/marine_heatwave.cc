// The filter `marine_heatwave`: its parameters and its outputs.

#include <algorithm>

#include "base/text.h"
#include "filters/common/variables.h"
#include "filters/registry.h"
#include "filters/time/heatwave_detector.h"
#include "filters/time/time_axis.h"

namespace nearcut {
namespace {

constexpr std::int64_t kMaxDayCount = 359;

std::int64_t read_window_length(JsonObjectReader& parameters, std::string_view key,
                                std::int64_t default_length) {
  const auto length =
      parameters.get_in_range<std::int64_t>(key, 1, kMaxDayCount).value_or(default_length);
  if (length % 2 == 0) {
    parameters.record_error(fmt::format("'{}' is {}; expected an odd number", key, length));
  }
  return length;
}

Result<std::vector<std::int64_t>> number_days(const Grid& grid, std::int64_t max_gap_days) {
  const auto get_day = [&](std::int64_t step) {
    return get_period_number(grid.calendar, PeriodUnit::day, get_step_midpoint(*grid.time, step));
  };
  std::vector<std::int64_t> days = {0};
  std::int64_t smallest_distance = grid.time->size() == 1 ? 1 : INT64_MAX;
  for (std::int64_t step = 1; step < grid.time->size(); ++step) {
    const std::int64_t distance = get_day(step) - get_day(step - 1);
    smallest_distance = std::min(smallest_distance, distance);
    days.push_back(days.back() + std::min(distance, max_gap_days + 2));
  }
  if (smallest_distance != 1) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'marine_heatwave' needs daily time steps, but the closest are {} "
                      "days apart; reduce_time with resample='day' combines shorter steps",
                      smallest_distance);
  }
  return days;
}

struct HeatwaveParameters {
  std::int64_t window_days = 0;
  /// Has only the members that are parameters.
  HeatwaveSettings settings;
  std::optional<DateBounds> baseline;
  std::vector<std::string> variable_names;
  /// The variables that replace the fields of the baseline, in their order.
  std::vector<std::string> field_names;
};

StreamVariable describe_output(const StreamVariable& source, HeatwaveOutput output) {
  if (output == HeatwaveOutput::intensity) {
    return make_difference_variable(
        make_related_variable(source, "intensity", "marine heatwave intensity"));
  }
  if (output == HeatwaveOutput::threshold || output == HeatwaveOutput::climatology) {
    StreamVariable field =
        output == HeatwaveOutput::threshold
            ? make_related_variable(source, "threshold", "marine heatwave threshold")
            : make_related_variable(source, "climatology", "smoothed climatology");
    field.lineage.fills_missing_cells = true;
    return field;
  }
  const bool is_flag = output == HeatwaveOutput::flag;
  StreamVariable codes =
      is_flag ? make_related_variable(source, "heatwave", "marine heatwave days", "1")
              : make_related_variable(source, "category", "marine heatwave category", "1");
  codes.column_type = codes.output_type = DataType::int8;
  codes.fill_value = -INT8_MAX;
  if (!is_flag) {
    codes.attributes["flag_values"] = std::vector<double>{0, 1, 2, 3, kMaxHeatwaveCategory};
    codes.attributes["flag_meanings"] = "none moderate strong severe extreme";
  }
  return codes;
}

Status check_field_units(const StreamVariable& source, const StreamVariable& field) {
  const std::string units = get_text_attribute(source, "units");
  const std::string field_units = get_text_attribute(field, "units");
  if (units.empty() || field_units.empty() || units == field_units) {
    return {};
  }
  if (const auto conversion = find_unit_conversion(field_units, units);
      conversion && conversion->scale == 1 && conversion->offset == 0) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "filter 'marine_heatwave': '{}' has the units '{}', but '{}' has '{}'; convert "
                    "one of them with 'convert_units'",
                    field.name, field_units, source.name, units);
}

/// Returns the settings, with their variables.
Result<HeatwaveSettings> bind_heatwave(const HeatwaveParameters& parameters, Schema& schema) {
  HeatwaveSettings settings = parameters.settings;
  for (const std::string& name : parameters.field_names) {
    NEARCUT_ASSIGN_OR_RETURN(const std::size_t index, find_variable(schema, name));
    schema.variables[index].is_output = false;
    settings.field_variable_indices.push_back(index);
  }
  NEARCUT_ASSIGN_OR_RETURN(settings.variable_index,
                           select_single_variable(schema, parameters.variable_names));
  std::vector<StreamVariable> outputs;
  for (const HeatwaveOutput output : settings.outputs) {
    StreamVariable& variable =
        outputs.emplace_back(describe_output(schema.variables[settings.variable_index], output));
    variable.is_output = true;
    for (const std::size_t index : settings.field_variable_indices) {
      variable.lineage.operand_ids.push_back(schema.variables[index].id);
    }
  }
  schema.variables = std::move(outputs);
  return settings;
}

Status plan_baseline(const HeatwaveParameters& parameters, const Grid& grid,
                     HeatwaveSettings& settings, NormalForm& form) {
  NEARCUT_ASSIGN_OR_RETURN(settings.baseline_steps, find_baseline_steps(grid, parameters.baseline));
  settings.phases = compute_phases(grid, PeriodUnit::day);
  settings.thresholds.blocks = BaselineBlocks(
      settings.phases, get_cycle_length(grid.calendar, PeriodUnit::day), settings.baseline_steps,
      parameters.window_days, get_element_bytes(settings.column_type));
  form.add_values("thresholds", settings.thresholds.percentile, parameters.window_days,
                  settings.thresholds.smoothing_days);
  write_baseline(grid, settings.baseline_steps, form);
  return {};
}

FilterPlanResult create_heatwave_plan(const HeatwaveParameters& parameters,
                                      const FilterArguments& arguments) {
  const std::vector<StreamVariable>& inputs = arguments.input_schema.variables;
  NormalForm& form = arguments.normal_form;
  Schema schema = arguments.input_schema;
  NEARCUT_RETURN_IF_ERROR(check_time_axis(schema.grid, "filter 'marine_heatwave'"));
  NEARCUT_ASSIGN_OR_RETURN(HeatwaveSettings settings, bind_heatwave(parameters, schema));
  settings.column_type = inputs[settings.variable_index].column_type;
  for (const std::size_t index : settings.field_variable_indices) {
    NEARCUT_RETURN_IF_ERROR(check_field_units(inputs[settings.variable_index], inputs[index]));
    form.add_values("field", index);
  }
  if (parameters.field_names.empty()) {
    NEARCUT_RETURN_IF_ERROR(plan_baseline(parameters, schema.grid, settings, form));
    std::ranges::fill(schema.time_boundaries, Boundary::none);
  } else {
    join_short_segments(2 * settings.get_halo_step_count(), schema.time_boundaries);
  }
  NEARCUT_ASSIGN_OR_RETURN(
      settings.days,
      number_days(schema.grid, std::max(settings.max_gap_days, settings.max_missing_days)));
  form.add_values("variable", settings.variable_index);
  form.add_values("days", settings.min_duration_days, settings.max_gap_days,
                  settings.max_missing_days);
  for (const HeatwaveOutput output : settings.outputs) {
    form.add_values("output", output);
  }
  return create_heatwave_detector_plan(std::move(schema), std::move(settings));
}

std::vector<HeatwaveOutput> read_outputs(JsonObjectReader& reader) {
  // In the order of HeatwaveOutput.
  const std::vector<std::string> valid_names = {"flag", "intensity", "category", "threshold",
                                                "climatology"};
  std::vector<HeatwaveOutput> outputs;
  for (const std::string& name : reader.get_optional<std::vector<std::string>>("outputs").value_or(
           std::vector{valid_names.front()})) {
    // The flag is also known by the suffix of its variable.
    const auto index = name == "heatwave" ? 0 : find_name(valid_names, name);
    if (!index) {
      reader.record_error(
          fmt::format("unknown output '{:.80}'; valid outputs: {}", name, join_names(valid_names)));
    } else if (const auto output = static_cast<HeatwaveOutput>(*index);
               std::ranges::count(outputs, output) == 0) {
      outputs.push_back(output);
    }
  }
  if (outputs.empty()) {
    reader.record_error(
        fmt::format("'outputs' is empty; valid outputs: {}", join_names(valid_names)));
  }
  return outputs;
}

std::vector<std::string> read_field_names(JsonObjectReader& reader, bool needs_climatology) {
  const auto threshold = reader.get_optional<std::string>("threshold");
  const auto climatology = reader.get_optional<std::string>("climatology");
  if (!threshold) {
    if (climatology) {
      reader.record_error("'climatology' needs 'threshold'");
    }
    return {};
  }
  for (const char* key : {"baseline", "percentile", "window_days", "smoothing_days"}) {
    if (reader.find_member(key) != nullptr) {
      reader.record_error(fmt::format("'threshold' excludes '{}', which defines another one", key));
    }
  }
  if (needs_climatology && !climatology) {
    reader.record_error(
        "with 'threshold', every output but flag and threshold needs 'climatology'");
  }
  return climatology ? std::vector{*threshold, *climatology} : std::vector{*threshold};
}

LogicalFilter parse_heatwave(JsonObjectReader& reader) {
  HeatwaveParameters parameters{
      read_window_length(reader, "window_days", 11),
      {{reader.get_in_range<double>("percentile", 0, 100).value_or(90),
        read_window_length(reader, "smoothing_days", 31)},
       reader.get_in_range<std::int64_t>("min_duration_days", 1, kMaxDayCount).value_or(5),
       reader.get_in_range<std::int64_t>("max_gap_days", 0, kMaxDayCount).value_or(2),
       reader.get_in_range<std::int64_t>("max_missing_days", 0, kMaxDayCount).value_or(20)},
      read_baseline(reader),
      read_single_variable_name(reader)};
  HeatwaveSettings& settings = parameters.settings;
  settings.outputs = read_outputs(reader);
  settings.thresholds.has_climatology =
      std::ranges::any_of(settings.outputs, [](HeatwaveOutput output) {
        return output != HeatwaveOutput::flag && output != HeatwaveOutput::threshold;
      });
  parameters.field_names = read_field_names(reader, settings.thresholds.has_climatology);
  std::vector<std::string> names = parameters.variable_names;
  std::ranges::copy(parameters.field_names, std::back_inserter(names));
  const bool has_baseline = parameters.field_names.empty();
  return make_logical_filter(
      {.traits = {.time_halo = settings.get_halo_step_count(),
                  .has_default_baseline = has_baseline && !parameters.baseline},
       .referenced_names = std::move(names),
       .baseline = parameters.baseline,
       .has_baseline = has_baseline},
      parameters, create_heatwave_plan, bind_heatwave);
}

}  // namespace

FilterDefinition define_marine_heatwave_filter() { return {"marine_heatwave", parse_heatwave}; }

}  // namespace nearcut
