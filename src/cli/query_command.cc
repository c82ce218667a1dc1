#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/download_runner.h"
#include "cli/query_arguments.h"
#include "client/query/destination.h"

namespace nearcut {
namespace {

Status run_query(const Arguments& arguments) {
  NEARCUT_RETURN_IF_ERROR(mark_output_outdated(arguments.get_text("--output")));
  NEARCUT_ASSIGN_OR_RETURN(const std::string query_text, build_query_text(arguments));
  // float32 holds these integers exactly.
  constexpr std::int64_t kMaxMissingValue = 1 << 24;
  const std::optional<std::int64_t> missing_value = arguments.find_integer("--missing-value");
  if (missing_value && (*missing_value < -kMaxMissingValue || *missing_value > kMaxMissingValue)) {
    return make_error(ErrorCode::invalid_argument, "--missing-value is {0}, expected -{1} to {1}",
                      *missing_value, kMaxMissingValue);
  }
  return run_download(arguments, arguments.get_text("--output"),
                      [&](const Connection& connection, DownloadOptions options) {
                        options.is_output_compressed = arguments.has_value("--compress");
                        options.missing_value = missing_value;
                        return download_query(connection, query_text, options);
                      });
}

}  // namespace

Command make_query_command() {
  Command command{
      .name = "query",
      .summary = "Run a query and write its result",
      .examples = {"nearcut query query.json -o result.nc --stats stats.json",
                   "nearcut query --dataset sst --lat=-5:5 --lon=-170:-120 --time 2020:2023 "
                   "--mask 'quality_level >= 4' --regrid 0.5 --time-mean -o nino34.png"},
      .parameters = make_query_parameters(),
      .run = run_query};
  command.parameters.push_back({.name = "-o,--output",
                                .help = "A path that ends in .nc, .zarr, .csv or .png",
                                .value_name = "OUTPUT",
                                .is_required = true});
  command.parameters.push_back({.name = "--compress",
                                .help = "Compress a NetCDF or Zarr output without loss",
                                .type = ValueType::flag});
  command.parameters.push_back(
      {.name = "--missing-value",
       .help = "The _FillValue of floating-point variables instead of NaN, which NCO does not skip",
       .type = ValueType::integer,
       .value_name = "INTEGER"});
  std::ranges::move(make_download_parameters(), std::back_inserter(command.parameters));
  return command;
}

}  // namespace nearcut
