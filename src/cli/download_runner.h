#pragma once

#include <filesystem>
#include <functional>

#include "cli/command.h"
#include "client/query/download.h"

namespace nearcut {

/// Returns the options "--connections" and "--stats".
[[nodiscard]] std::vector<Parameter> make_download_parameters();

using DownloadFunction = std::function<Result<Json>(const Connection&, const DownloadOptions&)>;

/// Runs `download` for `nearcut query` or `nearcut resume`: connects, shows progress, stops at
/// SIGINT, SIGTERM or SIGHUP, and writes the statistics.
[[nodiscard]] Status run_download(const Arguments& arguments,
                                  const std::filesystem::path& output_path,
                                  const DownloadFunction& download);

}  // namespace nearcut
