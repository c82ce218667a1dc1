#include <algorithm>

#include "cli/commands.h"
#include "cli/detached_query.h"
#include "cli/download_runner.h"
#include "cli/query_arguments.h"
#include "client/query/destination.h"

namespace nearcut {
namespace {

Status run_query(const Arguments& arguments) {
  for (const char* name : {"--replace", "--expires"}) {
    if (arguments.has_value(name) && !arguments.has_value("--save-as")) {
      return make_error(ErrorCode::invalid_argument, "{} needs --save-as", name);
    }
  }
  if (arguments.has_value("--detach") || arguments.has_value("--save-as")) {
    return run_detached_query(arguments);
  }
  if (!arguments.has_value("--output")) {
    return make_error(ErrorCode::invalid_argument, "--output, --detach or --save-as is required");
  }
  NEARCUT_RETURN_IF_ERROR(mark_output_outdated(arguments.get_text("--output")));
  const bool is_csv =
      get_output_format(arguments.get_text("--output")).value_or(OutputFormat::netcdf) ==
      OutputFormat::csv;
  PointColumns columns;
  NEARCUT_ASSIGN_OR_RETURN(const std::string query_text,
                           build_query_text(arguments, is_csv ? &columns : nullptr));
  return download_to_output(arguments, query_text, std::move(columns));
}

}  // namespace

Command make_query_command() {
  Command command{
      .name = "query",
      .summary = "Run a query, and write its result or keep it in the cluster",
      .examples = {"nearcut query query.json -o result.nc --stats stats.json",
                   "nearcut query --dataset sst --lat=-5:5 --lon=-170:-120 --time 2020:2023 "
                   "--mask 'quality_level >= 4' --regrid 0.5 --time-mean -o nino34.png",
                   "nearcut query query.json --detach",
                   "nearcut query query.json --save-as climatology --expires 30d"},
      .parameters = make_query_parameters(),
      .run = run_query};
  for (const auto& parameters : {make_output_parameters(/*is_output_required=*/false),
                                 make_download_parameters(), make_detach_parameters()}) {
    std::ranges::copy(parameters, std::back_inserter(command.parameters));
  }
  return command;
}

}  // namespace nearcut
