#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/query_arguments.h"

namespace nearcut {
namespace {

Table make_summary_table(const Json& plan) {
  const Json& result = plan.at("result");
  std::vector<std::string> dimensions;
  for (const Json& dimension : result.at("dimensions")) {
    dimensions.push_back(dimension.at("name").get<std::string>() + " " +
                         format_json(dimension.at("size")));
  }
  std::vector<std::string> variables;
  for (const Json& variable : result.at("variables")) {
    variables.push_back(variable.at("name"));
  }
  return {{"Dataset", fmt::format("{}, version {}", plan.at("dataset").get<std::string>(),
                                  format_json(plan.at("dataset_version")))},
          {"Input",
           fmt::format("{} in {} segments and {} tasks: a {} query",
                       format_byte_size(plan.at("selected_bytes")),
                       format_json(plan.at("segment_count")), format_json(plan.at("task_count")),
                       plan.at("is_small") ? "small" : "large")},
          {"Cached", fmt::format("about {} of the input",
                                 format_byte_size(plan.value("cached_bytes", std::uint64_t{0})))},
          {"Link", format_byte_size(plan.at("link_bytes")) + " from storage to compute nodes"},
          {"Result", fmt::format("{}: {} ({})", format_byte_size(plan.at("result_bytes")),
                                 join_names(variables), join_names(dimensions))},
          {"Bottleneck", plan.at("bottleneck").get<std::string>()}};
}

Table make_stage_table(const Json& plan) {
  Table rows = {{"FILTER", "PLACEMENT", "INPUT", "OUTPUT"}};
  for (const Json& stage : plan.at("stages")) {
    const std::string placement = stage.at("placement");
    rows.push_back({stage.at("name"), placement + (stage.at("is_automatic") ? " (automatic)" : ""),
                    format_byte_size(stage.at("input_bytes")),
                    format_byte_size(stage.at("output_bytes"))});
  }
  return rows;
}

Table make_input_table(const Json& plan) {
  Table rows = {{"INPUT", "MODE", "DATASET", "SELECTED", "DIMENSIONS"}};
  for (const Json& input : plan.at("inputs")) {
    rows.push_back({input.at("name"), input.at("mode"), input.value("dataset", "-"),
                    format_byte_size(input.value("selected_bytes", std::uint64_t{0})),
                    input.at("dimensions")});
  }
  return rows;
}

Table make_memory_table(const Json& plan) {
  Table rows = {{"MEMORY", "REQUIRED", "SMALLEST POOL", "FITS"}};
  for (const Json& demand : plan.at("memory")) {
    rows.push_back({demand.at("pool"), format_byte_size(demand.at("required_bytes")),
                    format_byte_size(demand.at("limit_bytes")),
                    demand.at("required_bytes") <= demand.at("limit_bytes") ? "yes" : "no"});
  }
  return rows;
}

Table make_resource_table(const Json& plan) {
  Table rows;
  rows.push_back({"RESOURCE", "TIME ON AN IDLE CLUSTER", "MEASURED RATE"});
  for (const Json& resource : plan.at("resources")) {
    const Json rate = resource.value("measured_bytes_per_second", Json());
    rows.push_back({resource.at("name"),
                    fmt::format("{:.3f} s", resource.at("seconds").get<double>()),
                    rate.is_null() ? "-" : format_byte_size(rate) + "/s"});
  }
  return rows;
}

void print_plan(const Json& plan) {
  print_table(make_summary_table(plan));
  if (!plan.value("inputs", Json::array()).empty()) {
    fmt::print("\n");
    print_table(make_input_table(plan));
  }
  for (const auto make_table : {make_stage_table, make_memory_table, make_resource_table}) {
    fmt::print("\n");
    print_table(make_table(plan));
  }
}

Status explain_query(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const std::string query_text, build_query_text(arguments));
  return request_and_print(
      arguments, {.method = "POST", .url = "/v1/explain", .body = as_byte_span(query_text)},
      print_plan);
}

}  // namespace

Command make_explain_command() {
  std::vector<Parameter> parameters = make_query_parameters();
  parameters.push_back(make_json_flag());
  return {.name = "explain",
          .summary = "Show a query's plan and estimated cost without running it",
          .examples = {"nearcut explain query.json",
                       "nearcut explain --dataset sst --time 2020 --regrid 0.5 --time-mean"},
          .parameters = std::move(parameters),
          .run = explain_query};
}

}  // namespace nearcut
