#include <cstdio>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/download_runner.h"

namespace nearcut {
namespace {

Status run_resume(const Arguments& arguments) {
  Status status = run_download(arguments, arguments.get_text("OUTPUT"), resume_download);
  if (!status && status.error().code == ErrorCode::already_exists) {
    std::fputs((status.error().message + '\n').c_str(), stderr);
    return {};
  }
  return status;
}

}  // namespace

Command make_resume_command() {
  std::vector<Parameter> parameters = make_download_parameters();
  parameters.push_back({.name = "OUTPUT", .help = "The query's output path", .is_required = true});
  return {.name = "resume",
          .summary = "Finish the output of a query that was interrupted or failed",
          .examples = {"nearcut resume result.nc"},
          .parameters = std::move(parameters),
          .run = run_resume};
}

}  // namespace nearcut
